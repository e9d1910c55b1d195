package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
)

type listStreamsInput struct {
	ReadParameters
	Labels  []string `query:"label,explode" doc:"Select by 'key' or 'key=value'. All selectors must match."`
	Site    string   `query:"site" doc:"Select the streams that this site sends or receives."`
	State   string   `query:"state" enum:"scheduled,installing,active,preempted,waiting,on-air,lost,failed" doc:"Select by the state of the stream or its input."`
	Summary bool     `query:"summary" doc:"Omit plan and receiver_status."`

	From  time.Time `query:"from" doc:"Select the streams that end after this time, or never."`
	To    time.Time `query:"to" doc:"Select the streams that start before this time, or have no start_at."`
	After string    `query:"after" maxLength:"128" doc:"Select the streams whose ids follow this one."`
	Limit int       `query:"limit" minimum:"1" doc:"The maximum number of streams. The default is all."`
}

type createStreamInput struct {
	IDParameter
	ChangeParameters
	DisplacementParameters
	Body api.StreamSpec
}

type updateStreamInput struct {
	IDParameter
	ChangeParameters
	DisplacementParameters
	IfMatch string `header:"If-Match" doc:"Change the stream only if this is its ETag."`
	Body    api.StreamPatch
}

type deleteStreamInput struct {
	IDParameter
	ChangeParameters
	IfMatch string `header:"If-Match" doc:"Delete the stream only if this is its ETag."`
}

type deleteStreamsInput struct {
	ChangeParameters
	Selection string   `query:"selection" doc:"Delete only the streams of the dry run that returned this selection."`
	Labels    []string `query:"label,explode" doc:"Select by 'key' or 'key=value'. At least one selector is needed, and all must match."`
}

// DisplacementParameters is embedded in the input of each change that may need capacity or an output address.
type DisplacementParameters struct {
	Preempt     bool   `query:"preempt" doc:"Displace preemptible streams of lower priority if nothing else makes room."`
	TakeOutputs bool   `query:"take_outputs" doc:"Take the output addresses from the streams that have them, until this stream releases them."`
	Selection   string `query:"selection" doc:"Displace only the streams of the dry run that returned this selection."`
}

type streamOutput struct {
	Status int
	ETag   string `header:"ETag"`
	Body   api.Stream
}

func newStreamOutput(stream api.Stream) *streamOutput {
	return &streamOutput{Status: http.StatusOK, ETag: stream.ETag, Body: stream}
}

func (p DisplacementParameters) describeChangedStream(ctx context.Context, outcome leader.Outcome, id string) *streamOutput {
	limits, changed := getScope(ctx, outcome.After), outcome.After.FindStream(id)
	if changed == nil || (outcome.Record != nil && !limits.SeesStream(id, &changed.Spec)) {
		return newStreamOutput(api.Stream{ID: id}) // It was deleted, or left the scope, after an earlier attempt of this request.
	}
	stream := limits.DescribeStream(outcome.After, changed)
	if p.Preempt {
		stream.PreemptedStreams = limits.SelectStreamIDs(outcome.After, admission.ListRequestVictimIDs(outcome.Initial, outcome.After, id))
	}
	if p.TakeOutputs {
		stream.TakenFrom = limits.SelectStreamIDs(outcome.After, admission.ListDisplacedIDs(outcome.After, id))
	}
	if p.Preempt || p.TakeOutputs {
		stream.Selection = admission.FormatSelection(convertItems(slices.Concat(stream.PreemptedStreams, stream.TakenFrom), func(id string) *state.Stream {
			streams := outcome.After.ListStreamsWithID(id)
			return streams[len(streams)-1]
		}))
	}
	return newStreamOutput(stream)
}

// buildChange returns the change of stream id for request, which fails if it would displace other streams than those of p.Selection.
func (p DisplacementParameters) buildChange(ctx context.Context, id string, request admission.Request, isDryRun bool) leader.Change {
	change := leader.Change{Request: request, IsDryRun: isDryRun}
	if p.Selection == "" {
		return change
	}
	change.Precondition = func(outcome leader.Outcome) error {
		if !p.Preempt && !p.TakeOutputs {
			return api.NewProblem(api.ProblemInvalid, "query.selection is %.80q, which needs query.preempt or query.take_outputs", p.Selection)
		}
		if outcome.Initial.FindStream(id) == outcome.After.FindStream(id) {
			return nil // A repetition displaces nothing.
		}
		stream := p.describeChangedStream(ctx, outcome, id).Body
		if ids := slices.Concat(stream.PreemptedStreams, stream.TakenFrom); len(ids) > 0 && stream.Selection != p.Selection {
			return api.NewProblem(api.ProblemPrecondition,
				"the request would displace %s, and not the streams of selection %.80s; repeat the dry run", idlist.Format(ids), p.Selection)
		}
		return nil
	}
	return change
}

