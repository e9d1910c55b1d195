package forwarding

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// branch sends a stream to one peer. It is a cursor into the log, so it queues no
// packet, and it sends each packet once however many generations the peer subscribes to.
type branch struct {
	// flow is first, because the scheduler prefetches what follows it.
	flow   scheduler.Flow
	stream *Stream
	peer   *peer
	// hasMarker is set while a marker waits. The first may leave when the cursor has reached markerSequence.
	hasMarker      bool
	markerSequence uint64
	hasSentMarker  bool
	// isOptional is set if the branch serves only detours beside a primary path that still works.
	isOptional bool
	isClosed   bool
	// sentAt is when the latest packet left.
	sentAt monotime.Time
	// rateBps is the rate of flow.
	rateBps  int64
	sentKeys sentKeys
	cursor   streamlog.Cursor
	// childNext is the latest position that the peer has reported.
	childNext uint64
	// needsConfirmation is set while that position waits for a confirmation from further up.
	needsConfirmation bool
	// sentNotice is the latest notice to the peer in the current starvation.
	sentNotice     restoration.Notice
	graft          childGraft
	hasGraftMarker bool
	// plannedBps is what the link's ledger has for the branch's planned subscriptions.
	plannedBps int64
}

// sentKeys counts the packets that have carried each payload key. Few may, because
// a datagram of another size ends a batch of the kernel.
type sentKeys [streamkey.KeyCount]struct{ number, packetCount uint8 }

// isSpent reports whether no further packet under key number must carry that key.
func (k *sentKeys) isSpent(number uint8) bool {
	sent := &k[number%streamkey.KeyCount]
	return sent.number == number && sent.packetCount == keyedPacketCount
}

func (k *sentKeys) countPacket(number uint8) {
	sent := &k[number%streamkey.KeyCount]
	if sent.number != number {
		sent.number, sent.packetCount = number, 0
	}
	sent.packetCount++
}

func (s *Stream) findBranch(peer *peer) *branch {
	for _, branch := range s.branches {
		if branch.peer == peer {
			return branch
		}
	}
	return nil
}

// openBranch starts sending at packet from, or at the newest packet if from is of another epoch.
// A peer that has just missed the start of a new term gets all of it.
func (s *Stream) openBranch(now monotime.Time, peer *peer, from wire.PacketID, graft childGraft) *branch {
	if s.epoch == 0 && from.Epoch != 0 {
		s.startEpoch(now, from) // the subscription to the parent then starts there too
	}
	if s.epoch.Supersedes(from.Epoch) && s.log.Base() == 0 && now.Sub(s.epochStartedAt) <= plan.MaxGap {
		from = s.getPacketID(0)
	}
	opened := &branch{stream: s, peer: peer, graft: graft}
	opened.flow.Sender = opened
	opened.cursor.MoveTo(s.log.Next())
	if s.epoch != 0 && from.Epoch == s.epoch {
		opened.startAt(now, from.Sequence)
	}
	s.branches = append(s.branches, opened)
	peer.branches = append(peer.branches, opened)
	opened.reconfigure()
	s.forwardPosition(now)
	s.repeatResumption(now, from)
	opened.activate(now)
	return opened
}

// startAt makes the branch send every packet from sequence on, and fetches those that the log lacks.
func (b *branch) startAt(now monotime.Time, sequence uint64) {
	s := b.stream
	s.skipStoppedFeed(now, sequence)
	s.extendLog(now, b.peer, sequence)
	s.requestDeferredHoles(now, holeRequest{needed: streamlog.Range{From: sequence, To: s.log.Next()}, isPosition: true})
	b.cursor.MoveTo(sequence)
	b.childNext = sequence
}

func (b *branch) activate(now monotime.Time) {
	if b.peer.scheduler.Activate(now, &b.flow); b.peer.needsFastRepair() {
		b.peer.watchBranch(b)
	}
}

// skipBacklog makes the branch continue like a new one. A marker must not
// overtake its next packet, because the log may end far behind the live edge.
func (b *branch) skipBacklog() {
	b.cursor.SkipTo(b.stream.log.Next())
	for _, arc := range b.listSubscribedArcs() {
		arc.markers = markerQueue{}
	}
}

// listSubscribedArcs yields the peer's active subscriptions in all generations.
func (b *branch) listSubscribedArcs() iter.Seq2[*route, *child] {
	return func(yield func(*route, *child) bool) {
		for _, route := range b.stream.routes {
			for index := range route.children {
				if arc := &route.children[index]; arc.peer == b.peer && arc.demand.Active && !yield(route, arc) {
					return
				}
			}
		}
	}
}

// getEntitlement adds the peer's graft, which has its rate if the planned subscriptions of the link leave it.
func (b *branch) getEntitlement() (class scheduler.Class, rateBps int64) {
	class, rateBps = b.getPlannedEntitlement()
	if b.graft.isActive && class > scheduler.Uncovered {
		return scheduler.Uncovered, b.stream.computeReservedBps()
	}
	return class, rateBps
}

// getPlannedEntitlement returns the best class and the highest rate among the peer's
// subscriptions. A subscription without a guarantee never raises a guaranteed rate.
func (b *branch) getPlannedEntitlement() (class scheduler.Class, rateBps int64) {
	class = scheduler.Standby
	var guaranteedBps, otherBps int64
	for route, arc := range b.listSubscribedArcs() {
		arcClass := route.getClass(arc)
		if class = min(class, arcClass); arcClass <= scheduler.Backup {
			guaranteedBps = max(guaranteedBps, route.entry.ReservedBps)
		} else {
			otherBps = max(otherBps, route.entry.ReservedBps)
		}
	}
	return class, cmp.Or(guaranteedBps, otherBps)
}

// reconfigure follows a change of the peer's subscriptions, and closes the branch after the last.
func (b *branch) reconfigure() {
	b.stream.engine.branchRevision++
	b.peer.window.isCounted = false
	b.countPlannedRate()
	class, rateBps := b.getEntitlement()
	b.rateBps = rateBps
	if rateBps == 0 {
		b.isClosed = true
		b.peer.branches = slices.DeleteFunc(b.peer.branches, func(other *branch) bool { return other == b })
		b.stream.branches = slices.DeleteFunc(b.stream.branches, func(other *branch) bool { return other == b })
		return
	}
	b.peer.scheduler.Configure(&b.flow, class, rateBps)
	if class == scheduler.Standby {
		b.cursor.CancelCatchUp()
	}
	b.flow.Rank = 0
	b.isOptional = (class == scheduler.Degraded || class == scheduler.Opportunistic) && !b.graft.isActive
	for _, arc := range b.listSubscribedArcs() {
		b.flow.Rank = max(b.flow.Rank, arc.demand.StandbyRank)
		b.isOptional = b.isOptional && arc.demand.Hops[wire.PriorityRecovery] == 0
	}
}

// hasGuarantee reports whether the branch has a rate of its own.
func (b *branch) hasGuarantee() bool { return b.flow.Class() < scheduler.Opportunistic }
