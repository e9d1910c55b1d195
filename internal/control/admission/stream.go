package admission

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// CreateStream admits a stream. Its Decision has no Command if the same stream exists.
type CreateStream struct {
	ID   string
	Spec api.StreamSpec
	// Preempt lets the stream displace preemptible streams of lower priority.
	Preempt bool
	// TakeOutputs lets the stream take its output addresses from the streams that have them.
	TakeOutputs bool
	// Suggestion may be nil.
	Suggestion *PlanSuggestion
}

func (r CreateStream) decide(in Input) (Decision, error) {
	requested, err := in.completeScopedSpec(r.ID, r.Spec)
	if err != nil {
		return Decision{}, err
	}
	spec := replaceRevokedSource(in.State, requested)
	if existing := in.State.FindStream(r.ID); existing != nil {
		if !matchesStream(spec, existing) && !matchesStream(requested, existing) { // existing may precede the revocation
			return Decision{}, api.NewProblem(api.ProblemConflict, "stream %s exists with another specification; update or delete it", r.ID)
		}
		return Decision{}, nil
	}
	if err := cmp.Or(in.validateTimes(spec.StartAt, spec.EndAt), checkNewStream(in.State, spec), in.checkMaxSkewVersion(spec), in.checkProtectionVersion(spec), in.checkAddedEndpoints(r.ID, api.StreamSpec{}, spec)); err != nil {
		return Decision{}, err
	}

	graph := in.State.Graph()
	stream := &state.Stream{ID: r.ID, Definition: state.Definition{Spec: spec, MTU: computeStreamMTU(graph)}}
	in.storeTemplate(stream, r.Spec.OutputTemplate)
	if err := in.chargeStream(new(state.Definition), stream); err != nil {
		return Decision{}, err
	}
	displacedIDs, draining, err := in.claimAddresses(stream, r.TakeOutputs, api.StreamPatch{})
	if err != nil {
		return Decision{}, err
	}
	if len(draining) > 0 {
		return in.awaitDeletions(r, draining)
	}
	stream.Schedule = state.Schedule{Phase: in.computePhase(spec.StartAt, false), Period: computePeriod(stream)}
	if err := in.checkDrainedGateways(nil, stream); err != nil {
		return Decision{}, err
	}
	in.mayPreempt = r.Preempt
	generations, refused := in.planSuggested(stream, r)
	if generations == nil {
		in = in.selectStream(stream)
		if refused == nil {
			generations, refused = in.planRequested(stream)
		}
		if refused != nil {
			return r.decideRefused(in, stream, refused)
		}
	}
	stream.LatencyParts = computeLatencyParts(graph, generations[0], spec)
	if err := in.checkHandovers(stream); err != nil {
		return Decision{}, err
	}
	description := fmt.Sprintf("%v Mbit/s from %s to %s%s", spec.RateMbps, spec.Source, formatIDs(spec.Receivers), describeTimes(spec.StartAt, spec.EndAt))
	return commitWithEvent(
		state.Command{Streams: []state.StreamChange{{ID: r.ID, Definition: &stream.Definition, Schedule: &stream.Schedule, Add: generations}}},
		in.newEvent(api.EventStreamCreated, r.ID, "%s", strings.Join(append([]string{description}, describeTakes(displacedIDs)...), "; ")),
	), nil
}

// decideRefused makes room for the selected stream, now or in a later decision, or refuses it.
func (r CreateStream) decideRefused(in Input, stream *state.Stream, refused *refusedPlan) (Decision, error) {
	if err := in.checkHandoversOfClosestPlan(stream, refused); err != nil {
		return Decision{}, err
	}
	r.Suggestion = nil // A retry has a newer state.
	if r.defersRearrangement(in) {
		if decision, isDeferred := r.deferRearrangement(in, refused); isDeferred {
			return decision, nil
		}
	}
	return in.defragmentOrRefuse(r, refused)
}

// replaceRevokedSource names the partner as the source if spec.Source is a pair that resolves to a revoked gateway.
// It leaves spec unchanged if spec.BackupSource needs that partner.
func replaceRevokedSource(current *state.State, spec api.StreamSpec) api.StreamSpec {
	graph := current.Graph()
	source, backup := graph.ResolveSources(spec.Source, spec.BackupSource)
	if partner, isPaired := graph.FindPartner(source); isPaired && partner != backup && spec.Source != graph.NodeID(source) && current.IsRevoked(graph.NodeID(source)) {
		spec.Source = graph.NodeID(partner)
	}
	return spec
}

func checkStreamCount(current *state.State) error {
	if len(current.ListReservedStreams()) >= MaxStreamCount && len(current.ListStreams()) >= MaxStreamCount {
		return api.NewProblem(api.ProblemRefused, "the cluster has its maximum of %d streams", MaxStreamCount)
	}
	return nil
}

func checkNewStream(current *state.State, spec api.StreamSpec) error {
	source, _ := current.Graph().ResolveSources(spec.Source, spec.BackupSource)
	return cmp.Or(checkStreamCount(current), validateNotRevoked(current, slices.Concat([]string{current.Graph().NodeID(source)}, listNamedSites(spec))...))
}

// computeStreamMTU returns a packet size that every link carries, so that any later plan can use any link.
func computeStreamMTU(graph *topology.Graph) int {
	mtu := topology.DefaultMTU
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		mtu = min(mtu, graph.Arc(arc).MTU)
	}
	return mtu
}

// FindStream returns the stream with the given id, or a not-found problem.
func FindStream(current *state.State, id string) (*state.Stream, error) {
	return FindVisibleStream(current, nil, id)
}
