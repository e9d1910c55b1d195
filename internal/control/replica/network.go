package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/httpserver"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// raftProtocol is the ALPN name, and so the version, of the replication protocol.
const raftProtocol = "treecast-raft/2"

// MaxStreamsPerConnection lets a burst of requests share one HTTP/2 connection.
const MaxStreamsPerConnection = 2048

// ServeForwardedRequests makes handler answer the other managers' HTTPS requests to the Raft address.
// A follower can then forward requests to any leader that it can follow, even if that leader's API address is blocked.
func (r *Replica) ServeForwardedRequests(handler http.Handler) {
	r.node.forwardedHandler.Store(&handler)
}

// GetForwardingAddress returns the Raft address of member if that serves forwarded requests, and otherwise its API address.
func (r *Replica) GetForwardingAddress(member api.TopologyManager) string {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	if other := r.node.getPeer(getRaftID(member.ID)); other.state.ServesForwardedRequests {
		return other.target.Address
	}
	return member.Address
}

func (n *node) serveForwardedRequest(response http.ResponseWriter, request *http.Request) {
	handler := n.forwardedHandler.Load()
	if handler == nil {
		panic(http.ErrAbortHandler) // The process has just restarted, and the sender retries.
	}
	(*handler).ServeHTTP(response, request)
}

// serveRaftAddress blocks until the replica stops or the listener fails. ALPN
// separates the replicas' connections from HTTPS requests, which are forwarded or for the local witness.
func (n *node) serveRaftAddress() error {
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+witness.Path, n.serveWitness)
	routes.HandleFunc("/", n.serveForwardedRequest)
	server := httpserver.New(routes, n.config.Logger)
	server.Protocols, server.HTTP2.MaxConcurrentStreams = new(http.Protocols), MaxStreamsPerConnection
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	// A manager whose handshake fails repeats it many times a second, and logs the cause itself.
	server.ErrorLog = slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		raftProtocol: func(_ *http.Server, secured *tls.Conn, _ http.Handler) { n.servePeer(secured) },
	}
	defer server.Close()
	defer context.AfterFunc(n.lifetime, func() { _ = server.Close() })()
	serverTLS := n.config.ServerTLS.Clone()
	serverTLS.NextProtos = []string{raftProtocol, "h2", "http/1.1"}
	err := server.Serve(tls.NewListener(n.config.Listener, serverTLS))
	return fmt.Errorf("serve Raft address %s: %w", n.config.Listener.Addr(), err)
}

func (n *node) serveWitness(response http.ResponseWriter, request *http.Request) {
	if err := n.config.VerifyPeer(*request.TLS); err != nil {
		response.Header().Set("Connection", "close")
		http.Error(response, err.Error(), http.StatusForbidden)
		return
	}
	n.localWitness.ServeHTTP(response, request)
}

// servePeer accepts any manager, because a replica with an empty or old disk does not know the members.
func (n *node) servePeer(secured *tls.Conn) {
	identity, err := pki.GetPeerIdentity(new(secured.ConnectionState()))
	if err == nil {
		err = n.runConnection(identity.ID, newConnection(n.lifetime, secured))
	}
	n.config.Logger.Debug("a manager's connection has closed", "manager", identity.ID, "error", err)
}

// keepConnected dials target until ctx ends. It does not back off, because a majority may be waiting for target.
func (n *node) keepConnected(ctx context.Context, target witness.Node) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		secured, err := n.dialPeer(ctx, target)
		if err == nil {
			dialed := newConnection(ctx, secured)
			n.handleEvent(func() { n.attachConnection(target.ID, dialed) })
			err = n.runConnection(target.ID, dialed)
		}
		if ctxtime.Sleep(ctx, retryInterval) != nil {
			return
		}
		warnings.Do(func() {
			n.config.Logger.Warn("a manager is unreachable", "manager", target.ID, "raft_address", target.Address, "error", err)
		})
	}
}

func (n *node) dialPeer(ctx context.Context, target witness.Node) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, networkTimeout)
	defer cancel()
	dialed, err := n.config.Dial(ctx, "tcp", target.Address)
	if err != nil {
		return nil, err
	}
	clientTLS := n.config.ClientTLS(target.ID).Clone()
	clientTLS.NextProtos = []string{raftProtocol}
	secured := tls.Client(dialed, clientTLS)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("negotiate %s: %w", raftProtocol, err), dialed.Close())
	}
	return secured, nil
}
