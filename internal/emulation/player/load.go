package player

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// maxSampleCount bounds the streams that EstimateLoad plans.
	maxSampleCount = 1000
	// probeCost is the work of a gateway's cipher and probe for one message, in units of forwarding it.
	probeCost = 2
)

// EstimateLoad plans a sample of the created streams as the managers would, and returns the load of their primary trees.
func (s Scenario) EstimateLoad() (cluster.Load, error) {
	load := cluster.NewLoad(s.Topology)
	driver, err := admission.NewDriver(s.Topology, admission.Options{DisableDefragmentation: true, DisableRateSearch: true})
	if err != nil {
		return load, err
	}
	creates := slices.DeleteFunc(slices.Clone(s.Events), func(event workload.Event) bool { return event.Op != workload.OpCreate })
	stride := 1 + (len(creates)-1)/maxSampleCount
	for index := 0; index < len(creates); index += stride {
		event := creates[index]
		if driver.Create(event.ID, event.Spec) != nil {
			continue // A refused stream causes no load.
		}
		messageBytes := cmp.Or(event.Traffic.GetMessageBytes(), probe.MessageSize)
		messageRate := float64(stride) * max(event.Spec.RateMbps*bpsPerMbps/float64(8*messageBytes), 1/history.MaxMessageSpacing.Seconds())
		graph := driver.State().Graph()
		for _, node := range driver.State().FindStream(event.ID).Base().Plan.Nodes {
			if node.PrimaryArc == topology.NoArc {
				continue
			}
			id := graph.NodeID(node.Index)
			load.AddLink(graph.NodeID(graph.Arc(node.PrimaryArc).From), id, messageRate)
			if !graph.IsRelay(node.Index) {
				load.Nodes[id] += probeCost * messageRate
			}
		}
	}
	return load, nil
}
