package forwarding

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// peer is the far end of one link: its session and the scheduler of the arc to it. Parallel links have one each.
type peer struct {
	engine *Engine
	index  PeerIndex
	// id is the neighbour's, and linkID the nodeapi.Link.ID.
	id, linkID string
	// session is nil while the table lacks the link.
	session               *link.Session
	diagnosis             link.Diagnosis
	hasFailedSegmentation bool
	health                link.Health
	// load and isOverloaded are the session's at the latest transmit. isLagging is set while an end still has the lag of an overload.
	load         wire.Load
	isOverloaded bool
	isLagging    bool
	branches     []*branch
	window       linkWindow
	// The node has been late on the link from lateSince to lateAt, with no long interruption.
	lateSince, lateAt monotime.Time
	// droppedAt is the latest link.Session.GetPeerDropTime that followDrops has seen.
	droppedAt monotime.Time
	// pacerDepth is the burst that the link's policer is declared or assumed to pass.
	pacerDepth int
	// Until verificationEnd, a relay authenticates every payload from the neighbour.
	verificationEnd monotime.Time
	scheduler       scheduler.Scheduler
	control         controlQueue
	sessionFlow     sessionFlow
	tables          tableQueue
	// test is nil unless the manager has asked for a test of the link.
	test     *linkTest
	testView sharedTestView
	// watched holds the branches that may have packets to send while that test needs fast repair.
	watched []watchedBranch
	// entry is the link in the table, and addressError says why the node's socket cannot receive at its local address.
	entry        nodeapi.Link
	addressError error
	counters     LinkCounters
	// markers holds the frames that transmit sends after the packets, by markersDueAt.
	markers      []byte
	markersDueAt monotime.Time
	// transmitAt is when transmit must run again.
	transmitAt monotime.Time
	// hasJoined is set once the link has been up since the node lost it by being isolated or backlogged.
	hasJoined bool
	// degradeReason is set from the start of a degrade until the link is down or fully restored.
	degradeReason link.Reason

	// lanes is nil for an unlisted peer. See lane.go.
	lanes *laneSet
	lane  uint8
	// isShared is set while the peer is in shardState.sharedPeers.
	ownsHub, isShared bool
	// claim is what the latest Step has taken from a shared budget.
	claim scheduler.Claim

	// sendBuffer is where transmit encodes frames. PrefetchLinks loads what precedes it.
	sendBuffer [wire.MaxFramesSize]byte
}

func (e *Engine) getOrAddPeer(linkKey string) *peer {
	if e.peersByKey[linkKey] == nil {
		added := e.addPeer(nodeapi.SplitLinkKey(linkKey))
		added.lanes = newLaneSet(added)
		e.peersByKey[linkKey] = added
	}
	return e.peersByKey[linkKey]
}

func (e *Engine) addPeer(id, linkID string) *peer {
	added := &peer{engine: e, index: PeerIndex(len(e.peers)), id: id, linkID: linkID}
	added.control.peer, added.control.flow.Sender = added, &added.control
	e.peers = append(e.peers, added)
	return added
}

func (p *peer) configure(entry nodeapi.Link) {
	controlBps := plan.ComputeControlBps(plan.GetPacingBudget().ComputeUsableBps(entry))
	p.entry = entry
	p.session.SetPath(entry.MTU, entry.CapacityBps)
	p.session.SetDelay(entry.Delay)
	p.pacerDepth = plan.ComputePacerDepth(entry)
	p.scheduler.SetCapacity(entry.CapacityBps, p.pacerDepth)
	p.scheduler.Configure(&p.control.flow, scheduler.Control, controlBps)
	p.control.rateBps = controlBps
	p.control.datagramSize = wire.MaxPlaintextSize(entry.MTU)
	p.tables.configure(p, controlBps)
	p.sessionFlow.configure(p)
}

// ethernetFramingSize is the preamble, header, checksum and gap of a frame.
const ethernetFramingSize = 38

