package httpapi

import (
	"context"
	"math"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/lineup"
)

type getLineupInput struct {
	ReadParameters
	Labels []string `query:"label,explode" doc:"Select by 'key' or 'key=value'. All selectors must match."`
}

// LineupParameters is embedded in the input of each change of many streams.
type LineupParameters struct {
	ChangeParameters
	Selection string `query:"selection" doc:"Fail if one of the streams has changed since the dry run that returned this selection."`
}

type applyLineupInput struct {
	LineupParameters
	Prune   bool     `query:"prune" doc:"Delete the streams that match label and that the lineup omits."`
	Labels  []string `query:"label,explode" doc:"Select the streams to prune by 'key' or 'key=value'. All selectors must match."`
	RawBody []byte   `contentType:"application/yaml"`
}

type updateStreamsInput struct {
	LineupParameters
	Labels        []string `query:"label,explode" doc:"Select by 'key' or 'key=value'. At least one selector is needed, and all must match."`
	ExtendSeconds float64  `query:"extend_s" doc:"Move the end of each stream by this much. A repetition needs an Idempotency-Key or a selection."`
	Body          api.StreamPatch
}

func (s *Server) registerLineupRoutes() {
	register(s, api.RouteGetLineup, "Get lineup", s.getLineup)
	register(s, api.RouteUpdateStreams, "Update streams", s.updateStreams)

	operation := s.describeOperation(api.RouteApplyLineup, "Apply lineup")
	operation.MaxBodyBytes = api.MaxLineupBytes
	operation.SkipValidateBody = true
	schema := s.operations.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.Lineup](), true, "")
	operation.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{"application/json": {Schema: schema}}}
	registerOperation(s, api.RouteApplyLineup, operation, func(ctx context.Context, input *applyLineupInput) (*struct{ Body api.LineupDiff }, error) {
		diff, err := s.applyLineup(ctx, input)
		return &struct{ Body api.LineupDiff }{diff}, err
	})
}

func (s *Server) getLineup(ctx context.Context, input *getLineupInput) (api.Lineup, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Lineup{}, err
	}
	redact := endpoint.Redact
	if !getToken(ctx).Role.Includes(api.RoleOperator) {
		redact = func(url string) string { return endpoint.RedactStreamIDs(endpoint.Redact(url)) }
	}
	exported := api.Lineup{Streams: []api.LineupStream{}}
	limits := getScope(ctx, cluster.State)
	for _, stream := range cluster.State.ListStreams() {
		// An entry is a whole specification, which the token may apply only to a stream that it controls.
		if label.MatchAll(stream.Spec.Labels, input.Labels) && limits.ControlsStream(stream.ID, &stream.Definition) {
			exported.Streams = append(exported.Streams, admission.ExportStream(cluster.State, stream, redact))
		}
	}
	return exported, validateSelectors(input.Labels)
}

func (s *Server) applyLineup(ctx context.Context, input *applyLineupInput) (api.LineupDiff, error) {
	if input.Prune != (len(input.Labels) > 0) {
		return api.LineupDiff{}, api.NewProblem(api.ProblemInvalid, "query.prune and query.label need each other: the label selects the streams that may be deleted")
	}
	if err := validateSelectors(input.Labels); err != nil {
		return api.LineupDiff{}, err
	}
	parsed, err := lineup.Parse("body", input.RawBody)
	if err != nil {
		return api.LineupDiff{}, api.NewProblem(api.ProblemInvalid, "%v", err)
	}
	return submitLineupRequest(ctx, input.DryRun, admission.ApplyLineup{
		Lineup: parsed, PruneSelectors: input.Labels, Selection: input.Selection, Scope: getScope(ctx, s.config.Store.Load()),
	})
}

func (s *Server) updateStreams(ctx context.Context, input *updateStreamsInput) (api.LineupDiff, error) {
	const maxExtension = admission.MaxBookingYears * 365 * 24 * time.Hour
	if math.IsNaN(input.ExtendSeconds) || math.Abs(input.ExtendSeconds) > maxExtension.Seconds() {
		return api.LineupDiff{}, api.NewProblem(api.ProblemInvalid, "query.extend_s is %v, must be within %d years", input.ExtendSeconds, admission.MaxBookingYears)
	}
	if err := validateSelectors(input.Labels); err != nil {
		return api.LineupDiff{}, err
	}
	extension := time.Duration(math.Round(input.ExtendSeconds*1000)) * time.Millisecond
	return submitLineupRequest(ctx, input.DryRun, admission.UpdateStreams{
		Selectors: input.Labels, Patch: input.Body, Extension: extension, Selection: input.Selection, Scope: getScope(ctx, s.config.Store.Load()),
	})
}

func submitLineupRequest(ctx context.Context, isDryRun bool, request admission.LineupRequest) (api.LineupDiff, error) {
	return submitChange(ctx, isDryRun, request, func(outcome leader.Outcome) api.LineupDiff {
		if outcome.Record != nil {
			return admission.DescribeRecordedLineup(outcome.After, *outcome.Record, request)
		}
		return admission.DiffLineup(outcome.Before, outcome.After, request)
	})
}
