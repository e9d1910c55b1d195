package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	// reversionTime is how long after a link comes up its detours may remain.
	reversionTime = 2 * time.Second
	// maxHoldDown is how long after a repair flap damping may keep a link down.
	maxHoldDown = 10 * time.Second
	// CPURecoveryTime is how long after a CPU loss delivery may still be interrupted.
	CPURecoveryTime = time.Second
)

// Component is the kind of a failure's target.
type Component string

// Components.
const (
	ComponentManager   Component = "manager"
	ComponentRelay     Component = "relay"
	ComponentGateway   Component = "gateway"
	ComponentLink      Component = "link"
	ComponentRiskGroup Component = "risk-group"
)

// Failure is the time from one fault until the next operation on the same target.
type Failure struct {
	Cause     Fault
	Component Component
	// ID is the id of the node, link or risk group, as the API shows it.
	ID string
	workload.Scope
	Interval
	// RecoveredAt is when the last detour may have ended, or Never.
	RecoveredAt time.Duration
}

// Extent returns the interval from the fault until RecoveredAt.
func (f Failure) Extent() Interval { return Interval{Start: f.Start, End: f.RecoveredAt} }

// GetOutageEnd returns when the target could carry streams again: once its links were up, and after a restart once it had caught up (I11).
func (f Failure) GetOutageEnd() time.Duration {
	if f.Cause.Op == workload.OpKill || f.Cause.Op == workload.OpRestart {
		return f.RecoveredAt
	}
	return f.RecoveredAt - reversionTime
}

// AffectsLink reports whether the failure includes the link that node names by linkKey, or one of its ends.
func (f Failure) AffectsLink(node, linkKey string) bool {
	return slices.ContainsFunc(f.Arcs, func(arc workload.Arc) bool { return arc.From == node && arc.Key() == linkKey })
}

// Timeline tells what was out of service when.
type Timeline struct {
	// Failures holds those of relays, gateways, links and risk groups, in order of their start.
	Failures []Failure
	// ManagerFailures holds the times in which a manager did not run. A slow manager still runs.
	ManagerFailures []Failure
	// QuorumLosses holds the times in which at most half of the managers ran.
	QuorumLosses []Interval
	// CPULosses holds the times in which all hosts lacked some of their cores.
	CPULosses []Interval
	// StallFaults holds the stall faults of relays and gateways. They are not among Failures, so they suspend no promise.
	StallFaults []Failure
}

// BuildTimeline derives the failures from the faults.
func (h *History) BuildTimeline() Timeline {
	timeline := Timeline{StallFaults: h.listStallFaults()}
	for _, failure := range h.listFailures() {
		if failure.Component != ComponentManager {
			failure.RecoveredAt = h.findRecovery(failure)
			timeline.Failures = append(timeline.Failures, failure)
		} else if !failure.Cause.IsDegradation() {
			timeline.ManagerFailures = append(timeline.ManagerFailures, failure)
		}
	}
	for _, fault := range h.Faults {
		if fault.Op == workload.OpCPULoss {
			timeline.CPULosses = append(timeline.CPULosses, Interval{Start: fault.At, End: fault.At + time.Duration(fault.DurationMs*float64(time.Millisecond))})
		}
	}
	timeline.QuorumLosses = listQuorumLosses(timeline.ManagerFailures, len(h.Topology.Managers))
	return timeline
}

// HasCPULoss reports whether a CPU loss, or the recovery from it, overlaps interval.
func (t Timeline) HasCPULoss(interval Interval) bool {
	return slices.ContainsFunc(t.CPULosses, interval.Extend(CPURecoveryTime, 0).Overlaps)
}

// HasFailure reports whether the extent of a failure, a stall fault or a CPU loss overlaps interval.
func (t Timeline) HasFailure(interval Interval) bool {
	isOverlapping := func(failure Failure) bool { return failure.Extent().Overlaps(interval) }
	return t.HasCPULoss(interval) || slices.ContainsFunc(t.Failures, isOverlapping) || slices.ContainsFunc(t.StallFaults, isOverlapping)
}

// HasQuorum reports whether most managers ran throughout interval.
func (t Timeline) HasQuorum(interval Interval) bool {
	return !slices.ContainsFunc(t.QuorumLosses, interval.Overlaps)
}

func (h *History) listFailures() []Failure {
	var failures []Failure
	openIndices := map[string]int{}
	for _, fault := range h.Faults {
		if fault.Op == workload.OpCPULoss {
			continue
		}
		failure := Failure{Cause: fault, Interval: Interval{Start: fault.At, End: Never}}
		failure.Scope = workload.FindScope(h.Topology, fault.Target)
		failure.Component, failure.ID = h.classifyTarget(fault.Target, failure.Scope)
		openIndex, wasFailed := openIndices[failure.ID]
		if wasFailed {
			failures[openIndex].End = fault.At
			delete(openIndices, failure.ID)
		}
		if fault.StartsFailure() {
			openIndices[failure.ID] = len(failures)
			failures = append(failures, failure)
		} else if fault.Op == workload.OpRestart && !wasFailed {
			failure.End = fault.At
			failures = append(failures, failure)
		}
	}
	return failures
}

func (h *History) classifyTarget(target string, scope workload.Scope) (component Component, id string) {
	switch {
	case scope.IsLink:
		return ComponentLink, scope.Arcs[0].LinkID
	case slices.ContainsFunc(h.Topology.Managers, func(manager api.TopologyManager) bool { return manager.ID == target }):
		return ComponentManager, target
	case slices.ContainsFunc(h.Topology.Relays, func(relay api.TopologyNode) bool { return relay.ID == target }):
		return ComponentRelay, target
	case slices.Contains(scope.NodeIDs, target):
		return ComponentGateway, target
	}
	return ComponentRiskGroup, target
}

func listQuorumLosses(failures []Failure, managerCount int) []Interval {
	type change struct {
		at         time.Duration
		difference int
	}
	var changes []change
	for _, failure := range failures {
		changes = append(changes, change{failure.Start, -1}, change{failure.End, +1})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var losses []Interval
	runningCount, quorum := managerCount, managerCount/2+1
	for _, change := range changes {
		hadQuorum := runningCount >= quorum
		if runningCount += change.difference; hadQuorum && runningCount < quorum {
			losses = append(losses, Interval{Start: change.at})
		} else if !hadQuorum {
			losses[len(losses)-1].End = change.at
		}
	}
	return losses
}

func (h *History) findRecovery(failure Failure) time.Duration {
	linksUpAt, holdDown := failure.End, Interval{Start: failure.End, End: failure.End + maxHoldDown}
	firstUpTimes := map[[2]string]time.Duration{}
	for _, event := range h.LinkEvents {
		if ends := [2]string{event.Node, event.Peer}; event.State == LinkUp && holdDown.Contains(event.At) && failure.AffectsLink(event.Node, event.Peer) {
			firstUpTimes[ends] = min(cmp.Or(firstUpTimes[ends], Never), event.At)
		}
	}
	for _, at := range firstUpTimes {
		linksUpAt = max(linksUpAt, at)
	}
	return min(linksUpAt+reversionTime, Never)
}
