package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// MaxDrainCount bounds the drains and maintenance windows of a cluster.
const MaxDrainCount = 1_000

// Drain marks a node, a link or a risk group as drained. The Reconciler then moves its streams.
// It changes the target's drain with the same start, and leaves the others as they are.
type Drain state.Drain

func (r Drain) decide(in Input) (Decision, error) {
	drain, err := r.buildDrain(in)
	if err != nil || slices.Contains(in.State.ListDrains(), drain) {
		return Decision{}, err
	}
	return commitWithEvent(state.Command{Drain: &drain}, in.newDrainEvent(drain)), nil
}

// UpdateDrain is a Drain that never creates one.
type UpdateDrain struct{ Drain }

func (r UpdateDrain) decide(in Input) (Decision, error) {
	if err := r.RequireExisting(in.State); err != nil {
		return Decision{}, err
	}
	return r.Drain.decide(in)
}

// RequireExisting returns a problem unless current has the drain that the request refers to.
func (r Drain) RequireExisting(current *state.State) error {
	failure, err := findDrainTarget(current, r.Target)
	if err != nil {
		return err
	}
	if _, found := findDrain(current.ListTargetDrains(current.Graph().FailureID(failure)), new(r.FindStart(current))); !found {
		return api.NewProblem(api.ProblemNotFound, "%s no longer has this drain", r.Target)
	}
	return nil
}

// buildDrain validates the request, and returns the drain to store.
func (r Drain) buildDrain(in Input) (state.Drain, error) {
	failure, err := findDrainTarget(in.State, r.Target)
	if err != nil {
		return state.Drain{}, err
	}
	drain := state.Drain{Target: in.State.Graph().FailureID(failure), AllowExposed: r.AllowExposed, StartAt: normalizeTime(r.StartAt), EndAt: normalizeTime(r.EndAt)}
	if err := in.validateTimes(drain.StartAt, drain.EndAt); err != nil {
		return drain, err
	}
	others := in.State.ListTargetDrains(drain.Target)
	if drain.StartAt = r.FindStart(in.State); drain.StartAt.IsZero() && !drain.EndAt.IsZero() && in.State.HasClusterVersion(nodeapi.ClusterVersion2) {
		drain.StartAt = normalizeTime(in.Now).Truncate(time.Second) // The start tells this window from a drain without times.
	}
	switch existing, found := findDrain(others, &drain.StartAt); {
	case found:
		drain.StartAt = existing.StartAt
	case len(in.State.ListDrains()) >= MaxDrainCount:
		err = api.NewProblem(api.ProblemRefused, "the cluster has its maximum of %d drains and maintenance windows", MaxDrainCount)
	case len(others) > 0:
		err = in.RequireClusterVersion(nodeapi.ClusterVersion2, fmt.Sprintf("%s has a drain%s, which undrain cancels; a second one", drain.Target, describeTimes(others[0].StartAt, others[0].EndAt)))
	}
	drain.IsPending = drain.StartAt.Sub(in.Now) > state.DrainLead
	return drain, err
}

// FindStart returns the start of the request's drain. A request with only an end refers to the window in force that has that end.
func (r Drain) FindStart(current *state.State) time.Time {
	if failure, found := current.Graph().FindFailure(r.Target); found && r.StartAt.IsZero() && !r.EndAt.IsZero() {
		for _, drain := range current.ListTargetDrains(current.Graph().FailureID(failure)) {
			if !drain.IsPending && drain.EndAt.Equal(r.EndAt) {
				return drain.StartAt
			}
		}
	}
	return normalizeTime(r.StartAt)
}

// findDrain returns the one of a target's drains that starts in the same second as startAt. If startAt is nil, it returns the earliest.
func findDrain(drains []state.Drain, startAt *time.Time) (state.Drain, bool) {
	for _, drain := range drains {
		if startAt == nil || drain.StartAt.Unix() == startAt.Unix() {
			return drain, true
		}
	}
	return state.Drain{}, false
}

// undrainMessage is the message of the event for a request that has ended the last drain in force.
const undrainMessage = "returned to service"

// Undrain ends or cancels one drain of a relay, a link or a risk group.
type Undrain struct {
	Target string
	// StartAt selects the drain. If it is nil, that is the drain in force, or else the only maintenance window.
	StartAt *time.Time
}

func (r Undrain) decide(in Input) (Decision, error) {
	failure, err := findDrainTarget(in.State, r.Target)
	if err != nil {
		return Decision{}, err
	}
	target := in.State.Graph().FailureID(failure)
	drains := in.State.ListTargetDrains(target)
	drain, found := findDrain(drains, r.StartAt)
	message := undrainMessage
	switch {
	case !found && r.StartAt != nil:
		return Decision{}, api.NewProblem(api.ProblemNotFound, "%s has no drain that starts at %s%s", target, formatTime(*r.StartAt), describeStarts(drains))
	case !found:
		return Decision{}, nil
	case drain.IsPending && len(drains) > 1 && r.StartAt == nil:
		return Decision{}, newInvalidProblem("start_at (--start) must select one of the %d maintenance windows of %s%s", len(drains), target, describeStarts(drains))
	case drain.IsPending && r.StartAt == nil && followsUndrain(in.State, target):
		return Decision{}, nil
	case drain.IsPending:
		message = "cancelled a drain" + describeTimes(drain.StartAt, drain.EndAt)
	}
	command := &state.Command{}
	in.addUndrain(command, drain, message)
	return Decision{Command: command}, nil
}

