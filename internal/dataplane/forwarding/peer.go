package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// rejoinTime is how long a link may take to come up after the node's own
// failure. It covers the longest hold-down.
const rejoinTime = 10 * time.Second

// peer is a neighbour: its link session and the scheduler of the arc to it.
type peer struct {
	engine *Engine
	index  PeerIndex
	id     string
	// session is nil while the table has no link to the neighbour.
	session               *link.Session
	diagnosis             link.Diagnosis
	hasFailedSegmentation bool
	health                link.Health
	// Until verificationEnd, a relay authenticates every payload from the neighbour.
	verificationEnd monotime.Time
	scheduler       scheduler.Scheduler
	control         controlQueue
	tables          tableQueue
	counters        LinkCounters
	// markers holds the frames that transmit sends after the packets.
	markers []byte
	// transmitAt is when transmit must run again, and sendBuffer is where it encodes frames.
	transmitAt monotime.Time
	sendBuffer [wire.MaxFramesSize]byte
	// Until rejoinEnd, the link is down because of this node's own failure. The
	// spare capacity for that failure belongs to the node's children.
	rejoinEnd monotime.Time
}

func (e *Engine) getOrAddPeer(id string) *peer {
	if e.peersByID[id] == nil {
		e.peersByID[id] = e.addPeer(id)
	}
	return e.peersByID[id]
}

func (e *Engine) addPeer(id string) *peer {
	added := &peer{engine: e, index: PeerIndex(len(e.peers)), id: id}
	added.control.peer, added.control.flow.Sender = added, &added.control
	e.peers = append(e.peers, added)
	return added
}

// isIsolated reports whether every link is down.
func (e *Engine) isIsolated() bool {
	return !slices.ContainsFunc(e.peers, func(p *peer) bool { return p.health != link.Down })
}

func (p *peer) configure(entry nodeapi.Link) {
	p.session.SetPath(entry.MTU, entry.CapacityBps)
	p.scheduler.SetCapacity(entry.CapacityBps)
	p.scheduler.Configure(&p.control.flow, scheduler.Control, plan.ComputeControlBps(entry.CapacityBps))
	p.control.datagramSize = wire.MaxPlaintextSize(entry.MTU)
	p.tables.configure(p, entry)
}

func (p *peer) allocate(path link.Path, size int) []byte {
	p.counters.SentBytes += uint64(size + wire.UDPOverhead)
	return p.engine.transmitter.Allocate(p.index, path, size)
}

// transmit serves the flows and then sends hellos, which never wait for the pacer. In
// that order a hello ends a batch of the kernel instead of starting another. It
// modifies only the peer and its branches, so peers can transmit concurrently.
func (p *peer) transmit(now monotime.Time) {
	if p.session == nil {
		p.transmitAt = monotime.Never
		return
	}
	p.session.SetOverloaded(p.engine.overload.isOverloaded)
	p.scheduler.SetLending(!p.session.HasOverloadedEnd())
	deadline := p.scheduler.Run(now)
	p.sendMarkers(now)
	sentBytes := p.counters.SentBytes
	p.transmitAt = min(deadline, p.tables.sendGuaranteed(now), p.session.Poll(now))
	p.scheduler.Charge(int(p.counters.SentBytes - sentBytes))
}

func (p *peer) handleHealthChange(now monotime.Time, previous link.Health) {
	event := Event{Time: now, Kind: LinkCleared, Peer: p.id, Reason: string(p.session.Reason())}
	switch health := p.session.Health(); {
	case health == link.Down:
		event.Kind = LinkDown
		p.counters.DownCount++
	case health == link.Suspected:
		event.Kind = LinkSuspected
		p.counters.SuspicionCount++
	case previous == link.Down:
		event.Kind = LinkUp
	}
	p.engine.emitEvent(event)
	p.setHealth(now, p.session.Health())
}

// trackRejoin runs before the link changes to health. A node has itself failed if it
// had no link, or if it stalled for long enough that neighbours timed out.
func (p *peer) trackRejoin(now monotime.Time, health link.Health) {
	if p.engine.isIsolated() {
		for _, other := range p.engine.peers {
			other.rejoinEnd = now.Add(rejoinTime)
		}
	}
	p.rejoinEnd = 0
	if health == link.Down && p.engine.hasJustStalled(now) {
		p.rejoinEnd = now.Add(rejoinTime)
	}
}

func (p *peer) setHealth(now monotime.Time, health link.Health) {
	if p.health == health {
		return
	}
	p.trackRejoin(now, health)
	p.health = health
	p.tables.handleHealthChange(now, health)
	if health == link.Down {
		p.control.clear()
	}
	// Scheduling an update reorders the heap.
	for _, stream := range slices.Clone(p.engine.timers) {
		stream.handleLinkChange(now, p)
	}
}
