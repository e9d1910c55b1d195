package capacity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// flow is a stream, admitted or not, between two changes of its rate or receivers.
type flow struct {
	sourceID    string
	receiverIDs []string
	rateMbps    float64
	// weight is the stream's share of the refused demand if its create is refused.
	weight float64
	// blockingLink is the link that lacked capacity for the request, or "".
	blockingLink string
	// startAt and endAt are those of the stream, and beganAt is when the flow starts.
	startAt, endAt, beganAt time.Time
}

// flowChange starts or ends a flow.
type flowChange struct {
	flow uint
	at   time.Time
	// rateMbps is negative at the end.
	rateMbps float64
}

// demandLog records what a workload asks for, in order.
type demandLog struct {
	graph     *topology.Graph
	flows     []flow
	changes   []flowChange
	liveFlows map[string]uint // by stream id
	// now is the time of the current request.
	now time.Time
}

func newDemandLog(graph *topology.Graph) *demandLog {
	return &demandLog{graph: graph, liveFlows: map[string]uint{}}
}

func (d *demandLog) createFlow(id string, spec api.StreamSpec, weight float64, blockingLink string) {
	d.replaceFlow(id, flow{
		sourceID: spec.Source, receiverIDs: spec.Receivers, rateMbps: spec.RateMbps, weight: weight, blockingLink: blockingLink,
		startAt: spec.StartAt, endAt: spec.EndAt,
	})
}

func (d *demandLog) updateFlow(id string, patch api.StreamPatch, blockingLink string) {
	index, isLive := d.liveFlows[id]
	if !isLive || d.flows[index].hasEnded(d.now) {
		return
	}
	next := d.flows[index]
	next.blockingLink = blockingLink
	next.receiverIDs = slices.DeleteFunc(slices.Concat(next.receiverIDs, patch.AddReceivers), func(receiverID string) bool {
		return slices.Contains(patch.RemoveReceivers, receiverID)
	})
	if patch.RateMbps != nil {
		next.rateMbps = *patch.RateMbps
	}
	if next.startAt, next.endAt = cmp.Or(patch.StartAt, next.startAt), cmp.Or(patch.EndAt, next.endAt); patch.OpenEnded {
		next.endAt = time.Time{}
	}
	d.replaceFlow(id, next)
}

func (d *demandLog) replaceFlow(id string, next flow) {
	d.endFlow(id)
	index := uint(len(d.flows))
	next.beganAt = slices.MaxFunc([]time.Time{next.startAt, d.now}, time.Time.Compare)
	d.flows = append(d.flows, next)
	d.changes = append(d.changes, flowChange{flow: index, at: next.beganAt, rateMbps: next.rateMbps})
	d.liveFlows[id] = index
}

func (d *demandLog) endFlow(id string) {
	if index, isLive := d.liveFlows[id]; isLive {
		at := d.now
		if d.flows[index].hasEnded(at) {
			at = d.flows[index].endAt.Add(-time.Nanosecond) // It precedes a start at the same time.
		}
		at = slices.MaxFunc([]time.Time{at, d.flows[index].beganAt}, time.Time.Compare)
		d.changes = append(d.changes, flowChange{flow: index, at: at, rateMbps: -d.flows[index].rateMbps})
		delete(d.liveFlows, id)
	}
}

func (f flow) hasEnded(now time.Time) bool { return !f.endAt.IsZero() && !now.Before(f.endAt) }

// sortChanges follows the last request. It adds the remaining ends of bookings, and puts the changes in order of time.
func (d *demandLog) sortChanges() {
	for _, id := range slices.Sorted(maps.Keys(d.liveFlows)) {
		if d.now = d.flows[d.liveFlows[id]].endAt; !d.now.IsZero() {
			d.endFlow(id)
		}
	}
	slices.SortStableFunc(d.changes, func(a, b flowChange) int { return a.at.Compare(b.at) })
}

// findPeak returns the highest total rate of the selected flows, and the number of changes that lead to it.
func (d *demandLog) findPeak(isSelected func(flow uint) bool) (peakMbps float64, changeCount int) {
	totalMbps := 0.0
	for offset, change := range d.changes {
		if isSelected(change.flow) {
			if totalMbps += change.rateMbps; totalMbps > peakMbps {
				peakMbps, changeCount = totalMbps, offset+1
			}
		}
	}
	return peakMbps, changeCount
}

// listLiveFlows returns the selected flows that are live after changeCount changes.
func (d *demandLog) listLiveFlows(isSelected func(flow uint) bool, changeCount int) []flow {
	isLive := make([]bool, len(d.flows))
	for _, change := range d.changes[:changeCount] {
		isLive[change.flow] = change.rateMbps > 0 && isSelected(change.flow)
	}
	var flows []flow
	for index, f := range d.flows {
		if isLive[index] {
			flows = append(flows, f)
		}
	}
	return flows
}