// followsUndrain reports whether the last change of target's drains was a request that ended one in force.
// An Undrain without a start is then a repetition of that request.
func followsUndrain(current *state.State, target string) bool {
	drainKinds := []api.EventKind{api.EventDrained, api.EventDrainBooked, api.EventDrainRemoved, api.EventUndrained}
	for _, event := range slices.Backward(current.ListEvents(0, state.MaxEventCount)) {
		if event.Subject == target && slices.Contains(drainKinds, event.Kind) {
			return event.Message == undrainMessage
		}
	}
	return false
}

// addUndrain removes drain. Its event has message, unless another drain of the target remains in force.
func (in Input) addUndrain(command *state.Command, drain state.Drain, message string) {
	kind := api.EventUndrained
	if slices.ContainsFunc(in.State.ListTargetDrains(drain.Target), func(other state.Drain) bool { return other != drain && !other.IsPending }) {
		kind, message = api.EventDrainRemoved, "removed a drain"+describeTimes(drain.StartAt, drain.EndAt)+"; another remains in force"
	}
	command.Events = append(command.Events, in.newEvent(kind, drain.Target, "%s", message))
	if command.Undrain = drain.Target; in.State.HasClusterVersion(nodeapi.ClusterVersion2) {
		command.UndrainStartAt = drain.StartAt
	}
}

// describeStarts returns text to append to a problem, or "" if none of drains has a start.
func describeStarts(drains []state.Drain) string {
	var starts []string
	for _, drain := range drains {
		if !drain.StartAt.IsZero() {
			starts = append(starts, formatTime(drain.StartAt))
		}
	}
	if len(starts) == 0 {
		return ""
	}
	return "; its windows start at " + formatIDs(starts)
}

func findDrainTarget(current *state.State, id string) (topology.FailureIndex, error) {
	failure, err := findFailure(current, id)
	if err == nil && current.Graph().IsOnlyGateway(failure) {
		return topology.NoFailure, newInvalidProblem("%s is a site's only gateway, must be a relay, a gateway of a pair, a link or a risk group", id)
	}
	return failure, err
}

func findFailure(current *state.State, id string) (topology.FailureIndex, error) {
	if current.HasTopology() {
		if failure, found := current.Graph().FindFailure(id); found {
			return failure, nil
		}
		if gateways := current.Graph().FindGateways(id); gateways != nil {
			return topology.NoFailure, newInvalidProblem("%s is a site, must be one of its gateways: %s", id, formatIDs(listNodeIDs(current.Graph(), gateways)))
		}
	}
	return topology.NoFailure, api.NewProblem(api.ProblemNotFound, "the topology has no node, link or risk group %.140q", id)
}

// DescribeDrain returns the progress of the drain of target that starts at startAt, or of the earliest if that is nil.
// It does not plan. Without health, it assumes that a gateway has handed over its leases.
// A stream that only an unstable link blocks is also moving, because the drain continues once the link is stable.
func DescribeDrain(current *state.State, health *Health, target string, startAt *time.Time) (api.Drain, error) {
	document, err := assessDrain(current, health, target, startAt, func(stream *state.Stream) bool { return stream.ReplanRefusal != "" })
	if err != nil || !document.Drained || len(document.BlockedStreams) == 0 {
		return document, err
	}
	stable, err := assessDrain(current, health.assumeStableLinks(), target, startAt, func(stream *state.Stream) bool {
		return stream.ReplanRefusal != "" && !awaitsStableLink(stream)
	})
	document.MovingStreams = append(document.MovingStreams, subtractIDs(document.BlockedStreams, slices.Concat(stable.BlockedStreams, document.MovingStreams))...)
	return document, err
}

