package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// TakePhase tells whether the managers have seen a take start and end. The gateways do not wait for that.
type TakePhase string

// Take phases.
const (
	TakeBooked  TakePhase = "booked"
	TakeStarted TakePhase = "started"
	// TakeEnded has left the tables, and holds its capacity until the taker has played out.
	TakeEnded TakePhase = "ended"
)

// Take lends the outputs that a stream, their owner, has at one site to another stream, the taker.
type Take struct {
	Site        string    `json:"site"`
	TakerID     string    `json:"taker_id"`
	TakerNumber uint32    `json:"taker_number"`
	Phase       TakePhase `json:"phase"`
	StartAt     time.Time `json:"start_at"`
	EndAt       time.Time `json:"end_at,omitzero"`
	// The owner holds at least ReservedBps on each of Links toward the site. Links is empty if the taker has its own reservation there.
	ReservedBps int64    `json:"reserved_bps"`
	Links       []string `json:"links,omitempty"`
}

// GetInterval returns the time from the start to the end.
func (t Take) GetInterval() ledger.Interval { return ledger.NewInterval(t.StartAt, t.EndAt) }

// AreTakesEqual compares two lists.
func AreTakesEqual(a, b []Take) bool {
	return slices.EqualFunc(a, b, func(a, b Take) bool {
		return a.Site == b.Site && a.TakerNumber == b.TakerNumber && a.Phase == b.Phase && a.GetInterval() == b.GetInterval() &&
			a.ReservedBps == b.ReservedBps && slices.Equal(a.Links, b.Links)
	})
}

// ListSiteTakes returns the takes of the stream's outputs at one site, in order of time.
func (d *Definition) ListSiteTakes(siteID string) []Take {
	start, _ := slices.BinarySearchFunc(d.Takes, siteID, func(take Take, id string) int { return cmp.Compare(take.Site, id) })
	end := start
	for end < len(d.Takes) && d.Takes[end].Site == siteID {
		end++
	}
	return d.Takes[start:end:end]
}

// ListOnDemandSites returns the sorted sites that receive the stream only during a take.
func (d *Definition) ListOnDemandSites() []string {
	if len(d.TakenSites) == 0 {
		return nil
	}
	sites := maps.Clone(d.TakenSites)
	for _, id := range d.Spec.Receivers {
		delete(sites, id)
	}
	return slices.Sorted(maps.Keys(sites))
}

// ListAllReceivers returns Spec.Receivers and then the result of ListOnDemandSites.
func (d *Definition) ListAllReceivers() []string {
	return append(slices.Clip(d.Spec.Receivers), d.ListOnDemandSites()...)
}

// FindTaker returns the taker of take, also if that is deleted and still drains, or nil.
func (s *State) FindTaker(take Take) *Stream {
	if offset, found := s.searchStream(take.TakerID, take.TakerNumber); found {
		return s.streams[offset]
	}
	return nil
}

// ListInboundArcs returns the arcs of the links with linkIDs that lead into a gateway of the site.
func ListInboundArcs(graph *topology.Graph, siteID string, linkIDs []string) (arcs []topology.ArcIndex) {
	for _, id := range linkIDs {
		link, _ := graph.FindLink(id)
		for _, gateway := range graph.FindGateways(siteID) {
			for _, neighbor := range graph.Neighbors(gateway) {
				if neighbor.Arc.Link() == link {
					arcs = append(arcs, neighbor.Arc.Reverse())
				}
			}
		}
	}
	return arcs
}

func computeFloor(graph *topology.Graph, takes []Take) *plan.Floor {
	ratesBps := map[topology.ArcIndex]int64{}
	for _, take := range takes {
		for _, arc := range ListInboundArcs(graph, take.Site, take.Links) {
			ratesBps[arc] = max(ratesBps[arc], take.ReservedBps)
		}
	}
	if len(ratesBps) == 0 {
		return nil
	}
	floor := new(plan.Floor)
	for _, arc := range slices.Sorted(maps.Keys(ratesBps)) {
		floor.Reservations = append(floor.Reservations, plan.ArcReservation{Arc: arc, PrimaryBps: ratesBps[arc]})
	}
	return floor
}

// updateFloor follows a change of the takes, the generations or the graph. No state may share s.Generations yet.
func (s *Stream) updateFloor(graph *topology.Graph) {
	var floor *plan.Floor
	if len(s.Takes) > 0 {
		floor = computeFloor(graph, s.Takes)
	}
	for offset := range s.Generations {
		s.Generations[offset].floor = floor
	}
}

// ListTakeShortfalls returns the arcs that lack capacity for the takes of owner in its period. owner is the next version of a stream of s.
func (s *State) ListTakeShortfalls(owner *Stream) []ledger.Shortfall {
	floor := computeFloor(s.graph, owner.Takes)
	if floor == nil {
		return nil
	}
	held := s.FindStream(owner.ID).ComputeHolding(s.graph)
	peak := s.ledger.Replace(held, ledger.Holding{}).ComputePeakOnArcs(owner.NewHolding(floor.Reservations))
	isCovered := held.Period.GetReserved().Covers(owner.Period.GetReserved())
	return slices.DeleteFunc(peak.CheckArcs(floor.Reservations), func(shortfall ledger.Shortfall) bool {
		before, _ := held.Reservations.FindArc(shortfall.Arc)
		after, _ := floor.FindArc(shortfall.Arc)
		return isCovered && after.PrimaryBps <= before.PrimaryBps // The arc is derated, and the stream may stay.
	})
}
