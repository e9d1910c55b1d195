package forwarding

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/linkmeter"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// SetLinkTests starts the tests that are new in requests, and cancels those that it lacks. Reports have the results.
func (e *Engine) SetLinkTests(now monotime.Time, requests []nodeapi.LinkTestRequest) {
	for _, peer := range e.peers {
		index := slices.IndexFunc(requests, func(request nodeapi.LinkTestRequest) bool { return e.peersByKey[request.LinkKey] == peer })
		if index < 0 || peer.session == nil {
			peer.test = nil
		} else if peer.test == nil || peer.test.id != requests[index].ID {
			peer.test = startLinkTest(now, peer, requests[index].ID)
		}
	}
}

// linkTest connects a linkmeter.Meter to a link. Queries are control traffic, and padding gets
// only what all other traffic leaves. The methods that transmit calls accept a nil receiver.
type linkTest struct {
	id                     string
	peer                   *peer
	meter                  *linkmeter.Meter
	queryFlow, paddingFlow scheduler.Flow
	// repairedAt holds the repairs of the last round trip.
	repairedAt map[wire.RepairRequest]monotime.Time
}

type watchedBranch struct {
	*branch
	// markedSequence is the position of the cursor that the peer last got.
	markedSequence uint64
}

func startLinkTest(now monotime.Time, peer *peer, id string) *linkTest {
	entry := peer.entry
	test := &linkTest{id: id, peer: peer, repairedAt: map[wire.RepairRequest]monotime.Time{}, meter: linkmeter.New(now, linkmeter.Config{
		CapacityBps:   min(entry.CapacityBps, cmp.Or(plan.GetPacingBudget().ComputeBurstLimitBps(entry), entry.CapacityBps)),
		OverheadBytes: entry.OverheadBytes, AssumedOverheadBytes: peer.getAssumedFraming(),
		PacketSize: wire.MaxPlaintextSize(entry.MTU) + peer.getTransportOverhead(),
	})}
	test.queryFlow.Sender, test.paddingFlow.Sender = senderFunc(test.sendQuery), senderFunc(test.sendPadding)
	peer.scheduler.Configure(&test.queryFlow, scheduler.Control, plan.MinControlBps)
	peer.scheduler.Configure(&test.paddingFlow, scheduler.Standby, entry.CapacityBps)
	return test
}

// isTestedByPeer reports whether the peer may be filling the link beyond its real capacity. The circuit's queue or
// policer then delays and drops the streams too, so they take their detours as a precaution.
func (p *peer) isTestedByPeer(now monotime.Time) bool {
	return p.testView.queriedAt != 0 && now.Sub(p.testView.queriedAt) < plan.MaxGap
}

// followMeterQuery starts those detours with a test's first query, which precedes any padding by the baseline.
func (p *peer) followMeterQuery(queriedAt monotime.Time) {
	if queriedAt == p.testView.queriedAt {
		return
	}
	wasTested := p.isTestedByPeer(queriedAt)
	p.testView.queriedAt = queriedAt
	if wasTested {
		return
	}
	// Scheduling an update reorders the heap.
	for _, stream := range slices.Clone(p.engine.timers) {
		if stream.findUpstream(p) != nil {
			stream.scheduleUpdate(queriedAt)
		}
	}
}

// getTransportOverhead returns the size of an IP packet on the link beyond its frames.
func (p *peer) getTransportOverhead() int {
	return cmp.Or(p.session.UDPOverhead(), wire.UDPOverhead) + wire.HeaderSize + wire.TagSize
}

// senderFunc implements scheduler.Sender.
type senderFunc func(now monotime.Time) (size int, hasBacklog bool)

func (f senderFunc) SendNext(now monotime.Time) (int, bool) { return f(now) }
func (senderFunc) Prefetch(int)                             {}

// canSend is false for a cancelled test, whose flows may still be active.
func (t *linkTest) canSend() bool { return t != nil && t.peer.test == t && t.peer.health != link.Down }

