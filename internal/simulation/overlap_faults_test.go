package simulation

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// startFault usually aims at a detour that an earlier fault has started, or else at any arc with a branch.
func (s *overlapSchedule) startFault() {
	sample := s.takeSample()
	var busyArcs, detourArcs []topology.ArcIndex
	for branch, status := range sample.branches {
		if !sample.isUsable[branch.arc] {
			continue
		}
		busyArcs = append(busyArcs, branch.arc)
		if status.Class != scheduler.Primary && status.Class != scheduler.Standby {
			detourArcs = append(detourArcs, branch.arc)
		}
	}
	if len(detourArcs) > 0 && s.random.IntN(4) > 0 {
		busyArcs = detourArcs
	}
	if len(busyArcs) == 0 {
		return
	}
	slices.Sort(busyArcs)
	arc := busyArcs[s.random.IntN(len(busyArcs))]
	relay := s.network.graph.Arc(arc).From
	if !s.network.graph.IsRelay(relay) {
		relay = s.network.graph.Arc(arc).To
	}
	if s.random.IntN(3) == 0 {
		s.startLinkFault(arc)
	} else {
		s.startRelayFault(relay)
	}
}

func (s *overlapSchedule) startLinkFault(arc topology.ArcIndex) {
	arcs := arc.Link().Arcs()
	faults := []struct {
		name       string
		arcs       []topology.ArcIndex
		conditions wan.Conditions
	}{
		{"is cut", arcs[:], wan.Conditions{Cut: true}},
		{"is cut one way", []topology.ArcIndex{arcs[s.random.IntN(2)]}, wan.Conditions{Cut: true}},
		{"passes only small datagrams", arcs[:], wan.Conditions{MTU: 300}},
	}
	fault := faults[s.random.IntN(len(faults))]
	s.applyConditions(s.network.describeArc(fault.arcs[0])+" "+fault.name, fault.arcs, fault.conditions)
}

// applyConditions skips a link that already has a fault.
func (s *overlapSchedule) applyConditions(description string, arcs []topology.ArcIndex, conditions wan.Conditions) {
	graph := s.network.graph
	arcs = slices.DeleteFunc(slices.Clone(arcs), func(arc topology.ArcIndex) bool { return s.failedLinks[arc.Link()] })
	setConditions := func(conditions wan.Conditions) {
		for _, arc := range arcs {
			s.network.SetConditions(graph.NodeID(graph.Arc(arc).From), graph.NodeID(graph.Arc(arc).To), conditions)
			s.failedLinks[arc.Link()] = conditions != wan.Conditions{}
		}
	}
	s.log("%s", description)
	setConditions(conditions)
	s.undoFaults = append(s.undoFaults, func() {
		s.log("no longer: %s", description)
		setConditions(wan.Conditions{})
	})
}

func (s *overlapSchedule) startRelayFault(relay topology.NodeIndex) {
	network, id := s.network, s.network.graph.NodeID(relay)
	var name string
	var undo func()
	switch s.random.IntN(6) {
	case 0:
		name, undo = "is paused", func() { network.SetPaused(id, false) }
		network.SetPaused(id, true)
	case 1:
		name, undo = "forwards nothing", func() { network.SetBlackhole(id, false) }
		network.SetBlackhole(id, true)
	case 2:
		s.isolateRelay(relay)
		return
	default:
		name, undo = "is dead", func() { network.Restart(id, true) }
		network.Kill(id)
	}
	s.log("%s %s", id, name)
	s.failedRelays[relay] = true
	s.undoFaults = append(s.undoFaults, func() {
		s.log("no longer: %s %s", id, name)
		undo()
		delete(s.failedRelays, relay)
	})
}

func (s *overlapSchedule) isolateRelay(relay topology.NodeIndex) {
	var arcs []topology.ArcIndex
	for _, neighbor := range s.network.graph.Neighbors(relay) {
		if s.network.graph.IsBackbone(neighbor.Arc) {
			both := neighbor.Arc.Link().Arcs()
			arcs = append(arcs, both[:]...)
		}
	}
	s.network.failNode(s.network.graph.NodeID(relay)) // Its children may use the spare for the relay's failure.
	s.applyConditions(s.network.graph.NodeID(relay)+" has no backbone link", arcs, wan.Conditions{Cut: true})
}