func (s *Server) registerStreamRoutes() {
	s.registerStreamList()
	registerOperation(s, api.RouteGetStream, s.describeOperation(api.RouteGetStream, "Get stream"), s.getStream)
	registerOperation(s, api.RouteCreateStream, describeCreation[api.Stream](s, api.RouteCreateStream, "Create stream"), createStream)
	registerOperation(s, api.RouteUpdateStream, s.describeOperation(api.RouteUpdateStream, "Update stream"), updateStream)
	register(s, api.RouteDeleteStreams, "Delete streams", deleteStreams)
	register(s, api.RouteDeleteStream, "Delete stream", deleteStream)
	register(s, api.RouteCreateTicket, "Create ticket", s.createTicket)
}

func (s *Server) getStream(ctx context.Context, input *objectRead) (*streamOutput, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := findVisibleStream(ctx, cluster, input.ID)
	if err != nil {
		return nil, err
	}
	return newStreamOutput(restrictView(ctx, cluster).DescribeStream(stream)), nil
}

func createStream(ctx context.Context, input *createStreamInput) (*streamOutput, error) {
	request := admission.CreateStream{ID: input.ID, Spec: input.Body, Preempt: input.Preempt, TakeOutputs: input.TakeOutputs}
	return submitDescribedChange(ctx, input.buildChange(ctx, input.ID, request, input.DryRun), func(outcome leader.Outcome) *streamOutput {
		result := input.describeChangedStream(ctx, outcome, input.ID)
		if outcome.Before.FindStream(input.ID) == nil && !input.DryRun && outcome.Record == nil {
			result.Status = http.StatusCreated
		}
		return result
	})
}

func updateStream(ctx context.Context, input *updateStreamInput) (*streamOutput, error) {
	request := admission.UpdateStream{ID: input.ID, Patch: input.Body, Preempt: input.Preempt, TakeOutputs: input.TakeOutputs, IfMatch: input.IfMatch}
	return submitDescribedChange(ctx, input.buildChange(ctx, input.ID, request, input.DryRun), func(outcome leader.Outcome) *streamOutput {
		return input.describeChangedStream(ctx, outcome, input.ID)
	})
}

func deleteStream(ctx context.Context, input *deleteStreamInput) (api.Stream, error) {
	return submitChange(ctx, input.DryRun, admission.DeleteStream{ID: input.ID, IfMatch: input.IfMatch}, func(outcome leader.Outcome) api.Stream {
		if outcome.Record != nil {
			return api.Stream{ID: input.ID}
		}
		return getScope(ctx, outcome.Before).DescribeStream(outcome.Before, outcome.Before.FindStream(input.ID))
	})
}

func deleteStreams(ctx context.Context, input *deleteStreamsInput) (api.StreamDeletion, error) {
	if err := validateSelectors(input.Labels); err != nil {
		return api.StreamDeletion{}, err
	}
	request := admission.DeleteStreams{Selectors: input.Labels, Selection: input.Selection}
	return submitChange(ctx, input.DryRun, request, func(outcome leader.Outcome) api.StreamDeletion {
		if outcome.Record != nil {
			streams := convertItems(outcome.Record.DeletedStreams, func(id string) api.Stream { return api.Stream{ID: id} })
			return api.StreamDeletion{Streams: streams, Selection: input.Selection}
		}
		limits := getScope(ctx, outcome.Before)
		selected := limits.SelectStreams(request.SelectStreams(outcome.Before.ListStreams()))
		list := api.StreamDeletion{Streams: []api.Stream{}, Selection: admission.FormatSelection(selected)}
		for _, stream := range selected {
			list.Streams = append(list.Streams, limits.SummarizeStream(outcome.Before, stream))
		}
		return list
	})
}
