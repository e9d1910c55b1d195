package capacity

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Upgrade is a link that blocked requests or came close to its capacity.
type Upgrade struct {
	Link string `json:"link"`
	// CapacityMbps is that of the fuller direction, and includes the backbone scale.
	CapacityMbps float64 `json:"capacity_mbps"`
	// PeakUtilization is the highest reserved share of either direction.
	PeakUtilization float64 `json:"peak_utilization"`
	// Failure is the failure that needed the most spare capacity at that peak.
	Failure      string `json:"failure,omitempty"`
	BlockedCount int    `json:"blocked_count"`
	// AdditionalMbps is the capacity that the blocked requests would have needed at their peak.
	AdditionalMbps float64 `json:"additional_mbps"`
}

const (
	maxUpgradeCount = 10
	// minUpgradeUtilization lists a link that has blocked nothing yet.
	minUpgradeUtilization = 0.75
)

// peakLoads tracks the highest reservations during a replay.
type peakLoads struct {
	graph               *topology.Graph
	links               []Upgrade // by link index
	backboneUtilization float64
}

func newPeakLoads(graph *topology.Graph) *peakLoads {
	p := &peakLoads{graph: graph}
	for link := range topology.LinkIndex(graph.LinkCount()) {
		capacityBps := graph.Arc(link.Arcs()[0]).CapacityBps
		p.links = append(p.links, Upgrade{Link: graph.LinkID(link), CapacityMbps: topology.ConvertBpsToMbps(capacityBps)})
	}
	return p
}

func (p *peakLoads) recordLedger(l *ledger.Ledger) {
	var backboneLoadBps, backboneCapacityBps int64
	for arc := range topology.ArcIndex(p.graph.ArcCount()) {
		loadBps, capacityBps := l.LoadBps(arc), l.ReservableBps(arc)
		if p.graph.IsBackbone(arc) {
			backboneLoadBps += loadBps
			backboneCapacityBps += capacityBps
		}
		if link, utilization := &p.links[arc.Link()], float64(loadBps)/float64(max(capacityBps, 1)); utilization > link.PeakUtilization {
			link.PeakUtilization, link.Failure = utilization, p.graph.FailureID(l.FindWorstFailure(arc))
			link.CapacityMbps = topology.ConvertBpsToMbps(p.graph.Arc(arc).CapacityBps)
		}
	}
	p.backboneUtilization = max(p.backboneUtilization, float64(backboneLoadBps)/float64(max(backboneCapacityBps, 1)))
}

// listUpgrades returns the links that blocked the most, and then the fullest.
func (p *peakLoads) listUpgrades(demand *demandLog) []Upgrade {
	blockedCounts := map[string]int{}
	for _, f := range demand.flows {
		blockedCounts[f.blockingLink]++
	}
	upgrades := []Upgrade{}
	for _, link := range p.links {
		link.BlockedCount = blockedCounts[link.Link]
		if link.BlockedCount > 0 || link.PeakUtilization >= minUpgradeUtilization {
			blockedMbps, _ := demand.findPeak(func(index uint) bool { return demand.flows[index].blockingLink == link.Link })
			link.AdditionalMbps = blockedMbps * plan.OverheadFactor
			upgrades = append(upgrades, link)
		}
	}
	slices.SortStableFunc(upgrades, func(a, b Upgrade) int {
		return cmp.Or(cmp.Compare(b.AdditionalMbps, a.AdditionalMbps), cmp.Compare(b.PeakUtilization, a.PeakUtilization))
	})
	return upgrades[:min(len(upgrades), maxUpgradeCount)]
}