// assessDrain puts each stream in at most one list of the drain. isRefused reports whether a stream's move has been refused.
func assessDrain(current *state.State, health *Health, target string, startAt *time.Time, isRefused func(*state.Stream) bool) (api.Drain, error) {
	failure, err := findDrainTarget(current, target)
	if err != nil {
		return api.Drain{}, err
	}
	graph := current.Graph()
	target = graph.FailureID(failure)
	drains := current.ListTargetDrains(target)
	drain, isDrained := findDrain(drains, startAt)
	drain.Target = target
	document := api.Drain{Target: target, MovingStreams: []string{}, ExposedStreams: []string{}, BlockedStreams: []string{}}
	document.Drained, document.StartAt, document.EndAt = isDrained && !drain.IsPending, drain.StartAt, drain.EndAt
	document.AllowExposed, document.Drains = drain.AllowExposed, state.DescribeDrains(drains)
	if graph.IsGatewayFailure(failure) {
		describeGatewayDrain(current, health, drain, &document)
		return document, nil
	}
	evacuated := coverage.NewOutage(graph, state.ListEvacuatedIDs(graph, failure)...)
	exposesLease := newLeaseExposureCheck(current, target)
	usesTarget := func(generation state.Generation) bool { return evacuated.Intersects(generation.Plan) }
	for _, stream := range current.ListStreams() {
		if !drain.AppliesTo(stream) {
			continue
		}
		mustMove := usesTarget(stream.Newest()) || (drain.AllowExposed && usesTarget(stream.Base()))
		isHandingOver, needsGateway := assessGateways(current, health, drain, stream)
		switch {
		case needsGateway, containsEndpoint(current, failure, stream), containsSourcePairLink(graph, failure, stream), mustMove && isRefused(stream) && isDrained:
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case isHandingOver:
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		case !slices.ContainsFunc(stream.Generations, usesTarget):
			if exposesLease(stream) || (drain.AllowExposed && isExposedByMove(current, stream)) {
				document.ExposedStreams = append(document.ExposedStreams, stream.ID)
			}
		case mustMove || stream.Newest().Number > stream.ConfirmedGeneration:
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		case len(listDependentGateways(current, current.ListDrains(), health, stream, stream.Generations, target)) > 0, needsOneDrainedPath(current, drain, stream):
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case addsExposure(graph, stream.Base().Plan, stream.Newest().Plan), exposesLease(stream):
			document.ExposedStreams = append(document.ExposedStreams, stream.ID)
		}
	}
	usesAnyElement := func(generation state.Generation) bool { return coverage.UsesFailure(graph, generation.Plan, failure) }
	for _, stream := range current.ListDeletedStreams() {
		if slices.ContainsFunc(stream.Generations, usesAnyElement) && !slices.Contains(document.MovingStreams, stream.ID) {
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0 &&
		(drain.AllowExposed || len(document.ExposedStreams) == 0)
	document.Warnings = listDecoderWarnings(current, health, failure, document)
	return document, nil
}

// isExposedByMove reports whether stream has an exposure that its own request has not accepted, also by a move to something that is down.
func isExposedByMove(current *state.State, stream *state.Stream) bool {
	base := stream.Base()
	if base.Kind != state.Moved || stream.WaivesProtection() {
		return base.IsExposed && !stream.Spec.AllowExposed
	}
	return base.IsExposed || (current.Outage().Intersects(base.Plan) && len(current.ListPlanExposures(stream)) > 0)
}

// PreviewDrain runs a drain on a copy of the state and returns the outcome. SafeToPowerOff tells whether the drain would end that way.
func PreviewDrain(in Input, request Drain) (api.Drain, error) {
	drain, err := request.buildDrain(in)
	if err != nil {
		return api.Drain{}, err
	}
	before, _ := DescribeDrain(in.State, in.Health, drain.Target, &drain.StartAt) // buildDrain has validated the target.
	if failure, _ := in.State.Graph().FindFailure(drain.Target); in.State.Graph().IsGatewayFailure(failure) {
		describeGatewayDrain(in.State, in.Health, drain, &before)
		before.StartAt, before.EndAt, before.SafeToPowerOff = drain.StartAt, drain.EndAt, len(before.BlockedStreams) == 0
		return before, nil
	}
	driver := newDriverOnCopy(in)
	var affected []string
	evacuateAfter := func(request Request) error {
		err := driver.Submit(request)
		initial, _ := DescribeDrain(driver.State(), nil, drain.Target, &drain.StartAt)
		affected = slices.Concat(affected, initial.MovingStreams, initial.BlockedStreams, initial.ExposedStreams)
		return cmp.Or(err, driver.evacuateStreams())
	}
	err = evacuateAfter(request)
	booked := driver.State().ListTargetDrains(drain.Target)
	if err == nil && drain.IsPending {
		driver.in.Now = drain.StartAt // The preview includes the streams that move only then, and the other windows that are then in force.
		err = evacuateAfter(recordDrainTransitions{})
	}
	preview, _ := DescribeDrain(driver.State(), nil, drain.Target, &drain.StartAt)
	// The reports tell what blocks the drain, but not that the leases will have moved.
	reported, _ := DescribeDrain(driver.State(), in.Health, drain.Target, &drain.StartAt)
	preview.BlockedStreams, preview.SafeToPowerOff = reported.BlockedStreams, preview.SafeToPowerOff && len(reported.BlockedStreams) == 0
	preview.Warnings = reported.Warnings
	slices.Sort(affected)
	preview.Drained, preview.Drains = before.Drained, state.DescribeDrains(booked)
	preview.MovingStreams = selectReplannedIDs(subtractIDs(affected, preview.BlockedStreams), in.State, driver.State())
	return preview, err
}
