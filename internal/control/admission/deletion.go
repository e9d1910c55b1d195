package admission

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// drainMargin exceeds the silence after which a receiver stops waiting for the end of a stream whose source is dead.
const drainMargin = 3 * time.Second

// DeleteStream frees a stream's id and input. The Reconciler releases its capacity
// and its outputs once the receivers have delivered what the source accepted.
type DeleteStream struct {
	ID string
	// IfMatch is as in UpdateStream.
	IfMatch string
}

func (r DeleteStream) decide(in Input) (Decision, error) {
	stream, err := FindVisibleStream(in.State, in.Scope, r.ID)
	if err != nil {
		return Decision{}, err
	}
	if err := cmp.Or(in.checkDeletions(stream), checkIfMatch(r.IfMatch, stream)); err != nil {
		return Decision{}, err
	}
	return in.deleteStreams(stream), nil
}

// DeleteStreams is DeleteStream, in one command, for each stream that matches all of Selectors.
type DeleteStreams struct {
	// Selectors holds "key" and "key=value" selectors of labels.
	Selectors []string
	// Selection, unless empty, is the result of FormatSelection for the streams of a preview. It limits the request to those.
	Selection string
}

func (r DeleteStreams) decide(in Input) (Decision, error) {
	if len(r.Selectors) == 0 || slices.Contains(r.Selectors, "") {
		return Decision{}, newInvalidProblem("label is missing or empty, must be KEY or KEY=VALUE")
	}
	if _, err := r.parseLastNumber(); err != nil {
		return Decision{}, newInvalidProblem("selection is %.80q, must be the selection that a dry run returned", r.Selection)
	}
	streams := in.Scope.SelectStreams(r.SelectStreams(in.State.ListStreams()))
	if err := in.checkDeletions(streams...); err != nil {
		return Decision{}, err
	}
	// A repeated request finds no stream, and succeeds.
	if r.Selection != "" && len(streams) > 0 && FormatSelection(streams) != r.Selection {
		return Decision{}, api.NewProblem(api.ProblemPrecondition, "the streams that match are no longer those of selection %.80s; repeat the dry run", r.Selection)
	}
	return in.deleteStreams(streams...), nil
}

// SelectStreams returns those of streams that the request matches.
func (r DeleteStreams) SelectStreams(streams []*state.Stream) []*state.Stream {
	lastNumber, _ := r.parseLastNumber() // decide refuses an invalid selection.
	return slices.DeleteFunc(slices.Clone(streams), func(stream *state.Stream) bool {
		return stream.Number > lastNumber || !label.MatchAll(stream.Spec.Labels, r.Selectors)
	})
}

func (r DeleteStreams) parseLastNumber() (number uint32, err error) {
	if r.Selection == "" {
		return math.MaxUint32, nil
	}
	_, err = fmt.Sscanf(r.Selection, "%d-%x", &number, new(uint64))
	return number, err
}

// FormatSelection identifies a set of streams by its highest stream number, which excludes all later streams, and by a digest of its numbers.
func FormatSelection(streams []*state.Stream) string {
	lastNumber, digest := uint32(0), fnv.New64a()
	for _, stream := range streams {
		lastNumber = max(lastNumber, stream.Number)
		fmt.Fprintln(digest, stream.Number)
	}
	return fmt.Sprintf("%d-%016x", lastNumber, digest.Sum64())
}

func (in Input) deleteStreams(streams ...*state.Stream) Decision {
	var changes []state.StreamChange
	for _, stream := range streams {
		changes = append(changes, newDeletion(stream))
	}
	decision := commitChanges(changes...)
	for _, stream := range streams {
		decision.Command.Events = append(decision.Command.Events,
			in.newEvent(api.EventStreamDeleted, stream.ID, "released %v Mbit/s from %s", stream.Spec.RateMbps, stream.Spec.Source))
	}
	return decision
}

// newDeletion removes a dormant stream at once, because it has nothing to drain.
func newDeletion(stream *state.Stream) state.StreamChange {
	return state.StreamChange{ID: stream.ID, Expected: stream.Version, Delete: stream.IsDormant(), MarkDeleted: !stream.IsDormant()}
}

