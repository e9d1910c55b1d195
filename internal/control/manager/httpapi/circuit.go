package httpapi

import (
	"context"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type derateInput struct {
	IDParameter
	ChangeParameters
	Body api.DeratingSpec
}

func (s *Server) registerCircuitRoutes() {
	register(s, api.RouteTestLink, "Test link", testLink)
	registerRead(s, api.RouteGetLinkDerating, "Get link derating", getDerating)
	register(s, api.RouteDerateLink, "Derate link", derateLink)
	register(s, api.RouteEndLinkDerating, "End link derating", endDerating)
}

func testLink(ctx context.Context, input *IDParameter) (api.LinkTest, error) {
	return getSession(ctx).TestLink(ctx, input.ID)
}

func getDerating(cluster view.View, input *objectRead) (api.Derating, error) {
	return admission.DescribeDerating(cluster.State, input.ID)
}

func derateLink(ctx context.Context, input *derateInput) (api.Derating, error) {
	return submitDerating(ctx, input.DryRun, admission.DerateLink{Link: input.ID, Spec: &input.Body})
}

func endDerating(ctx context.Context, input *objectChange) (api.Derating, error) {
	return submitDerating(ctx, input.DryRun, admission.DerateLink{Link: input.ID})
}

func submitDerating(ctx context.Context, isDryRun bool, request admission.DerateLink) (preview api.Derating, err error) {
	if !isDryRun {
		return submitChange(ctx, false, request, func(outcome leader.Outcome) api.Derating {
			derating, _ := admission.DescribeDerating(outcome.After, request.Link) // The accepted request has validated the link.
			return derating
		})
	}
	err = getSession(ctx).Preview(ctx, func(in admission.Input) (err error) {
		preview, err = admission.PreviewDerating(in, request)
		return err
	})
	return preview, err
}
