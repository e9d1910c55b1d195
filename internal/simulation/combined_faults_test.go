package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// startMaintenance may drain a node or a link, or take a link out of service. It returns
// how much longer the schedule must then wait until P3 covers a further failure.
func (s *combinedSchedule) startMaintenance() (leadTime time.Duration) {
	graph := s.network.graph
	switch s.random.IntN(8) {
	case 0:
		s.startProcess(func(p *process) { p.drainLink(topology.LinkIndex(graph.LinkCount() - 1)); p.removeLastLink() })
	case 1:
		s.startProcess(func(p *process) { p.cutLink(p.drainLink(p.drawBackboneLink())) })
	case 2:
		s.startProcess(func(p *process) { p.sleepUntil(time.Second); p.cutLink(p.drawBackboneLink()) })
		return 8 * time.Second
	case 3, 4:
		s.startProcess((*process).drainNode)
		return 0
	default:
		return 0
	}
	s.isDraining = true
	return 2 * time.Second
}

// drawBackboneLink prefers a link between the relays of the pair g0, which its heartbeats may use.
func (s *combinedSchedule) drawBackboneLink() topology.LinkIndex {
	graph := s.network.graph
	var arcs []topology.ArcIndex
	for index := range topology.ArcIndex(graph.ArcCount()) {
		if graph.IsRelay(graph.Arc(index).From) && graph.IsRelay(graph.Arc(index).To) {
			arcs = append(arcs, index)
		}
	}
	return drawPreferredElement(s.random, arcs, func(index topology.ArcIndex) bool {
		_, isFromHome := graph.FindArc(s.network.getNode("g0-a").index, graph.Arc(index).From)
		_, isToHome := graph.FindArc(s.network.getNode("g0-b").index, graph.Arc(index).To)
		return isFromHome && isToHome
	}).Link()
}

// drainLink returns link once nothing is reserved on it.
func (p *process) drainLink(link topology.LinkIndex) topology.LinkIndex {
	p.sleepUntil(time.Second)
	id := p.network.graph.LinkID(link)
	p.sendRequest("drain "+id, admission.Drain{Target: id})
	p.waitUntil(func() bool {
		if p.network.manager == nil || p.network.Elapsed()%(100*time.Millisecond) != 0 {
			return false
		}
		drain, err := admission.DescribeDrain(p.network.state, p.network.manager.monitor.AssessHealth(p.network.readWallClock(), p.network.state), id, nil)
		return err == nil && drain.SafeToPowerOff
	})
	p.isDraining = false
	return link
}

func (p *process) cutLink(link topology.LinkIndex) {
	p.retiredLinks = append(p.retiredLinks, link)
	p.logStep("link %s is cut for good", p.network.graph.LinkID(link))
	p.network.SetFailed(p.network.graph.LinkID(link), true)
}

func (p *process) removeLastLink() {
	description := p.network.graph.Topology()
	description.Links = description.Links[:len(description.Links)-1]
	if _, isAccepted := p.sendRequest("remove the last link", admission.ApplyTopology{Topology: description}); isAccepted {
		p.cutLink(topology.LinkIndex(len(description.Links)))
	}
}

func (p *process) drainNode() {
	p.sleepUntil(p.drawTime(0))
	id := drawElement(p.random, p.drawGateway(), p.drawRelay()).id
	if drain, isAccepted := p.sendRequest("drain "+id, admission.Drain{Target: id}); isAccepted {
		p.sleepUntil(p.drawTime(1))
		undrain, _ := p.sendRequest("undrain "+id, admission.Undrain{Target: id})
		p.record.Drains = append(p.record.Drains, &oracle.Fault{StartAt: drain.SentAt, EndAt: undrain.AnsweredAt, Gateway: id})
	}
}

func (s *combinedSchedule) drawRelay() *node {
	return drawElement(s.random, s.network.nodes[:s.network.graph.RelayCount()]...)
}

