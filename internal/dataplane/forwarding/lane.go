package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A link with a sharded end has as many lanes as its larger end has shards. Each lane is a peer with its own session
// and scheduler, in the shard whose index is the lane modulo the shard count, and so no packet crosses cores. A thin link,
// or one to an earlier release, has only the first lane, which the other shards reach through a link.Hub.

// laneSet holds one shard's peers for one link.
type laneSet struct {
	// first is lane 0 in the first shard, and the proxy for it in any other. Only it is in Engine.peersByKey.
	first *peer
	// peers is indexed by lane. Element 0 is first, and those of other shards are nil.
	peers  [wire.MaxLaneCount]*peer
	layout laneLayout
	// Only the first shard has the verdicts of all lanes, and their worst one.
	healths [wire.MaxLaneCount]laneHealth
	health  link.Health
}

func newLaneSet(first *peer) *laneSet {
	return &laneSet{first: first, peers: [wire.MaxLaneCount]*peer{first}, layout: laneLayout{activeCount: 1, ledger: &restoration.Ledger{}}}
}

// findLane returns the peer that carries the stream on a link.
func (s *Stream) findLane(linkKey string) *peer {
	return s.engine.getOrAddPeer(linkKey).lanes.selectLane(s.number)
}

func (l *laneSet) selectLane(streamNumber uint32) *peer {
	return l.peers[wire.SelectLane(streamNumber, l.layout.activeCount)]
}

func (p *peer) isProxy() bool { return p.lane == 0 && p.engine.shard.index > 0 }

// ownsLink reports whether the peer is the first lane itself, which stands for its link in the table and in reports.
func (p *peer) ownsLink() bool { return p.lane == 0 && p.engine.shard.index == 0 }

func (l *laneSet) applyLayout(now monotime.Time, layout laneLayout) {
	e, previous := l.first.engine, l.layout
	l.layout = layout
	if layout.hub != previous.hub {
		l.first.setHub(now, layout.hub)
	}
	for lane := e.shard.index; lane < wire.MaxLaneCount; lane += e.shard.count {
		if lane > 0 {
			l.setLaneOpen(now, uint8(lane), lane < layout.openCount)
		}
	}
	for _, peer := range l.peers {
		if peer != nil {
			peer.configureLane()
		}
	}
	if layout.activeCount != previous.activeCount {
		// Scheduling an update reorders the heap.
		for _, stream := range slices.Clone(e.timers) {
			stream.setRoutes(now, stream.entry.Routes)
			stream.scheduleUpdate(now)
		}
	}
}

func (p *peer) setHub(now monotime.Time, hub *link.Hub) {
	if p.ownsLink() {
		p.ownsHub = hub != nil
		if p.session != nil {
			p.session.SetHub(hub)
		}
		return
	}
	p.session = nil
	p.setHealth(now, link.Down)
	if hub != nil {
		p.session = link.NewProxy(hub, p.engine.shard.index, p.buildSessionConfig(p.lanes.layout.entry))
	}
}

func (l *laneSet) setLaneOpen(now monotime.Time, lane uint8, isOpen bool) {
	e, peer := l.first.engine, l.peers[lane]
	switch wasOpen := peer != nil && peer.session != nil; {
	case isOpen && !wasOpen:
		if peer == nil {
			peer = e.addPeer(l.first.id, l.first.linkID)
			peer.lanes, peer.lane = l, lane
			l.peers[lane] = peer
		}
		name := e.sessions.endpoint.BuildName(peer.id, peer.linkID)
		name.Lane = lane
		peer.openSession(name, l.layout.entry)
	case wasOpen && !isOpen:
		peer.closeSession(now)
	}
}

// configureLane gives the peer its part of the link's capacity and control share.
func (p *peer) configureLane() {
	e, layout := p.engine, &p.lanes.layout
	e.shard.sharedPeers = slices.DeleteFunc(e.shard.sharedPeers, func(other *peer) bool { return other == p })
	if p.session != nil {
		p.setAddresses(layout.entry)
		p.configure(layout.entry)
	}
	p.isShared = p.session != nil && layout.shared != nil
	if !p.isShared {
		p.scheduler.JoinBudget(nil)
		return
	}
	p.scheduler.JoinBudget(&layout.shared.budget)
	p.session.SetPath(p.entry.MTU, p.entry.CapacityBps/int64(layout.openCount))
	controlBps := plan.ComputeControlBps(plan.GetPacingBudget().ComputeUsableBps(p.entry))
	p.scheduler.Configure(&p.control.flow, scheduler.Control, controlBps/int64(max(layout.activeCount, e.shard.count)))
	e.shard.sharedPeers = append(e.shard.sharedPeers, p)
}

// prepareSharedLink precedes the scheduler of a peer whose link is shared.
func (p *peer) prepareSharedLink(now monotime.Time) {
	p.exchangeTestState(&p.lanes.layout.shared.test)
	if p.ownsHub {
		p.session.ServeProxies(now, p.counters.DownCount)
	}
}

// takeClaim follows the last datagram of such a peer.
func (p *peer) takeClaim() {
	if p.isProxy() {
		p.session.PassToOwner(p.scheduler.TakeClaim())
	} else {
		p.claim = p.scheduler.TakeClaim()
	}
}

// exchangeBurstLoss takes when a deep burst has last lost packets on the peer's lane, and returns that time for the link.
// The owner of a hub does not see the bursts of its proxies, so such a link sends none.
func (p *peer) exchangeBurstLoss(now, lostAt monotime.Time) monotime.Time {
	layout := &p.lanes.layout
	if layout.hub != nil {
		return now
	}
	if int64(lostAt) > layout.shared.burstLostAt.Load() {
		layout.shared.burstLostAt.Store(int64(lostAt))
	}
	return monotime.Time(layout.shared.burstLostAt.Load())
}

// confirmSends is the part of RecordSendTime for shared links.
func (e *Engine) confirmSends(sentAt monotime.Time) {
	for _, p := range e.shard.sharedPeers {
		p.claim.Release(sentAt)
		if p.ownsHub {
			p.session.ConfirmProxySends(sentAt)
		}
	}
}
