package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// scopeRule tells what a route does about a token with a scope. A route without a rule refuses such a token.
type scopeRule int

const (
	// scopeApplied marks a route whose handler limits its effect and its response to the scope.
	scopeApplied scopeRule = iota + 1
	// scopeRefused marks a route that concerns the whole network. A scope that hides nothing may still read it.
	scopeRefused
)

// scopeRules has every route below the admin role, which no token with a scope has.
var scopeRules = map[api.Route]scopeRule{
	api.RouteListStreams:       scopeApplied,
	api.RouteGetStream:         scopeApplied,
	api.RouteCreateStream:      scopeApplied,
	api.RouteUpdateStream:      scopeApplied,
	api.RouteDeleteStream:      scopeApplied,
	api.RouteDeleteStreams:     scopeApplied,
	api.RouteUpdateStreams:     scopeApplied,
	api.RouteGetLineup:         scopeApplied,
	api.RouteApplyLineup:       scopeApplied,
	api.RouteTakeStream:        scopeApplied,
	api.RouteReleaseStream:     scopeApplied,
	api.RouteListOutputs:       scopeApplied,
	api.RouteCreateTicket:      scopeApplied,
	api.RouteGetStreamHistory:  scopeApplied,
	api.RouteListStreamHistory: scopeApplied,
	api.RouteListEvents:        scopeApplied,
	api.RouteListAlarms:        scopeApplied,
	api.RouteGetStatus:         scopeApplied,
	api.RouteListNodes:         scopeApplied,
	api.RouteListLinks:         scopeApplied,
	api.RouteGetTopology:       scopeApplied,
	routeGetMetrics:            scopeApplied,

	newDashboardRoute("overview"):     scopeApplied,
	newDashboardRoute("streams/{id}"): scopeApplied,
	newDashboardRoute("schedule"):     scopeApplied,

	api.RouteGetLinkDrain:     scopeRefused,
	api.RouteDrainLink:        scopeRefused,
	api.RouteUndrainLink:      scopeRefused,
	api.RouteTestLink:         scopeRefused,
	api.RouteGetLinkDerating:  scopeRefused,
	api.RouteDerateLink:       scopeRefused,
	api.RouteEndLinkDerating:  scopeRefused,
	api.RouteGetLinkHistory:   scopeRefused,
	api.RouteGetNodeDrain:     scopeRefused,
	api.RouteDrainNode:        scopeRefused,
	api.RouteUndrainNode:      scopeRefused,
	api.RouteGetWhatIf:        scopeRefused,
	api.RouteListCertificates: scopeRefused,
}

func checkRouteScope(route api.Route, token api.TokenSpec) error {
	rule := scopeRules[route]
	isPermittedRead := rule == scopeRefused && route.Method == http.MethodGet && !token.Scope.IsSelective()
	if token.Scope == nil || rule == scopeApplied || isPermittedRead {
		return nil
	}
	return api.NewProblem(api.ProblemForbidden, "%s %s needs a token without a scope; token %s has the scope: %s", route.Method, route.Path, token.Name, token.Scope)
}

// getScope returns the scope of the request's token on the topology of current, or nil if it has none.
func getScope(ctx context.Context, current *state.State) *scope.Scope {
	return scope.New(getToken(ctx).Token, current.Graph())
}

func restrictView(ctx context.Context, cluster view.View) view.Reader {
	return cluster.Restrict(getScope(ctx, cluster.State))
}

func findVisibleStream(ctx context.Context, cluster view.View, id string) (*state.Stream, error) {
	return admission.FindVisibleStream(cluster.State, getScope(ctx, cluster.State), id)
}

// registerScopedRead is registerRead for an answer that is limited to the token's scope.
func registerScopedRead[Input, Body any](s *Server, route api.Route, summary string, describe func(view.Reader, *Input) (Body, error)) {
	register(s, route, summary, func(ctx context.Context, input *Input) (body Body, err error) {
		cluster, err := s.readView(ctx)
		if err != nil {
			return body, err
		}
		return describe(restrictView(ctx, cluster), input)
	})
}

func (s *Server) redactProblem(ctx context.Context, problem *api.Problem) *api.Problem {
	current := s.config.Store.Load()
	return getScope(ctx, current).RedactProblem(current, problem)
}
