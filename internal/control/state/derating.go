package state

import (
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Derating lowers the capacity of one direction of a link.
type Derating struct {
	Link string `json:"link"`
	From string `json:"from"`
	To   string `json:"to"`
	// CapacityBps limits new reservations.
	CapacityBps int64 `json:"capacity_bps"`
	// PacedBps is the capacity in the table of From. Apply sets it to CapacityBps, or to
	// what the reservations need at that time, so the streams that remain keep their guarantees.
	PacedBps int64 `json:"paced_bps,omitempty"`
}

// FindArc returns the direction that the derating applies to.
func (d Derating) FindArc(graph *topology.Graph) (topology.ArcIndex, bool) {
	from, _ := graph.FindNode(d.From)
	to, _ := graph.FindNode(d.To)
	return graph.FindLinkArc(d.Link, from, to)
}

// DeratingChange replaces the deratings of one link. The zero value only updates each Derating.PacedBps.
type DeratingChange struct {
	Link      string     `json:"link,omitempty"`
	Deratings []Derating `json:"deratings,omitempty"`
}

// LinkAlarms records the links whose alarm has had its first event, and not yet its last.
type LinkAlarms struct {
	Overbooked      []string `json:"overbooked,omitempty"`
	DelayMismatches []string `json:"delay_mismatches,omitempty"`
}

// GetLinkAlarms returns the recorded alarms.
func (s *State) GetLinkAlarms() LinkAlarms { return s.metadata.LinkAlarms }

// ListDeratings returns the deratings in the order in which they began.
func (s *State) ListDeratings() []Derating { return s.metadata.Deratings }

// FindDerating returns the derating of arc.
func (s *State) FindDerating(arc topology.ArcIndex) (Derating, bool) {
	for _, derating := range s.metadata.Deratings {
		if derating.Link == s.graph.LinkID(arc.Link()) && derating.From == s.graph.NodeID(s.graph.Arc(arc).From) {
			return derating, true
		}
	}
	return Derating{}, false
}

// HasOutdatedPacing reports whether a DeratingChange would change a Derating.PacedBps.
func (s *State) HasOutdatedPacing() bool {
	return slices.ContainsFunc(s.metadata.Deratings, func(derating Derating) bool { return derating.PacedBps != s.computePacedBps(derating) })
}

func (s *State) computePacedBps(derating Derating) int64 {
	arc, _ := derating.FindArc(s.graph)
	return max(derating.CapacityBps, s.ledger.ComputeRequiredCapacityBps(arc))
}

func (s *State) buildTableLink(arc topology.ArcIndex) nodeapi.Link {
	link := s.graph.BuildTableLink(arc)
	link.AllowsGrafts = s.allowsGrafts(arc)
	if derating, found := s.FindDerating(arc); found {
		link.CapacityBps = derating.PacedBps
	}
	return link
}

func (s *State) applyDerating(command *Command) error {
	if s.applyLinkTest(command); command.LinkAlarms != nil {
		s.metadata.LinkAlarms = *command.LinkAlarms
	}
	change := command.Derating
	if change == nil {
		return nil
	}
	for _, derating := range change.Deratings {
		if _, found := derating.FindArc(s.graph); !found || derating.Link != change.Link || derating.CapacityBps <= 0 {
			return fmt.Errorf("derating %+v must name a direction of link %q and have a positive capacity", derating, change.Link)
		}
	}
	others := slices.DeleteFunc(slices.Clone(s.metadata.Deratings), func(derating Derating) bool { return derating.Link == change.Link })
	s.metadata.Deratings = slices.Concat(others, change.Deratings)
	if s.updateDeratings(); change.Link != "" {
		s.metadata.ReleaseCount++
		s.clearReplanRefusals()
	}
	return nil
}

// updateDeratings sets each PacedBps, and ends the deratings whose link the topology lacks, or gives no higher capacity.
func (s *State) updateDeratings() {
	var deratings []Derating
	for _, derating := range s.metadata.Deratings {
		if arc, found := derating.FindArc(s.graph); found && derating.CapacityBps < s.graph.Arc(arc).CapacityBps {
			derating.Link, derating.PacedBps = s.graph.LinkID(arc.Link()), s.computePacedBps(derating)
			deratings = append(deratings, derating)
		}
	}
	s.metadata.Deratings = deratings
	s.derateLedger()
}

// derateLedger gives the ledger the capacities of the deratings.
func (s *State) derateLedger() {
	capacitiesBps := map[topology.ArcIndex]int64{}
	for _, derating := range s.metadata.Deratings {
		if arc, found := derating.FindArc(s.graph); found {
			capacitiesBps[arc] = derating.CapacityBps
		}
	}
	s.ledger = s.ledger.Derate(capacitiesBps)
}
