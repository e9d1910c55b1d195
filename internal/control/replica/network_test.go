package replica

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// testNetwork is an in-memory network on which each host's name is its node id.
// It blocks only on channels, so tests run in the virtual time of testing/synctest.
type testNetwork struct {
	// delay is the time.Duration that data takes in each direction.
	delay atomic.Int64

	mutex       sync.Mutex
	listeners   map[string]*testListener
	isCut       map[hostPair]bool
	connections map[hostPair][]net.Conn
}

type hostPair [2]string

func makeHostPair(a, b string) hostPair { return hostPair{min(a, b), max(a, b)} }

func newTestNetwork() *testNetwork {
	return &testNetwork{listeners: map[string]*testListener{}, isCut: map[hostPair]bool{}, connections: map[hostPair][]net.Conn{}}
}

// setCut breaks or restores the connections between host and each of peers.
func (n *testNetwork) setCut(isCut bool, host string, peers ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, peer := range peers {
		pair := makeHostPair(host, peer)
		if n.isCut[pair] = isCut; isCut {
			n.closeConnections(pair)
		}
	}
}

// disconnectHost closes the host's connections, as the end of its process would.
func (n *testNetwork) disconnectHost(host string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for pair := range n.connections {
		if pair[0] == host || pair[1] == host {
			n.closeConnections(pair)
		}
	}
}

func (n *testNetwork) closeConnections(pair hostPair) {
	for _, connection := range n.connections[pair] {
		_ = connection.Close()
	}
	delete(n.connections, pair)
}

func (n *testNetwork) listen(host string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	n.listeners[host] = &testListener{host: host, accepted: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
	return n.listeners[host]
}

func (n *testNetwork) dial(ctx context.Context, source, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	pair := makeHostPair(source, host)
	n.mutex.Lock()
	listener := n.listeners[host]
	if n.isCut[pair] {
		n.mutex.Unlock()
		return nil, fmt.Errorf("%s is unreachable", address)
	}
	if listener == nil {
		n.mutex.Unlock()
		return nil, fmt.Errorf("%s: %w", address, syscall.ECONNREFUSED)
	}
	client, server := n.newBufferedPipe()
	n.connections[pair] = append(n.connections[pair], client, server)
	n.mutex.Unlock()
	select {
	case listener.accepted <- server:
		return client, nil
	case <-listener.closed:
	case <-ctx.Done():
	}
	_ = client.Close()
	return nil, fmt.Errorf("%s: %w", address, syscall.ECONNREFUSED)
}

// newBufferedPipe is net.Pipe with the network's delay and a buffer, so that closing a TLS connection does not block.
func (n *testNetwork) newBufferedPipe() (client, server net.Conn) {
	client, clientPeer := net.Pipe()
	server, serverPeer := net.Pipe()
	go n.forwardData(serverPeer, clientPeer)
	go n.forwardData(clientPeer, serverPeer)
	return client, server
}

func (n *testNetwork) forwardData(destination, source net.Conn) {
	type segment struct {
		data      []byte
		arrivesAt time.Time
	}
	segments := make(chan segment, 64)
	defer close(segments)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivesAt))
			_, _ = destination.Write(next.data)
		}
	}()
	for buffer := make([]byte, 4096); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(time.Duration(n.delay.Load()))}
	}
}

type testListener struct {
	host     string
	accepted chan net.Conn
	closed   <-chan struct{}
	cancel   func()
}

func (l *testListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *testListener) Close() error {
	l.cancel()
	return nil
}

func (l *testListener) Addr() net.Addr { return &net.UnixAddr{Name: l.host} }
