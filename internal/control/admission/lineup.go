package admission

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
)

// LineupRequest creates, updates and deletes many streams in one command.
type LineupRequest interface {
	Request
	// ListIDs returns the sorted ids of the streams that the request names, and of those among streams that it selects.
	ListIDs(streams []*state.Stream) []string
	// listSteps returns the request for each stream that may change.
	listSteps(in Input) ([]lineupStep, error)
	getSelection() string
}

// ApplyLineup gives each stream of Lineup its specification.
type ApplyLineup struct {
	Lineup api.Lineup
	// PruneSelectors, unless empty, deletes the streams that match all of these label selectors and that Lineup omits.
	PruneSelectors []string
	// Selection, unless empty, is the result of FormatLineupSelection in a preview. The request fails if that has changed.
	Selection string
	// Scope, unless nil, hides streams from PruneSelectors. Input.Scope limits each change.
	Scope *scope.Scope
}

func (r ApplyLineup) decide(in Input) (Decision, error) { return transaction{request: r}.decide(in) }

func (r ApplyLineup) getSelection() string { return r.Selection }

// ListIDs implements LineupRequest.
func (r ApplyLineup) ListIDs(streams []*state.Stream) []string {
	ids := listMatchingIDs(streams, r.PruneSelectors, r.Scope)
	for _, entry := range r.Lineup.Streams {
		ids = append(ids, entry.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r ApplyLineup) listSteps(in Input) ([]lineupStep, error) {
	if len(r.Lineup.Streams) > MaxStreamCount {
		return nil, newInvalidProblem("streams has %d entries, must have at most %d", len(r.Lineup.Streams), MaxStreamCount)
	}
	isListed := make(map[string]bool, len(r.Lineup.Streams))
	for index, entry := range r.Lineup.Streams {
		if err := validateName(fmt.Sprintf("streams[%d].id", index), entry.ID); err != nil {
			return nil, err
		}
		if isListed[entry.ID] {
			return nil, newInvalidProblem("streams[%d].id is %q, which is listed twice", index, entry.ID)
		}
		isListed[entry.ID] = true
	}
	var steps []lineupStep
	for _, id := range listMatchingIDs(in.State.ListStreams(), r.PruneSelectors, r.Scope) {
		if !isListed[id] {
			steps = append(steps, lineupStep{id, DeleteStream{ID: id}})
		}
	}
	for _, entry := range r.Lineup.Streams {
		if len(steps) > api.MaxLineupChangeCount {
			break // The transaction refuses that many.
		}
		request, err := in.buildEntryRequest(entry)
		if err != nil {
			return nil, nameStream(entry.ID, err)
		}
		if request != nil {
			steps = append(steps, lineupStep{entry.ID, request})
		}
	}
	return steps, nil
}

// UpdateStreams is UpdateStream for each stream that matches all of Selectors.
type UpdateStreams struct {
	Selectors []string
	Patch     api.StreamPatch
	// Extension, unless zero, moves the end of each stream.
	Extension time.Duration
	// Selection and Scope are as in ApplyLineup.
	Selection string
	Scope     *scope.Scope
}

func (r UpdateStreams) decide(in Input) (Decision, error) { return transaction{request: r}.decide(in) }

func (r UpdateStreams) getSelection() string { return r.Selection }

// ListIDs implements LineupRequest.
func (r UpdateStreams) ListIDs(streams []*state.Stream) []string {
	return listMatchingIDs(streams, r.Selectors, r.Scope)
}

func (r UpdateStreams) listSteps(in Input) ([]lineupStep, error) {
	switch {
	case len(r.Selectors) == 0:
		return nil, newInvalidProblem("label is missing, must be KEY or KEY=VALUE")
	case r.Extension != 0 && (r.Patch.OpenEnded || !r.Patch.EndAt.IsZero()):
		return nil, newInvalidProblem("%s excludes end_at and open_ended", api.QueryExtendSeconds)
	}
	var steps []lineupStep
	for _, id := range r.ListIDs(in.State.ListStreams()) {
		patch := r.Patch
		if endAt := in.State.FindStream(id).Spec.EndAt; r.Extension != 0 {
			if endAt.IsZero() {
				return nil, newInvalidProblem("stream %s has no end_at to extend; give it one, or select the streams that have one", id)
			}
			patch.EndAt = endAt.Add(r.Extension)
		}
		steps = append(steps, lineupStep{id, UpdateStream{ID: id, Patch: patch}})
	}
	if len(steps) == 0 {
		return nil, api.NewProblem(api.ProblemNotFound, "no stream has the label %.200q", strings.Join(r.Selectors, ", "))
	}
	return steps, nil
}

// listMatchingIDs returns the ids of those of streams that limits sees and that match all of selectors. Without a selector, none does.
func listMatchingIDs(streams []*state.Stream, selectors []string, limits *scope.Scope) (ids []string) {
	for _, stream := range streams {
		if len(selectors) > 0 && label.MatchAll(stream.Spec.Labels, selectors) && limits.SeesStream(stream.ID, &stream.Spec) {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

// FormatLineupSelection returns a digest of the streams that request concerns. Any create, update or deletion of one changes it.
func FormatLineupSelection(current *state.State, request LineupRequest) string {
	digest := fnv.New64a()
	for _, id := range request.ListIDs(current.ListStreams()) {
		stream := cmp.Or(current.FindStream(id), new(state.Stream))
		fmt.Fprintln(digest, id, stream.Number, stream.UpdateCount)
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// nameStream makes a problem start with the id of the stream that has caused it.
func nameStream(id string, err error) error {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if !isProblem {
		return fmt.Errorf("stream %s: %w", id, err)
	}
	problem.StreamID = id
	if prefix := "stream " + id + ": "; !strings.HasPrefix(problem.Detail, prefix) {
		problem.Detail = prefix + problem.Detail
		if problem.Refusal != nil && problem.Refusal.Message != "" {
			problem.Refusal.Message = prefix + problem.Refusal.Message
		}
	}
	return problem
}
