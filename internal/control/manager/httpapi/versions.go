package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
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

// raiseClusterVersion refuses only once each process that runs has had the time to report its build.
func (s *Server) raiseClusterVersion(ctx context.Context, input *raiseClusterVersionInput) (api.ClusterVersion, error) {
	const pollInterval = 100 * time.Millisecond
	for start, requestedAt := time.Now(), s.config.Replica.GetTime(); ; {
		request := admission.RaiseClusterVersion{Version: input.Body.ClusterVersion, ManagerBuilds: s.config.Consistency.CollectBuilds(s.listMemberIDs()), RequestedAt: requestedAt}
		result, err := submitChange(ctx, input.DryRun, request, func(outcome leader.Outcome) api.ClusterVersion {
			return api.ClusterVersion{ClusterVersion: outcome.After.ClusterVersion()}
		})
		if !api.IsProblem(err, api.ProblemRefused) || time.Since(start) >= admission.ReportTimeout || ctxtime.Sleep(ctx, pollInterval) != nil {
			return result, err
		}
	}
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
