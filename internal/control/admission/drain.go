package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Drain marks a node, a link or a risk group as drained. The Reconciler then moves its streams.
type Drain state.Drain

func (r Drain) decide(in Input) (Decision, error) {
	failure, err := findDrainTarget(in.State, r.Target)
	if err != nil {
		return Decision{}, err
	}
	drain := state.Drain{Target: in.State.Graph().FailureID(failure), AllowExposed: r.AllowExposed, StartAt: normalizeTime(r.StartAt), EndAt: normalizeTime(r.EndAt)}
	if err := in.validateTimes(drain.StartAt, drain.EndAt); err != nil {
		return Decision{}, err
	}
	drain.IsPending = drain.StartAt.Sub(in.Now) > drainLead
	if existing, _ := in.State.FindDrain(drain.Target); existing == drain {
		return Decision{}, nil
	}
	return commitWithEvent(state.Command{Drain: &drain}, in.newDrainEvent(drain)), nil
}

// Undrain returns a relay, a link or a risk group to service.
type Undrain struct {
	Target string
}

func (r Undrain) decide(in Input) (Decision, error) {
	failure, err := findDrainTarget(in.State, r.Target)
	if err != nil {
		return Decision{}, err
	}
	target := in.State.Graph().FailureID(failure)
	if !in.State.IsDrained(target) {
		return Decision{}, nil
	}
	return commitWithEvent(state.Command{Undrain: target}, in.newEvent(api.EventUndrained, target, "returned to service")), nil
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

// DescribeDrain returns the progress of the drain of target. It does not plan. Without
// health, it assumes that a gateway has handed over its leases.
func DescribeDrain(current *state.State, health *Health, target string) (api.Drain, error) {
	failure, err := findDrainTarget(current, target)
	if err != nil {
		return api.Drain{}, err
	}
	graph := current.Graph()
	target = graph.FailureID(failure)
	drain, isDrained := current.FindDrain(target)
	document := api.Drain{Target: target, MovingStreams: []string{}, ExposedStreams: []string{}, BlockedStreams: []string{}}
	document.Drained, document.StartAt, document.EndAt = isDrained && !drain.IsPending, drain.StartAt, drain.EndAt
	if gateway, _ := graph.FailedNode(failure); graph.IsGatewayFailure(failure) {
		describeGatewayDrain(current, health, gateway, &document)
		return document, nil
	}
	poweredOff := current.Outage().Union(coverage.NewOutage(graph, target))
	exposesLease := newLeaseExposureCheck(current, target)
	usesTarget := func(generation state.Generation) bool { return coverage.UsesFailure(graph, generation.Plan, failure) }
	for _, stream := range current.ListStreams() {
		if !drain.AppliesTo(stream) {
			continue
		}
		mustMove := usesTarget(stream.Newest()) || (drain.AllowExposed && usesTarget(stream.Base()))
		switch {
		case !slices.ContainsFunc(stream.Generations, usesTarget):
			if exposesLease(stream) || (drain.AllowExposed && stream.Base().IsExposed && (stream.Base().Kind == state.Moved || !stream.Spec.AllowExposed)) {
				document.ExposedStreams = append(document.ExposedStreams, stream.ID)
			}
		case containsEndpoint(graph, failure, stream), mustMove && stream.ReplanRefusal != "" && isDrained:
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case mustMove || stream.Newest().Number > stream.ConfirmedGeneration:
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		case len(current.ListUnreachedReceivers(stream, poweredOff)) > len(current.ListUnreachedReceivers(stream, current.Outage())):
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case addsExposure(graph, stream.Base().Plan, stream.Newest().Plan), exposesLease(stream):
			document.ExposedStreams = append(document.ExposedStreams, stream.ID)
		}
	}
	for _, stream := range current.ListDeletedStreams() {
		if slices.ContainsFunc(stream.Generations, usesTarget) && !slices.Contains(document.MovingStreams, stream.ID) {
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0 &&
		(drain.AllowExposed || len(document.ExposedStreams) == 0)
	return document, nil
}

// PreviewDrain plans every move of a drain on a copy of the state and returns
// the outcome. SafeToPowerOff tells whether the drain would end that way.
func PreviewDrain(in Input, request Drain) (api.Drain, error) {
	before, err := DescribeDrain(in.State, in.Health, request.Target)
	if err != nil {
		return api.Drain{}, err
	}
	if failure, _ := in.State.Graph().FindFailure(request.Target); in.State.Graph().IsGatewayFailure(failure) {
		before.SafeToPowerOff = len(before.BlockedStreams) == 0
		return before, nil
	}
	driver := newDriverOnCopy(in)
	if err := driver.Submit(request); err != nil {
		return api.Drain{}, err
	}
	if drain, _ := driver.State().FindDrain(before.Target); drain.IsPending {
		driver.in.Now = drain.StartAt // The preview includes the streams that move only then.
		if err := driver.Submit(request); err != nil {
			return api.Drain{}, err
		}
	}
	initial, _ := DescribeDrain(driver.State(), nil, request.Target)
	affected := slices.Concat(initial.MovingStreams, initial.BlockedStreams, initial.ExposedStreams)
	slices.Sort(affected)
	for _, id := range affected {
		if err := driver.Submit(ReplanStream{ID: id}); err != nil {
			return api.Drain{}, err
		}
	}
	preview, err := DescribeDrain(driver.State(), nil, request.Target)
	preview.Drained = before.Drained
	preview.MovingStreams = append([]string{}, subtractIDs(affected, preview.BlockedStreams)...)
	return preview, err
}
