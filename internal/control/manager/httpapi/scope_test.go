package httpapi

import (
	"net/http"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/manager/metrics"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func TestEveryRouteHasAScopeRule(t *testing.T) {
	s := &Server{
		config: Config{Credentials: new(pki.Credentials), Metrics: metrics.NewRegistry(func() metrics.Sample { return metrics.Sample{} })},
		mux:    http.NewServeMux(), operations: newOperationRegistry(), allowedMethods: map[string][]string{},
	}
	s.registerRoutes()
	for _, route := range s.tokenRoutes {
		if _, hasRule := scopeRules[route]; hasRule == (route.Role == api.RoleAdmin) {
			t.Errorf("%s %s with role %s: scopeRules has an entry: %v. Each route below the admin role needs one: scopeRefused, "+
				"or scopeApplied with a request in manager's TestScopedTokenSeesNothingElseOnAnyRoute", route.Method, route.Path, route.Role, hasRule)
		}
	}
	for route := range scopeRules {
		if !slices.Contains(s.tokenRoutes, route) {
			t.Errorf("scopeRules has %s %s, which is not a route", route.Method, route.Path)
		}
	}
}

func TestRouteWithoutARuleRefusesEveryScope(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		route := api.Route{Method: method, Path: "/v1/new", Role: api.RoleViewer}
		for _, limits := range []*api.TokenScope{{Sites: []string{"east"}}, {MaxPriority: new(0)}} {
			if err := checkRouteScope(route, api.TokenSpec{Scope: limits}); !api.IsProblem(err, api.ProblemForbidden) {
				t.Errorf("%s with the scope %s returned %v, expected a refusal", method, limits, err)
			}
		}
		if err := checkRouteScope(route, api.TokenSpec{}); err != nil {
			t.Errorf("%s without a scope returned %v", method, err)
		}
	}
}