// drawGateway returns a gateway with an input, or one that is sending an output.
func (s *combinedSchedule) drawGateway() *node {
	var ids []string
	for _, encoder := range s.equipment.Encoders {
		ids = append(ids, encoder.Programme.Gateways...)
	}
	for _, output := range s.record.Outputs {
		if len(output.Deliveries) > 0 {
			ids = append(ids, output.Deliveries[len(output.Deliveries)-1].Gateway)
		}
	}
	return s.network.getNode(drawElement(s.random, ids...))
}

// injectDataFault makes one gateway, relay, link or encoder fail, from about one instant to about the other or briefly.
func (p *process) injectDataFault() {
	startAt, endAt := p.drawTime(0), p.drawTime(1)
	if endAt <= startAt || p.random.IntN(3) == 0 {
		startAt = p.drawTime(p.random.IntN(2))
		endAt = startAt + p.drawMilliseconds(10, drawElement(p.random, 150, 2000))
	}
	if p.sleepUntil(startAt); p.isDraining {
		return // The link's cut would be a second failure.
	}
	fault := &oracle.Fault{StartAt: p.network.Elapsed()}
	var undo func()
	switch kind := p.random.IntN(10); {
	case kind < 5:
		fault.Gateway = p.drawGateway().id
		undo = p.failNode(p.network.getNode(fault.Gateway))
	case kind < 6:
		undo = p.failNode(p.drawRelay())
	case kind < 9:
		undo = p.failLink()
	default:
		fault.Programme, undo = p.stopEncoder()
	}
	p.waitUntil(func() bool {
		fault.IsCutOff = fault.IsCutOff || (fault.Gateway != "" && p.isCutOff(p.network.getNode(fault.Gateway)))
		return p.network.Elapsed() >= endAt
	})
	p.logStep("the fault ends")
	undo()
	p.sleepUntil(endAt + 300*time.Millisecond) // A short fault may still take a link down.
	p.waitUntil(p.areLinksInServiceUp)
	p.logStep("all links are up")
	fault.EndAt, p.record.Faults = p.network.Elapsed(), append(p.record.Faults, fault)
	p.extendObservation(catchUpTime)
}

// isCutOff reports whether every neighbour of gateway has their link down.
func (s *combinedSchedule) isCutOff(gateway *node) bool {
	for _, neighbor := range s.network.graph.Neighbors(gateway.index) {
		for _, status := range s.network.nodes[neighbor.Node].engine.ListLinks() {
			if status.Up && status.Peer == gateway.id {
				return false
			}
		}
	}
	return true
}

func (s *combinedSchedule) areLinksInServiceUp() bool {
	upCount := 0
	for _, node := range s.network.nodes {
		upCount += node.countLinksUp()
	}
	return upCount == s.network.graph.ArcCount()-2*len(s.retiredLinks)
}

func (s *combinedSchedule) failNode(target *node) (undo func()) {
	network := s.network
	kind := drawElement(s.random, "is killed", "loses its disk", "is paused", "is cut off", "cannot send", "cannot receive", "reads slowly", "stops and runs in turn")
	s.logStep("fault: %s %s", target.id, kind)
	switch kind {
	case "is killed", "loses its disk":
		network.Kill(target.id)
		return func() { network.Restart(target.id, kind == "is killed") }
	case "is paused":
		network.SetPaused(target.id, true)
		return func() { network.SetPaused(target.id, false) }
	case "reads slowly":
		network.SetSlowdown(target.id, Slowdown{ReadRate: float64(target.readCount) / network.Elapsed().Seconds() * (0.2 + 0.6*s.random.Float64())})
	case "stops and runs in turn":
		network.SetSlowdown(target.id, Slowdown{StopTime: s.drawMilliseconds(10, 150), RunTime: s.drawMilliseconds(4, 100)})
	default:
		setCut := func(isCut bool) {
			for _, neighbor := range network.graph.Neighbors(target.index) {
				if peerID := network.graph.NodeID(neighbor.Node); !slices.Contains(s.retiredLinks, neighbor.Arc.Link()) {
					network.SetConditions(target.id, peerID, wan.Conditions{Cut: isCut && kind != "cannot receive"})
					network.SetConditions(peerID, target.id, wan.Conditions{Cut: isCut && kind != "cannot send"})
				}
			}
		}
		setCut(true)
		return func() { setCut(false) }
	}
	s.logStep("%+v", target.slowdown)
	return func() { network.SetSlowdown(target.id, Slowdown{}) }
}

