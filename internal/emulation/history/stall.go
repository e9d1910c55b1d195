package history

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// listStallFaults returns the time from each stall fault until the next operation on its target.
func (h *History) listStallFaults() []Failure {
	var stalls []Failure
	for index, fault := range h.Faults {
		if fault.Op != workload.OpStall {
			continue
		}
		stall := Failure{Cause: fault, ID: fault.Target, Scope: workload.FindScope(h.Topology, fault.Target)}
		stall.Interval = Interval{Start: fault.At, End: Never}
		later := h.Faults[index+1:]
		endIndex := slices.IndexFunc(later, func(other Fault) bool {
			return other.Target == fault.Target || other.Target == workload.TargetNodes
		})
		if endIndex >= 0 {
			stall.End = later[endIndex].At
		}
		stall.RecoveredAt = min(stall.End+CPURecoveryTime, Never)
		if len(stall.NodeIDs) > 0 {
			stalls = append(stalls, stall)
		}
	}
	return stalls
}

// FindMaxStop returns the highest stop_ms of the stall faults on any of nodeIDs whose extent overlaps interval, or zero.
func (t Timeline) FindMaxStop(interval Interval, nodeIDs ...string) (maxStop time.Duration) {
	for _, stall := range t.StallFaults {
		hasNode := slices.ContainsFunc(nodeIDs, func(id string) bool { return slices.Contains(stall.NodeIDs, id) })
		if hasNode && stall.Extent().Overlaps(interval) {
			maxStop = max(maxStop, time.Duration(stall.Cause.StopMs*float64(time.Millisecond)))
		}
	}
	return maxStop
}
