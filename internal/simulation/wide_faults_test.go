package simulation

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// wideFault is one kind of single failure. inject returns when it has undone the failure.
type wideFault struct {
	name   string
	inject func(*wideSchedule)
}

var wideFaults = []wideFault{
	{"relay-fault", func(s *wideSchedule) { injectRelayFault(s.t, s.network, s.random) }},
	{"link-fault", func(s *wideSchedule) { s.network.MarkSwitchover(); injectLinkFault(s.t, s.network, s.random) }},
	{"duty-cycle", (*wideSchedule).injectDutyCycle},
	{"slow-reads", (*wideSchedule).injectSlowReads},
	{"low-capacity", (*wideSchedule).injectLowCapacity},
	{"lossy-link", (*wideSchedule).injectLoss},
	{"restarts", (*wideSchedule).injectRestarts},
	{"stall-then-kill", (*wideSchedule).injectStallThenKill},
	{"quorum-loss", (*wideSchedule).injectQuorumLoss},
	{"stale-table", (*wideSchedule).injectStaleTable},
}

// drawPrimaryArc returns the ends of an arc of some stream's primary tree. It prefers the arcs for which isPreferred holds.
func (s *wideSchedule) drawPrimaryArc(isPreferred func(topology.Arc) bool) (parentID, childID string) {
	graph := s.network.graph
	var arcs []topology.Arc
	for _, stream := range s.network.State().ListStreams() {
		for _, node := range stream.Newest().Plan.Nodes {
			if index := node.PrimaryArc; index != topology.NoArc {
				arcs = append(arcs, graph.Arc(index))
			}
		}
	}
	arc := drawPreferredElement(s.random, arcs, isPreferred)
	return graph.NodeID(arc.From), graph.NodeID(arc.To)
}

// drawPrimaryRelay returns a relay of some stream's primary tree, and one of its children.
func (s *wideSchedule) drawPrimaryRelay() (relayID, childID string) {
	return s.drawPrimaryArc(func(arc topology.Arc) bool { return s.network.graph.IsRelay(arc.From) })
}

func (s *wideSchedule) runSlowdown(relayID string, slowdown Slowdown) {
	duration := s.drawMilliseconds(500, 8000)
	s.logStep("relay %s has %+v for %v", relayID, slowdown, duration)
	s.network.MarkSwitchover()
	s.network.SetSlowdown(relayID, slowdown)
	s.network.Run(duration)
	s.network.SetSlowdown(relayID, Slowdown{})
}

func (s *wideSchedule) injectDutyCycle() {
	relayID, _ := s.drawPrimaryRelay()
	s.runSlowdown(relayID, drawElement(s.random,
		Slowdown{StopTime: 40 * time.Millisecond, RunTime: 40 * time.Millisecond},
		Slowdown{StopTime: 60 * time.Millisecond, RunTime: 10 * time.Millisecond},
		Slowdown{StopTime: s.drawMilliseconds(10, 150), RunTime: s.drawMilliseconds(4, 100)}))
}

func (s *wideSchedule) injectSlowReads() {
	relayID, _ := s.drawPrimaryRelay()
	s.runSlowdown(relayID, Slowdown{ReadRate: s.network.MeasureReadRate(relayID, 200*time.Millisecond) * (0.2 + 0.75*s.random.Float64())})
}

func (s *wideSchedule) runLinkConditions(parentID, childID string, conditions wan.Conditions) {
	duration, isOneWay := s.drawMilliseconds(500, 8000), s.random.IntN(3) == 0
	s.logStep("link %s:%s has %+v for %v, one way: %v", parentID, childID, conditions, duration, isOneWay)
	s.network.MarkSwitchover()
	if s.network.SetConditions(parentID, childID, conditions); !isOneWay {
		s.network.SetConditions(childID, parentID, conditions)
	}
	s.network.Run(duration)
	s.network.SetLinkConditions(parentID, childID, wan.Conditions{})
}

func (s *wideSchedule) injectLowCapacity() {
	parentID, childID := s.drawPrimaryArc(func(topology.Arc) bool { return true })
	s.runLinkConditions(parentID, childID, wan.Conditions{CapacityPercent: float64(10 + s.random.IntN(80))})
}

func (s *wideSchedule) injectLoss() {
	parentID, childID := s.drawPrimaryArc(func(arc topology.Arc) bool { return arc.Delay > 50*time.Millisecond })
	s.runLinkConditions(parentID, childID, wan.Conditions{LossPercent: drawElement(s.random, 5.0, 6, 7)})
}

func (s *wideSchedule) runRelayOutage(relayID string) {
	s.killRelay(relayID)
	s.network.Restart(relayID, true)
}

// killRelay returns after a random time, with the relay still dead.
func (s *wideSchedule) killRelay(relayID string) {
	duration := s.drawMilliseconds(500, 4000)
	s.logStep("relay %s is dead for %v", relayID, duration)
	s.network.MarkSwitchover()
	s.network.Kill(relayID)
	s.network.Run(duration)
}

// injectRestarts restarts a relay until its links are damped, and kills another relay once that failure is over.
func (s *wideSchedule) injectRestarts() {
	relayID, _ := s.drawPrimaryRelay()
	for range 2 + s.random.IntN(6) {
		s.network.Run(s.drawMilliseconds(200, 600))
		s.network.RunUntil(recoveryTimeout, s.network.AreLinksUp)
		s.logStep("relay %s restarts", relayID)
		s.network.MarkSwitchover()
		s.network.Restart(relayID, true)
	}
	s.network.Run(ReversionTime + s.drawMilliseconds(500, 1500))
	s.runRelayOutage(s.drawOtherRelay(relayID))
}

func (s *wideSchedule) drawOtherRelay(nodeID string) string {
	return drawPreferredElement(s.random, s.network.nodes[:s.network.graph.RelayCount()], func(relay *node) bool { return relay.id != nodeID }).id
}

// injectStallThenKill stalls a node for less than the detection time, and kills its parent soon afterwards.
func (s *wideSchedule) injectStallThenKill() {
	parentID, childID := s.drawPrimaryRelay()
	duration := s.drawMilliseconds(76, 94)
	s.logStep("%s stalls for %v", childID, duration)
	s.network.SetPaused(childID, true)
	s.network.Run(duration)
	s.network.SetPaused(childID, false)
	s.network.Run(s.drawMilliseconds(50, 400))
	s.killRelay(parentID)
	s.checkDetoursHaveARate(childID)
	s.network.Restart(parentID, true)
}

// checkDetoursHaveARate fails if a node relies on a detour that only borrows capacity.
// No sender in these schedules exceeds its rate, so the receivers would not notice.
func (s *wideSchedule) checkDetoursHaveARate(nodeID string) {
	for _, neighbor := range s.network.graph.Neighbors(s.network.getNode(nodeID).index) {
		parent := s.network.nodes[neighbor.Node]
		if !parent.isRunning() {
			continue
		}
		parent.visitBranches(func(branch forwarding.BranchStatus) {
			if parent.outgoingArcs[branch.Peer] != neighbor.Arc.Reverse() || branch.Class != scheduler.Opportunistic {
				return
			}
			stream := s.network.streams[branch.Stream].committed
			if stream == nil || len(stream.Generations) > 1 {
				return
			}
			if id := stream.Base().Plan.ToAPI(s.network.graph).Primary[nodeID]; id != "" && !s.network.getNode(id).isRunning() {
				s.t.Errorf("%s has lost its parent %s for stream %s, and its detour through %s has no rate", nodeID, id, stream.ID, parent.id)
			}
		})
	}
}
