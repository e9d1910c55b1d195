package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	// leaderTimeout is how long a request waits for a leader. It covers one election.
	leaderTimeout      = 2 * time.Second
	leaderPollInterval = 20 * time.Millisecond
	// replicaTimeout bounds a connection attempt to another replica, and its answer to a ping.
	replicaTimeout = time.Second
	// forwardedNodeHeader names the node whose certificate the forwarding replica verified.
	forwardedNodeHeader = "Treecast-Forwarded-Node"
)

var errLeaderChanged = errors.New("another replica became the leader")

// bufferPool implements httputil.BufferPool. Without it, each forwarded report allocates 32 KiB.
type bufferPool struct{ pool sync.Pool }

type copyBuffer = [16 << 10]byte

func (p *bufferPool) Get() []byte {
	if buffer, isReused := p.pool.Get().(*copyBuffer); isReused {
		return buffer[:]
	}
	return new(copyBuffer)[:]
}

func (p *bufferPool) Put(buffer []byte) { p.pool.Put((*copyBuffer)(buffer)) }

// NewReplicaTransport returns a transport with one connection to each other replica.
func NewReplicaTransport(credentials *pki.Credentials) *http.Transport {
	transport := credentials.NewTransport(pki.AnyManager, replicaTimeout, replicaTimeout)
	transport.IdleConnTimeout = time.Minute
	transport.ForceAttemptHTTP2 = true
	transport.MaxConnsPerHost = 1 // Otherwise each request that waited for an election starts its own TLS handshake.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: replicaTimeout, PingTimeout: replicaTimeout}
	return transport
}

// routeToLeader calls next on the leader, and forwards the request on any other
// replica. A request is forwarded at most once, so it cannot loop, and a deposed
// leader does not pass on a request that its sender has long since retried.
func (s *Server) routeToLeader(next handlerFunc, forwardRequest forwarder) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		ctx, cancel := context.WithTimeout(request.Context(), leaderTimeout)
		defer cancel()
		for {
			if session := s.config.GetSession(); session != nil {
				session.GetClock().WriteTime(response.Header())
				return next(response, addContextValue(request, sessionKey{}, session))
			}
			if role := s.config.Replica.GetRecentRole(); role.Leader.ID != "" && role.Leader.ID != s.config.Credentials.ID {
				if s.isFromReplica(request) {
					return api.NewProblem(api.ProblemNoQuorum, "%s is no longer the leader; retry the request", s.config.Credentials.ID)
				}
				if canRetry, err := forwardRequest(response, request, role); !canRetry {
					return err
				}
			}
			if ctxtime.Sleep(ctx, leaderPollInterval) != nil {
				return api.NewProblem(api.ProblemNoQuorum, "%s has reached no leader for %v", s.config.Credentials.ID, leaderTimeout)
			}
		}
	}
}

// forwarder writes the leader's response. canRetry is true if it has failed without any effect.
type forwarder func(response http.ResponseWriter, request *http.Request, role *replica.Role) (canRetry bool, err error)

func (s *Server) newForwarder(transport http.RoundTripper) forwarder {
	return func(response http.ResponseWriter, request *http.Request, role *replica.Role) (bool, error) {
		return s.forwardRequest(response, request, role, transport)
	}
}

// newChangeForwarder returns a forwarder that fails only after its attempt has expired, unless the client fences its own attempts.
func (s *Server) newChangeForwarder(maxBytes int64) forwarder {
	return func(response http.ResponseWriter, request *http.Request, role *replica.Role) (bool, error) {
		if fence.HasDeadline(request.Header) {
			return s.forwardRequest(response, request, role, s.changeTransport)
		}
		if err := s.bufferAuthenticatedBody(request, maxBytes); err != nil { // A second attempt needs a copy.
			return false, err
		}
		sender := &fence.Sender{Transport: s.changeTransport, LeaderClock: &s.leaderClock}
		canRetry, err := s.forwardRequest(response, request, role, sender)
		_ = sender.WaitForExpiry(context.WithoutCancel(request.Context())) // That context never ends.
		return canRetry, err
	}
}

func (s *Server) forwardRequest(
	response http.ResponseWriter, request *http.Request, role *replica.Role, transport http.RoundTripper,
) (canRetry bool, err error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	// A paused or partitioned leader closes no connection. Most requests end before this timer fires.
	defer time.AfterFunc(leaderPollInterval, func() { cancel(s.waitForOtherLeader(ctx, role.Leader.ID)) }).Stop()

	var mayBeSent atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { mayBeSent.Store(true) }}
	proxy := httputil.ReverseProxy{
		Transport:  transport,
		BufferPool: &s.copyBuffers,
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.SetURL(&url.URL{Scheme: "https", Host: role.ForwardingAddress})
			sender, _ := s.config.Credentials.AuthenticatePeer(request.TLS)
			proxied.Out.Header.Set(forwardedNodeHeader, sender.ID)
		},
		ModifyResponse: func(answer *http.Response) error {
			s.leaderClock.AddSample(answer.Header)
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
		ErrorLog:     slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	proxy.ServeHTTP(response, request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	switch {
	case err == nil || api.IsProblem(err, api.ProblemNoQuorum):
		return false, err
	case !mayBeSent.Load() || request.Method == http.MethodGet:
		return true, err
	}
	return false, api.NewProblem(api.ProblemUnknownOutcome,
		"leader %s did not answer; the request may have taken effect and is safe to retry: %v", role.Leader.ID, err)
}

func (s *Server) waitForOtherLeader(ctx context.Context, leaderID string) error {
	ticker := time.NewTicker(leaderPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if latestID := s.config.Replica.GetRecentRole().Leader.ID; latestID != "" && latestID != leaderID {
			return errLeaderChanged
		}
	}
}

// isFromReplica reports whether the client's certificate is that of a current member.
func (s *Server) isFromReplica(request *http.Request) bool {
	sender, _ := s.config.Credentials.AuthenticatePeer(request.TLS)
	return sender.Role == pki.RoleManager &&
		slices.ContainsFunc(s.config.Replica.GetRecentRole().Members, func(member api.TopologyManager) bool { return member.ID == sender.ID })
}
