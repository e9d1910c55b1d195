package history

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// A gateway saves its run several times a second, so a restart that took no longer than this needs no neighbour's record.
	maxRestartTime = 2 * time.Second
	// A neighbour's record of a node's death starts within deathTolerance of the end of a run that was saved whole.
	deathTolerance = second / 2
)

// nodeHistory tells when one node ran.
type nodeHistory struct {
	runs, overflows []*record
	// running is the union of the runs, and recorded is that without the time whose records were lost.
	running, recorded, lost intervalSet
	bootEnds                map[uint64]int64
	// neighborFaults holds the records of the links to this node, by the neighbour that made them.
	neighborFaults map[string][]*record
}

// nodeOutage is a period in which a node did not run.
type nodeOutage struct {
	interval
	// isStall is set if the same process continued afterwards.
	isStall, isOngoing bool
}

// network holds the histories of the nodes, by id.
type network map[string]*nodeHistory

// runRange is the range that newNetwork needs.
var runRange = archive.Range{Prefix: runPrefix}

// listLinkRanges returns the ranges that addLinkRecords needs for the time from start on.
func listLinkRanges(nodeIDs []string, start int64) (ranges []archive.Range) {
	for _, id := range nodeIDs {
		ranges = append(ranges, archive.Range{Prefix: linkPrefix + id + separator, MinEndAt: start - openRecordAge})
	}
	return ranges
}

func newNetwork(runEntries []archive.Entry) network {
	nodes := network{}
	for id, records := range decodeRecords(runEntries) {
		node := nodes.getNode(id)
		var runs, overflows []interval
		for _, stored := range records {
			if period := (interval{stored.StartAt, stored.EndAt}); stored.Kind == nodeapi.RecordOverflow {
				node.overflows, overflows = append(node.overflows, stored), append(overflows, period)
			} else {
				node.runs, runs = append(node.runs, stored), append(runs, period)
				node.bootEnds[stored.Boot] = max(node.bootEnds[stored.Boot], stored.EndAt)
			}
		}
		node.running, node.lost = newIntervalSet(runs...), newIntervalSet(overflows...)
		node.recorded = node.running.subtract(node.lost)
	}
	return nodes
}

// addLinkRecords takes the results of listLinkRanges.
func (n network) addLinkRecords(nodeIDs []string, results [][]archive.Entry) {
	for index, id := range nodeIDs {
		n.getNode(id).neighborFaults = decodeRecords(results[index])
	}
}

// getNode adds an empty history for a node without records.
func (n network) getNode(id string) *nodeHistory {
	if n[id] == nil {
		n[id] = &nodeHistory{bootEnds: map[uint64]int64{}}
	}
	return n[id]
}

// getPeriod returns the time that stored covers. isOngoing tells that it is open in its node's latest process.
func (n network) getPeriod(stored *record) (period interval, isOngoing bool) {
	if !stored.IsOpen {
		return interval{stored.StartAt, stored.EndAt}, false
	}
	node := n.getNode(stored.Node)
	for _, lost := range node.overflows {
		// After a loss the node uploads its open records again. Any other one was closed in the lost period.
		if lost.Boot == stored.Boot && stored.EndAt < lost.EndAt && stored.ReceivedAt < lost.ReceivedAt-lossTolerance {
			return interval{stored.StartAt, max(stored.EndAt, lost.StartAt)}, false
		}
	}
	end := max(stored.EndAt, node.bootEnds[stored.Boot])
	return interval{stored.StartAt, end}, end >= node.getLastSeen()
}

func (h *nodeHistory) getLastSeen() int64 {
	if len(h.running) == 0 {
		return 0
	}
	return h.running[len(h.running)-1].end
}

// listOutages returns the parts of the time between runs in which the node is known to have been down.
// A node that lost its disk may have run for longer than its records say, so the neighbours' records give the start.
func (n network) listOutages(id string, now int64, isDownNow bool) (outages []nodeOutage) {
	node := n.getNode(id)
	for index, run := range node.runs {
		outage := nodeOutage{interval: interval{run.EndAt, now}, isOngoing: index == len(node.runs)-1}
		if !outage.isOngoing {
			outage.end, outage.isStall = node.runs[index+1].StartAt, node.runs[index+1].Boot == run.Boot
		} else if !isDownNow {
			break
		}
		if !outage.isStall {
			diedAt := n.findLinkFailure(node, outage)
			if diedAt == 0 && outage.getDuration() > maxRestartTime {
				// The neighbours' records of a death end early if the node leaves the topology, or if they stop too.
				if end := n.findLinkFailureEnd(node, interval{run.EndAt - deathTolerance, run.EndAt + maxRunAge}); end > 0 {
					outage.end, outage.isOngoing = min(outage.end, end), false
					diedAt = n.findLinkFailure(node, outage)
				}
			}
			switch {
			case diedAt > outage.start:
				outage.start = diedAt
			case outage.isOngoing && diedAt < outage.start-deathTolerance: // It still runs, but is cut off from its neighbours.
				continue
			case diedAt == 0 && outage.getDuration() > maxRestartTime:
				continue
			}
		}
		if outage.end > outage.start && !node.lost.overlaps(outage.interval) {
			outages = append(outages, outage)
		}
	}
	return outages
}

// listRemovedOutages is listOutages for a node that has left the topology. Its last outage ends with its neighbours' records.
func (n network) listRemovedOutages(id string) []nodeOutage {
	outages := n.listOutages(id, n.findLinkFailureEnd(n.getNode(id), interval{0, math.MaxInt64}), true)
	for index := range outages {
		outages[index].isOngoing = false
	}
	return outages
}

// findLinkFailureEnd returns the latest end among the failures of the links to node that began within starts, or zero.
func (n network) findLinkFailureEnd(node *nodeHistory, starts interval) (end int64) {
	for _, faults := range node.neighborFaults {
		for _, fault := range faults {
			if period, _ := n.getPeriod(fault); fault.Kind == nodeapi.RecordLinkDown && period.start >= starts.start && period.start < starts.end {
				end = max(end, period.end)
			}
		}
	}
	return end
}

// findLinkFailure returns when the last of the links to node failed, among those that were still down at the end of outage, or zero.
func (n network) findLinkFailure(node *nodeHistory, outage nodeOutage) (failedAt int64) {
	for _, faults := range node.neighborFaults {
		for _, fault := range faults {
			// A link that has never been up tells only when the neighbour started.
			if period, isOngoing := n.getPeriod(fault); fault.Kind == nodeapi.RecordLinkDown && fault.Detail != "starting" &&
				period.start < outage.end && (isOngoing || period.end >= outage.end-second) {
				failedAt = max(failedAt, period.start)
			}
		}
	}
	return failedAt
}

// wasRunningAt reports whether the node ran without a break around the given time.
func (h *nodeHistory) wasRunningAt(at int64) bool {
	return h.running.contains(interval{at - int64(plan.MaxGap), at + int64(plan.DetectionTime/2)})
}
