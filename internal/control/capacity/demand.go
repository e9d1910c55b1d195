package capacity

import (
	"slices"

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
}

// flowChange starts or ends a flow.
type flowChange struct {
	flow uint
	// rateMbps is negative at the end.
	rateMbps float64
}

// demandLog records what a workload asks for, in order.
type demandLog struct {
	graph     *topology.Graph
	flows     []flow
	changes   []flowChange
	liveFlows map[string]uint // by stream id
}

func newDemandLog(graph *topology.Graph) *demandLog {
	return &demandLog{graph: graph, liveFlows: map[string]uint{}}
}

func (d *demandLog) createFlow(id string, spec api.StreamSpec, weight float64, blockingLink string) {
	d.replaceFlow(id, flow{sourceID: spec.Source, receiverIDs: spec.Receivers, rateMbps: spec.RateMbps, weight: weight, blockingLink: blockingLink})
}

func (d *demandLog) updateFlow(id string, patch api.StreamPatch, blockingLink string) {
	index, isLive := d.liveFlows[id]
	if !isLive {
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
	d.replaceFlow(id, next)
}

func (d *demandLog) replaceFlow(id string, next flow) {
	d.endFlow(id)
	index := uint(len(d.flows))
	d.flows = append(d.flows, next)
	d.changes = append(d.changes, flowChange{flow: index, rateMbps: next.rateMbps})
	d.liveFlows[id] = index
}

func (d *demandLog) endFlow(id string) {
	if index, isLive := d.liveFlows[id]; isLive {
		d.changes = append(d.changes, flowChange{flow: index, rateMbps: -d.flows[index].rateMbps})
		delete(d.liveFlows, id)
	}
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