// getAssumedFraming returns the bytes that lending leaves for each packet. A capacity without overhead_bytes may be a port's speed.
func (p *peer) getAssumedFraming() int { return cmp.Or(p.entry.OverheadBytes, ethernetFramingSize) }

func (p *peer) chargeFraming() {
	p.scheduler.ChargeFraming(p.entry.OverheadBytes, p.getAssumedFraming())
}

func (p *peer) allocate(path link.Path, size int) []byte {
	p.counters.SentBytes += uint64(size + wire.GetUDPOverhead(path.Remote.Addr()))
	return p.engine.transmitter.Allocate(p.index, path, size)
}

// schedule queues the packets that the link can take. A Step schedules all peers before any transmits, because the kernel's
// copies evict the branches from the cache. Both methods modify only the peer and its branches, so peers can run them concurrently.
func (p *peer) schedule(now monotime.Time) {
	if p.session == nil {
		p.transmitAt = monotime.Never
		return
	}
	if p.isShared {
		p.prepareSharedLink(now)
	}
	p.exchangeLoad()
	p.session.SetBufferTime(p.engine.getBufferTime())
	p.sessionFlow.activateIfDue(now)
	p.tables.activateGuarantee(now)
	p.test.activateFlows(now)
	p.transmitAt = p.runScheduler(now)
}

// transmit follows schedule. It sends the queued packets and then hellos, which never wait for the
// pacer. In that order a hello ends a batch of the kernel instead of starting another.
func (p *peer) transmit(now monotime.Time) {
	if p.session == nil {
		return
	}
	p.flushPackets()
	p.markPositions(now)
	p.transmitAt = min(p.transmitAt, p.sendDueMarkers(now), p.tables.getDeadline(), p.test.getDeadline(now), p.session.Poll(now))
	p.scheduler.Charge(p.session.Flush(0))
	if p.isShared {
		p.takeClaim()
	}
}

func (p *peer) handleHealthChange(now monotime.Time, _ link.Health) {
	p.setHealth(now, p.session.Health())
	if !p.isProxy() {
		p.lanes.reportHealth(now, p.lane, laneHealth{p.session.Health(), p.session.Reason()})
	}
}

// reportLinkHealth follows a change of the link's worst lane.
func (p *peer) reportLinkHealth(now monotime.Time, previous link.Health, worst laneHealth) {
	event := Event{Time: now, Peer: p.id, LinkID: p.linkID, Reason: string(worst.reason)}
	switch health := worst.health; {
	case health == link.Down:
		event.Kind, p.degradeReason = LinkDown, ""
		p.counters.DownCount++
	case health == link.Suspected:
		event.Kind = LinkSuspected
		p.counters.SuspicionCount++
	case previous == link.Down:
		event.Kind = LinkUp
	case health == link.Degraded && p.degradeReason == "":
		event.Kind, p.degradeReason = LinkDegraded, worst.reason
		p.counters.DegradeCount++
	case health == link.Up && p.degradeReason != "":
		event.Kind, p.degradeReason = LinkRestored, ""
	case previous == link.Suspected:
		event.Kind = LinkCleared
	}
	if event.Kind != "" {
		p.engine.emitEvent(event)
	}
}

func (p *peer) setHealth(now monotime.Time, health link.Health) {
	if p.health == health {
		return
	}
	wasDown := p.health == link.Down
	// A link can time out because its datagrams wait in the socket behind those of other links.
	p.health, p.hasJoined = health, health != link.Down || p.engine.load.lag < overloadLag
	if wasDown || health == link.Down {
		p.engine.handleLinkCountChange(now)
	}
	p.tables.handleHealthChange(now, health)
	if health == link.Down {
		p.control.clear()
		p.markers = p.markers[:0]
	}
	// Scheduling an update reorders the heap.
	for _, stream := range slices.Clone(p.engine.timers) {
		stream.handleLinkChange(now, p)
	}
}