// computeDrainTimeout bounds the time from a deletion until a gateway has sent the stream's last message.
// An SRT input holds it for a latency that its peer may raise.
// A burst waits at the source, and a playout buffer that paces it can hold it for twice the latency.
func computeDrainTimeout(stream *state.Stream) time.Duration {
	inputLatency, hasSRTInput := findInputLatency(stream)
	if hasSRTInput {
		inputLatency = max(inputLatency, endpoint.MaxPeerLatency)
	}
	return max(inputLatency+stream.Burst()+2*state.ConvertMsToDuration(stream.LatencyMs())+drainMargin, stream.EarlierDrainTimeout)
}

// keepDrainTimeout gives stream, the next version of previous, at least the same time to drain.
func (in Input) keepDrainTimeout(previous, stream *state.Stream) {
	if timeout := computeDrainTimeout(previous); timeout > computeDrainTimeout(stream) && in.mayBeOnAir(previous) && in.State.HasClusterVersion(nodeapi.ClusterVersion3) {
		stream.EarlierDrainTimeout = timeout
	}
}

// canRelease reports whether every live gateway of a deleted stream has drained it. Once that is
// overdue, it is enough that the deletion reaches them, which a repeated request relies on (I10).
func (h *Health) canRelease(stream *state.Stream, isOverdue bool) bool {
	return !slices.ContainsFunc(listGateways(h.graph, stream.Base().Plan), func(gateway topology.NodeIndex) bool {
		if h.isKnownDown(gateway) {
			return false
		}
		if isOverdue {
			return !h.isDelivered(delivery{node: gateway, position: stream.EndpointsChangedAt, stream: stream})
		}
		report, _ := h.GetReport(gateway)
		return h.isLagging(gateway, stream.EndpointsChangedAt) || slices.Contains(report.DrainingStreams, stream.Number)
	})
}

// awaitDeletions decides request again after the given deleted streams are released, unless it has already waited for all of them.
func (in Input) awaitDeletions(request Request, deleted []*state.Stream) (Decision, error) {
	var ids []string
	var numbers []uint32
	for _, stream := range deleted {
		ids, numbers = append(ids, stream.ID), append(numbers, stream.Number)
	}
	if len(subtractIDs(numbers, in.awaitedDeletions)) == 0 {
		return Decision{}, api.NewProblem(api.ProblemOverloaded,
			"the request needs the capacity or an output address of deleted streams that are still draining (%s); retry later", formatIDs(ids))
	}
	retry := retriedRequest{request, in.retryCount, in.clearedPlan, in.State.TopologyVersion(), slices.Concat(in.awaitedDeletions, numbers)}
	return Decision{Retry: retry, Await: ids}, nil
}

// listBlockingDeletions returns deleted streams whose release is enough for the refused plan to fit, or nil.
func (in Input) listBlockingDeletions(refused *refusedPlan) []*state.Stream {
	deleted := in.State.ListDeletedStreams()
	if len(deleted) == 0 || !refused.hasReason(planner.ReasonCapacity) {
		return nil
	}
	found, err := planner.FindPlan(buildDrainedState(in.allTime).SelectStream(in.subject).Ledger(), refused.request, in.Options.Planner)
	if err != nil {
		return nil
	}
	graph := in.State.Graph()
	needed := plan.ComputeReservations(graph, plan.Generation{Plan: found, ReservedBps: plan.ComputeReservedBps(refused.request.PayloadBps)})
	shortfalls := replaceReservations(in.State.Ledger(), refused.request.Held, nil).Check(needed)
	if len(shortfalls) == 0 {
		return deleted // The planner is a heuristic, and finds this plan only without their load.
	}
	return slices.DeleteFunc(deleted, func(stream *state.Stream) bool { return !usesShortArc(graph, stream, shortfalls) })
}

// buildDrainedState returns a copy of current in which every deleted stream is released.
func buildDrainedState(current *state.State) *state.State {
	var releases []state.StreamChange
	for _, stream := range current.ListDeletedStreams() {
		releases = append(releases, newConfirmation(stream))
	}
	drained, _ := tryChanges(current, releases...) // The versions are those of current, so nothing conflicts.
	return drained
}