// activateFlows precedes each run of the scheduler.
func (t *linkTest) activateFlows(now monotime.Time) {
	if t == nil {
		return
	}
	if t.meter.Update(now, t.canSend()); t.meter.IsQueryDue(now) {
		t.peer.scheduler.Activate(now, &t.queryFlow)
	}
	if t.meter.GetPaddingSize(now, t.peer.scheduler.ChargedBytes()) > 0 {
		t.peer.scheduler.Activate(now, &t.paddingFlow)
	}
}

func (p *peer) watchBranch(b *branch) {
	if !slices.ContainsFunc(p.watched, func(other watchedBranch) bool { return other.branch == b }) {
		p.watched = append(p.watched, watchedBranch{b, b.cursor.Next()})
	}
}

// markPositions follows each run of the scheduler. A marker is small enough to pass the policer
// that has dropped the packet before it, so the peer need not wait for the next packet to notice.
func (p *peer) markPositions(now monotime.Time) {
	if len(p.watched) == 0 || p.health == link.Down {
		return
	}
	remaining := p.watched[:0]
	for _, b := range p.watched {
		if next := min(b.cursor.Next(), b.stream.log.Next()); next != b.markedSequence && !b.isClosed {
			for route := range b.listSubscribedArcs() { // A marker without a Serial confirms nothing, and is not forwarded.
				p.scheduler.Charge(p.queueMarker(now, wire.Marker{Next: b.stream.getPacketID(next), Generation: route.entry.Generation}, now))
				break
			}
			b.markedSequence = next
		}
		if !b.isClosed && b.cursor.HasBacklog(&b.stream.log) {
			remaining = append(remaining, b)
		}
	}
	p.watched = remaining
}

// admitRepair leaves a policer's tokens to the requested repair, which also replaces the probe for the lost size. It returns false
// for a request that has crossed its repair, because a duplicate would take the tokens of the next packet. t may be nil.
func (t *linkTest) admitRepair(now monotime.Time, request wire.RepairRequest) bool {
	if !t.canSend() || !t.meter.NeedsFastRepair() {
		return true
	}
	maps.DeleteFunc(t.repairedAt, func(_ wire.RepairRequest, at monotime.Time) bool {
		return now.Sub(at) > t.peer.session.RoundTrip()+plan.RetryMargin/2
	})
	if _, isInFlight := t.repairedAt[request]; isInFlight {
		return false
	}
	t.repairedAt[request] = now
	t.peer.session.PostponeProbe(t.meter.YieldToRepair(now))
	return true
}

// getDeadline returns when the meter next has a packet. The scheduler has the deadline of one that already waits.
func (t *linkTest) getDeadline(now monotime.Time) monotime.Time {
	if !t.canSend() {
		return monotime.Never
	}
	return t.meter.GetDeadline(now)
}

func (t *linkTest) sendQuery(now monotime.Time) (size int, hasBacklog bool) {
	if !t.canSend() || !t.meter.IsQueryDue(now) {
		return 0, false
	}
	query, packetSize := t.meter.TakeQuery(now)
	return t.sendPadded(now, query.Append(t.peer.sendBuffer[:0]), packetSize), false
}

func (t *linkTest) sendPadding(now monotime.Time) (size int, hasBacklog bool) {
	packetSize := t.meter.GetPaddingSize(now, t.peer.scheduler.ChargedBytes())
	if !t.canSend() || packetSize == 0 {
		return 0, false
	}
	return t.sendPadded(now, nil, packetSize), true
}

// sendPadded sends frames, which start the peer's sendBuffer, in an IP packet of at least packetSize bytes.
func (t *linkTest) sendPadded(now monotime.Time, frames []byte, packetSize int) int {
	padded := t.peer.sendBuffer[:max(len(frames), packetSize-t.peer.getTransportOverhead())]
	clear(padded[len(frames):])
	return t.peer.session.SendTest(now, padded)
}

func (t *linkTest) getResult() *nodeapi.LinkTestResult {
	if t == nil {
		return nil
	}
	result, isDone := t.meter.GetResult()
	if !isDone {
		return nil
	}
	result.ID = t.id
	return &result
}
