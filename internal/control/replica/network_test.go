package replica

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
)

// testNetwork is an in-memory network on which each host's name is its node id.
// It blocks only on channels, so tests run in the virtual time of testing/synctest.
type testNetwork struct {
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
	if listener == nil || n.isCut[pair] {
		n.mutex.Unlock()
		return nil, fmt.Errorf("%s is unreachable", address)
	}
	client, server := newBufferedPipe()
	n.connections[pair] = append(n.connections[pair], client, server)
	n.mutex.Unlock()
	select {
	case listener.accepted <- server:
		return client, nil
	case <-listener.closed:
	case <-ctx.Done():
	}
	_ = client.Close()
	return nil, fmt.Errorf("%s refused the connection", address)
}

// newBufferedPipe is net.Pipe with a buffer of one write, so that closing a TLS connection does not block.
func newBufferedPipe() (client, server net.Conn) {
	client, clientPeer := net.Pipe()
	server, serverPeer := net.Pipe()
	forward := func(destination, source net.Conn) {
		_, _ = io.CopyBuffer(destination, source, make([]byte, 4096))
		_ = destination.Close()
	}
	go forward(serverPeer, clientPeer)
	go forward(clientPeer, serverPeer)
	return client, server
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
