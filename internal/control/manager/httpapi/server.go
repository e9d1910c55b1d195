// Package httpapi serves a manager's HTTPS port: the operators' API, the nodes'
// watches and reports, health, metrics and the dashboard.
//
// An API request passes through routeToLeader (unless it is a stale read), then
// requireAccess, then huma, which validates it and calls the operation's handler.
package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager/consistency"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/metrics"
	"github.com/palomar-broadcast/treecast/internal/control/manager/remoteplan"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/manager/watch"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// Config holds the parts of the manager that the handlers use.
type Config struct {
	Credentials *pki.Credentials
	Replica     *replica.Replica
	Store       *store.Store
	Watches     *watch.Hub
	Consistency *consistency.Checker
	Archive     *archive.Archive
	Metrics     *metrics.Registry
	// Planner is the handler of remoteplan.Path.
	Planner http.Handler
	// GetSession returns nil unless this replica is the leader.
	GetSession func() *leader.Session
	Logger     *slog.Logger
}

// Server is the http.Handler of a manager.
type Server struct {
	config     Config
	mux        *http.ServeMux
	operations huma.API
	// allowedMethods is keyed by the path of a route.
	allowedMethods map[string][]string
	predictions    *semaphore.Weighted
	// tokenRoutes holds every route that takes a token.
	tokenRoutes []api.Route
	// Each transport has its own connection to the leader, so that one kind of request cannot use up the streams or the flow-control window of another.
	readTransport, changeTransport, nodeTransport *http.Transport
	leaderClock                                   fence.ClockEstimate
	copyBuffers                                   bufferPool
	reports                                       reportBatcher
	rateLimits                                    rateLimits
}

// NewServer returns a Server with every route.
func NewServer(config Config) *Server {
	s := &Server{
		config: config, mux: http.NewServeMux(), operations: newOperationRegistry(), predictions: semaphore.NewWeighted(1),
		allowedMethods: map[string][]string{}, readTransport: NewReplicaTransport(config.Credentials),
		changeTransport: NewReplicaTransport(config.Credentials), nodeTransport: NewReplicaTransport(config.Credentials),
	}
	s.reports.getPeriod = func() time.Duration { return time.Duration(config.Watches.CountWatches()) * delayPerWatch }
	s.reports.send = s.postReportBatch
	s.registerRoutes()
	config.Replica.ServeForwardedRequests(s)
	return s
}

func (s *Server) registerRoutes() {
	s.registerStreamRoutes()
	s.registerLineupRoutes()
	s.registerTakeRoutes()
	s.registerNetworkRoutes()
	s.registerCircuitRoutes()
	s.registerTokenRoutes()
	s.registerEventRoutes()
	s.registerHistoryRoutes()
	s.registerClusterRoutes()
	s.registerMemberRoutes()
	s.registerVersionRoutes()
	s.registerNodeProtocol()
	s.registerMonitoringRoutes()
	s.registerOpenAPIDocument()
	s.registerDashboard()
	s.addRoute(http.MethodPost, remoteplan.Path, s.config.Credentials.RequireManager(s.config.Planner))
	s.mux.Handle("/", handlerFunc(func(_ http.ResponseWriter, request *http.Request) error {
		return api.NewProblem(api.ProblemNotFound, "path %.200q does not exist; %s lists the paths", request.URL.Path, api.OpenAPIPath)
	}))
}

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.mux.ServeHTTP(response, request)
}

// Close closes the idle connections to other replicas.
func (s *Server) Close() {
	for _, transport := range []*http.Transport{s.readTransport, s.changeTransport, s.nodeTransport} {
		transport.CloseIdleConnections()
	}
}

type (
	sessionKey struct{}
	tokenKey   struct{}
)

func addContextValue(request *http.Request, key, value any) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), key, value))
}

// getSession returns the session that routeToLeader found. It is nil in a stale read.
func getSession(ctx context.Context) *leader.Session {
	session, _ := ctx.Value(sessionKey{}).(*leader.Session)
	return session
}

// getToken returns the token that requireAccess accepted.
func getToken(ctx context.Context) state.Token {
	token, _ := ctx.Value(tokenKey{}).(state.Token)
	return token
}

// getActor returns the name that the event log records for the request.
func getActor(ctx context.Context) string { return getToken(ctx).Name }
