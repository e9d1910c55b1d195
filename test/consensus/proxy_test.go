package consensus

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

// proxyNetwork carries every connection to a manager, so that a test can cut the
// path between two nodes without privileges. All nodes share one IP address, so
// the proxy terminates TLS with the test cluster's credentials to identify them.
type proxyNetwork struct {
	credentials map[string]*pki.Credentials
	cutPairs    sync.Map
	// lostResponseNumber selects a response after the next snapshot, counting from 1. The proxy loses
	// that response together with its connection, and then sets the number to 0.
	lostResponseNumber atomic.Int64
}

type nodePair [2]string

func makeNodePair(a, b string) nodePair { return nodePair{min(a, b), max(a, b)} }

// cutNode holds all data between id and peers. Like a real partition, it closes
// no connection, and the data arrives late once healAll is called.
func (n *proxyNetwork) cutNode(id string, peers ...string) {
	for _, peer := range peers {
		n.cutPairs.Store(makeNodePair(id, peer), true)
	}
}

func (n *proxyNetwork) healAll() { n.cutPairs.Clear() }

// serve forwards the connections of listener to backendAddress, on which managerID listens.
func (n *proxyNetwork) serve(ctx context.Context, listener net.Listener, managerID, backendAddress string) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go n.forwardConnection(ctx, connection, managerID, backendAddress)
	}
}

func (n *proxyNetwork) forwardConnection(ctx context.Context, accepted net.Conn, managerID, backendAddress string) {
	defer accepted.Close()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", backendAddress)
	if err != nil {
		return
	}
	defer dialed.Close()

	serverTLS := n.credentials[managerID].NewOptionalClientTLSConfig()
	serverTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		negotiating := serverTLS.Clone()
		negotiating.NextProtos = hello.SupportedProtos
		return negotiating, nil
	}
	frontend := tls.Server(accepted, serverTLS)
	if frontend.HandshakeContext(ctx) != nil {
		return
	}
	state := frontend.ConnectionState()
	source, err := pki.GetPeerIdentity(&state)
	if err != nil {
		return
	}
	clientTLS := n.credentials[source.ID].NewClientTLSConfig(pki.AnyManager)
	if state.NegotiatedProtocol != "" {
		clientTLS.NextProtos = []string{state.NegotiatedProtocol}
	}
	backend := tls.Client(dialed, clientTLS)

	ctx, cancel := context.WithCancel(ctx)
	copyData := func(destination io.Writer, origin io.Reader) {
		defer cancel()
		_, _ = io.Copy(&partitionedWriter{ctx.Done(), n, makeNodePair(source.ID, managerID), destination}, origin)
	}
	var requests, responses io.Reader = frontend, backend
	if strings.HasPrefix(state.NegotiatedProtocol, "treecast-raft/") {
		requests, responses = n.injectResponseLoss(requests, responses)
	}
	go copyData(backend, requests)
	go copyData(frontend, responses)
	<-ctx.Done()
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// injectResponseLoss applies lostResponseNumber to the two directions of a Raft connection.
func (n *proxyNetwork) injectResponseLoss(requests, responses io.Reader) (io.Reader, io.Reader) {
	const snapshotHeaderField = `"applied_index"`
	var remainingCount atomic.Int64
	findSnapshot := func(data []byte) (int, error) {
		if bytes.Contains(data, []byte(snapshotHeaderField)) {
			remainingCount.Store(n.lostResponseNumber.Load())
		}
		return len(data), nil
	}
	loseResponse := func(data []byte) (int, error) {
		if remainingCount.Add(-1) != 0 {
			return len(data), nil
		}
		n.lostResponseNumber.Store(0)
		return 0, net.ErrClosed
	}
	return io.TeeReader(requests, writerFunc(findSnapshot)), io.TeeReader(responses, writerFunc(loseResponse))
}

// partitionedWriter blocks while pair is cut.
type partitionedWriter struct {
	closed      <-chan struct{}
	network     *proxyNetwork
	pair        nodePair
	destination io.Writer
}

func (w *partitionedWriter) Write(data []byte) (int, error) {
	for {
		if _, isCut := w.network.cutPairs.Load(w.pair); !isCut {
			return w.destination.Write(data)
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-w.closed:
			return 0, net.ErrClosed
		}
	}
}