// failLink mostly hits the link of a pair.
func (s *combinedSchedule) failLink() (undo func()) {
	graph := s.network.graph
	arc := topology.ArcIndex(s.random.IntN(graph.ArcCount()))
	ends := []string{graph.NodeID(graph.Arc(arc).From), graph.NodeID(graph.Arc(arc).To)}
	choices := []wan.Conditions{{Cut: true}, {Cut: true}, {MTU: 1000}, {LossPercent: 6}, {Jitter: 10 * time.Millisecond, ReorderPercent: 5, DuplicatePercent: 5}}
	if s.random.IntN(3) > 0 || slices.Contains(s.retiredLinks, arc.Link()) {
		siteID, _, isPaired := strings.Cut(s.drawGateway().id, "-")
		if !isPaired || len(s.retiredLinks) > 0 {
			siteID = "g0"
		}
		ends, choices = []string{siteID + "-a", siteID + "-b"}, append(choices, wan.Conditions{Jitter: s.drawMilliseconds(90, 150)})
	}
	conditions, isOneWay := drawElement(s.random, choices...), s.random.IntN(4) == 0
	s.logStep("fault: link %s:%s has %+v, one way: %v", ends[0], ends[1], conditions, isOneWay)
	if s.network.SetConditions(ends[0], ends[1], conditions); !isOneWay {
		s.network.SetConditions(ends[1], ends[0], conditions)
	}
	return func() { s.network.SetLinkConditions(ends[0], ends[1], wan.Conditions{}) }
}

// stopEncoder stops one encoder of a programme that has two, if there is one.
func (s *combinedSchedule) stopEncoder() (programme *oracle.Programme, undo func()) {
	encoder := drawPreferredElement(s.random, s.equipment.Encoders, func(e *Encoder) bool { return len(e.Programme.Gateways) == 2 })
	if len(encoder.Programme.Gateways) < 2 {
		return nil, func() {}
	}
	ports, side := encoder.Ports, drawElement(s.random, 0, 0, 1)
	s.logStep("fault: encoder %d of %s stops", side, encoder.Programme.Name)
	encoder.Ports[side] = 0
	return encoder.Programme, func() { encoder.Ports = ports }
}

// injectManagerFault may kill the managers, isolate a gateway from them or give it a wrong time. None of that is a failure under P3.
func (p *process) injectManagerFault() {
	network, kind, startAt := p.network, p.random.IntN(8), p.drawTime(p.random.IntN(2))
	if kind > 2 {
		return
	}
	p.managerFaultEnd = startAt + p.drawMilliseconds(100, 3000)
	p.sleepUntil(startAt)
	target := p.drawGateway()
	switch kind {
	case 0:
		p.logStep("the managers are dead until %v", p.managerFaultEnd)
		network.KillManager()
		defer network.StartManager()
	case 1:
		p.logStep("%s cannot reach the managers until %v", target.id, p.managerFaultEnd)
		network.SetIsolated(target.id, true)
		defer network.SetIsolated(target.id, false)
	case 2:
		// A process that starts has no time to compare with, so only the current one gets the wrong time.
		watcher := target.agent
		watcher.managerClockError = drawElement(p.random, -time.Hour, time.Hour)
		p.logStep("%s watches a manager whose clock is wrong by %v until %v", target.id, watcher.managerClockError, p.managerFaultEnd)
		defer func() { watcher.managerClockError = 0 }()
	}
	p.sleepUntil(p.managerFaultEnd)
}
