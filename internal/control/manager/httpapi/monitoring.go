package httpapi

import (
	"io"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

var (
	routeGetMetrics = api.Route{Method: http.MethodGet, Path: api.MetricsPath, Role: api.RoleViewer}
	routeGetProfile = api.Route{Method: http.MethodGet, Path: "/debug/pprof/", Role: api.RoleAdmin}
)

func (s *Server) registerMonitoringRoutes() {
	s.addRoute(http.MethodGet, api.HealthPath, http.HandlerFunc(serveHealth))
	s.addRoute(http.MethodGet, api.ReadinessPath, handlerFunc(s.serveReadiness))
	s.addRoute(http.MethodGet, api.MetricsPath, s.requireAccess(routeGetMetrics, http.HandlerFunc(s.serveMetrics)))
	s.mux.Handle("GET /debug/pprof/", s.requireAccess(routeGetProfile, http.HandlerFunc(pprof.Index)))
	s.mux.Handle("GET /debug/pprof/profile", s.requireAccess(routeGetProfile, http.HandlerFunc(pprof.Profile)))
}

func (s *Server) serveMetrics(response http.ResponseWriter, request *http.Request) {
	if ctx := request.Context(); getToken(ctx).Scope.IsSelective() {
		s.config.Metrics.NewScopedHandler(func(cluster view.View) view.Reader { return restrictView(ctx, cluster) }).ServeHTTP(response, request)
		return
	}
	s.config.Metrics.ServeHTTP(response, request)
}

// serveHealth always succeeds, because a manager whose replica has stopped exits.
func serveHealth(response http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(response, "ok\n") // A write fails only if the client has gone.
}

func (s *Server) serveReadiness(response http.ResponseWriter, request *http.Request) error {
	if s.config.Replica.GetStatus().IsDiskStalled {
		return api.NewProblem(api.ProblemNoQuorum, "this replica's disk has stalled")
	}
	if !s.config.Replica.IsCurrent() {
		return api.NewProblem(api.ProblemNoQuorum, "this replica is catching up or has no contact with a leader")
	}
	if ids := s.config.Archive.ListPendingPeers(); len(ids) > 0 {
		return api.NewProblem(api.ProblemNoQuorum, "this replica is still copying the history of %s", strings.Join(ids, ", "))
	}
	serveHealth(response, request)
	return nil
}
