package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type listStreamsInput struct {
	ReadParameters
	Labels  []string `query:"label,explode" doc:"Select by 'key' or 'key=value'. All selectors must match."`
	Site    string   `query:"site" doc:"Select the streams that this site sends or receives."`
	State   string   `query:"state" enum:"installing,active,waiting,on-air,lost,failed" doc:"Select by the state of the stream or its input."`
	Summary bool     `query:"summary" doc:"Omit plan and receiver_status."`
}

type createStreamInput struct {
	IDParameter
	ChangeParameters
	Body api.StreamSpec
}

type updateStreamInput struct {
	IDParameter
	ChangeParameters
	Body api.StreamPatch
}

func (s *Server) registerStreamRoutes() {
	registerRead(s, api.RouteListStreams, "List streams", listStreams)
	registerRead(s, api.RouteGetStream, "Get stream", getStream)
	registerOperation(s, api.RouteCreateStream, describeCreation[api.Stream](s, api.RouteCreateStream, "Create stream"), createStream)
	register(s, api.RouteUpdateStream, "Update stream", updateStream)
	register(s, api.RouteDeleteStream, "Delete stream", deleteStream)
	register(s, api.RouteCreateTicket, "Create ticket", s.createTicket)
}

func listStreams(cluster view.View, input *listStreamsInput) (api.StreamList, error) {
	if input.Site != "" && cluster.State.HasTopology() {
		if err := admission.ValidateSite(cluster.State, "query.site", input.Site); err != nil {
			return api.StreamList{}, err
		}
	}
	filter := view.StreamFilter{Labels: input.Labels, Site: input.Site, State: input.State}
	return api.StreamList{Streams: cluster.ListStreams(filter, input.Summary)}, nil
}

func getStream(cluster view.View, input *objectRead) (api.Stream, error) {
	stream, err := admission.FindStream(cluster.State, input.ID)
	if err != nil {
		return api.Stream{}, err
	}
	return cluster.DescribeStream(stream), nil
}

func createStream(ctx context.Context, input *createStreamInput) (*output[api.Stream], error) {
	return submitChange(ctx, input.DryRun, admission.CreateStream{ID: input.ID, Spec: input.Body}, func(outcome leader.Outcome) *output[api.Stream] {
		result := &output[api.Stream]{Status: http.StatusOK, Body: outcome.After.DescribeStream(outcome.After.FindStream(input.ID))}
		if outcome.Before.FindStream(input.ID) == nil && !input.DryRun {
			result.Status = http.StatusCreated
		}
		return result
	})
}

func updateStream(ctx context.Context, input *updateStreamInput) (api.Stream, error) {
	return submitChange(ctx, input.DryRun, admission.UpdateStream{ID: input.ID, Patch: input.Body}, func(outcome leader.Outcome) api.Stream {
		return outcome.After.DescribeStream(outcome.After.FindStream(input.ID))
	})
}

func deleteStream(ctx context.Context, input *objectChange) (api.Stream, error) {
	return submitChange(ctx, input.DryRun, admission.DeleteStream{ID: input.ID}, func(outcome leader.Outcome) api.Stream {
		return outcome.Before.DescribeStream(outcome.Before.FindStream(input.ID))
	})
}
