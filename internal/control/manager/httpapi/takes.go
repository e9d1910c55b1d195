package httpapi

import (
	"context"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type takeStreamInput struct {
	IDParameter
	ChangeParameters
	Body api.TakeSpec
}

type releaseStreamInput struct {
	IDParameter
	ChangeParameters
	Body api.ReleaseSpec
}

type listOutputsInput struct {
	ReadParameters
	Sites  []string `query:"site,explode" doc:"Select by a site's id, or by its label 'key=value'. Any may match."`
	Stream string   `query:"stream" doc:"Select the outputs that this stream has, carries or will carry."`
}

func (s *Server) registerTakeRoutes() {
	register(s, api.RouteTakeStream, "Take outputs", func(ctx context.Context, input *takeStreamInput) (api.TakeResult, error) {
		return s.submitTakeRequest(ctx, input.DryRun, admission.TakeStream{ID: input.ID, Spec: input.Body})
	})
	register(s, api.RouteReleaseStream, "Release outputs", func(ctx context.Context, input *releaseStreamInput) (api.TakeResult, error) {
		return s.submitTakeRequest(ctx, input.DryRun, admission.ReleaseStream{ID: input.ID, Spec: input.Body})
	})
	register(s, api.RouteListOutputs, "List outputs", s.listOutputs)
}

func (s *Server) submitTakeRequest(ctx context.Context, isDryRun bool, request admission.TakeRequest) (api.TakeResult, error) {
	return submitChange(ctx, isDryRun, request, func(outcome leader.Outcome) api.TakeResult {
		in := admission.Input{Now: s.config.Replica.GetTime(), Scope: getScope(ctx, outcome.After)}
		return request.DescribeResult(in, outcome.Before, outcome.After)
	})
}

func (s *Server) listOutputs(ctx context.Context, input *listOutputsInput) (api.OutputList, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.OutputList{}, err
	}
	limits := getScope(ctx, cluster.State)
	if err := admission.ValidateSiteFilter(cluster.State, limits, input.Sites); err != nil {
		return api.OutputList{}, err
	}
	return api.OutputList{Outputs: cluster.ListOutputs(limits, view.OutputFilter{Sites: input.Sites, StreamID: input.Stream})}, nil
}
