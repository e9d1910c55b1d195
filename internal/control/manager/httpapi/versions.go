package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
)

// SummaryPath is where a manager serves its consistency.Summary to the other managers.
const SummaryPath = "/manager/v1/summary"

type raiseClusterVersionInput struct {
	ChangeParameters
	Body api.ClusterVersion
}

func (s *Server) registerVersionRoutes() {
	register(s, api.RouteRaiseClusterVersion, "Raise cluster version", s.raiseClusterVersion)
	s.addRoute(http.MethodGet, SummaryPath, s.config.Credentials.RequireManager(handlerFunc(s.serveSummary)))
}

func (s *Server) raiseClusterVersion(ctx context.Context, input *raiseClusterVersionInput) (api.ClusterVersion, error) {
	request := admission.RaiseClusterVersion{Version: input.Body.ClusterVersion, ManagerBuilds: s.config.Consistency.CollectBuilds(s.listMemberIDs())}
	return submitChange(ctx, input.DryRun, request, func(outcome leader.Outcome) api.ClusterVersion {
		return api.ClusterVersion{ClusterVersion: outcome.After.ClusterVersion()}
	})
}

func (s *Server) serveSummary(response http.ResponseWriter, _ *http.Request) error {
	summary, err := s.config.Consistency.GetSummary()
	if err != nil {
		return err
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(summary) // A write fails only if the client has gone.
	return nil
}
