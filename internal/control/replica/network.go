package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	// raftProtocol is the ALPN name, and so the version, of the replication protocol.
	raftProtocol = "treecast-raft/1"
	// networkTimeout bounds a handshake or one Raft request. Raft scales it up for snapshots.
	networkTimeout = 2 * time.Second
)

// network serves the Raft address, and implements raft.StreamLayer. ALPN
// separates Raft connections from HTTPS requests to the replica's witness.
type network struct {
	config   Config
	lifetime context.Context
	server   *http.Server
	accepted chan net.Conn
}

func newNetwork(lifetime context.Context, config Config, localWitness http.Handler) *network {
	n := &network{config: config, lifetime: lifetime, accepted: make(chan net.Conn)}
	routes := http.NewServeMux()
	routes.Handle("POST "+witness.Path, localWitness)
	n.server = &http.Server{
		Handler:           routes,
		ReadHeaderTimeout: networkTimeout,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){raftProtocol: n.serveRaftConnection},
	}
	return n
}

// serve blocks until Close is called or the listener fails.
func (n *network) serve() error {
	serverTLS := n.config.ServerTLS.Clone()
	serverTLS.NextProtos = []string{raftProtocol, "http/1.1"}
	err := n.server.Serve(tls.NewListener(n.config.Listener, serverTLS))
	return fmt.Errorf("serve Raft address %s: %w", n.config.Listener.Addr(), err)
}

// serveRaftConnection blocks while Raft uses connection, because the HTTP server closes it on return.
func (n *network) serveRaftConnection(_ *http.Server, connection *tls.Conn, _ http.Handler) {
	ctx, release := context.WithCancel(n.lifetime)
	defer release()
	select {
	case n.accepted <- &acceptedConnection{Conn: connection, release: release}:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

type acceptedConnection struct {
	net.Conn
	release func()
}

func (c *acceptedConnection) Close() error {
	c.release()
	return nil
}

func (n *network) Accept() (net.Conn, error) {
	select {
	case connection := <-n.accepted:
		return connection, nil
	case <-n.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (n *network) Close() error { return n.server.Close() }

// Addr returns the replica's id. Raft only compares the local address, to tell
// candidates apart, and replicas that listen on a wildcard would have equal ones.
func (n *network) Addr() net.Addr { return localAddress(n.config.ID) }

type localAddress string

func (a localAddress) Network() string { return raftProtocol }
func (a localAddress) String() string  { return string(a) }

func (n *network) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	member := decodeMember(address)
	ctx, cancel := context.WithTimeout(n.lifetime, timeout)
	defer cancel()
	connection, err := n.config.Dial(ctx, "tcp", member.RaftAddress)
	if err != nil {
		return nil, err
	}
	clientTLS := n.config.ClientTLS(member.ID).Clone()
	clientTLS.NextProtos = []string{raftProtocol}
	secured := tls.Client(connection, clientTLS)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("negotiate %s with %s: %w", raftProtocol, member.ID, err), connection.Close())
	}
	return secured, nil
}
