package forwarding

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// readGrant returns the zero value if the table has none for entry.
func (e *Engine) readGrant(entry *nodeapi.Stream) grant.Grant {
	if len(entry.Grant.Signature) == 0 {
		return grant.Grant{}
	}
	return grant.FromEntry(entry, e.grants.keyID)
}

// getTerms returns the terms on which the node passes the stream on outside the plan.
func (s *Stream) getTerms() wire.Terms {
	terms := wire.Terms{
		MinGeneration: max(s.entry.OldestGeneration, s.parentTerms.MinGeneration), End: s.grant.End,
		ReservedBps: s.computeReservedBps(), Priority: int32(s.entry.Priority), MTU: uint16(s.entry.MTU),
	}
	if s.isGranted {
		terms.End = s.parentTerms.End
	}
	return terms
}

// knowsGrant reports whether presented is in the node's table, or has been verified.
func (s *Stream) knowsGrant(presented *grant.Grant) bool {
	return s.grant.Equal(presented) ||
		slices.ContainsFunc(s.branches, func(b *branch) bool { return b.graft.isActive && b.graft.grant.Equal(presented) })
}

// selectGrant returns the newest grant of the node's table and of the nodes that it feeds by grafts.
func (s *Stream) selectGrant() *grant.Grant {
	newest, keys := &s.grant, &s.engine.grants
	for _, branch := range s.branches {
		other := branch.graft.grant
		if !branch.graft.isActive || !keys.hasKeyOf(other) {
			continue
		}
		order := cmp.Or(cmp.Compare(other.Generation, newest.Generation), cmp.Compare(other.End, newest.End))
		if order > 0 || !keys.hasKeyOf(newest) || (s.isGranted && newest == &s.grant) {
			newest = other
		}
	}
	return newest
}

// addGrantedStream creates a stream that the table lacks.
func (e *Engine) addGrantedStream(now monotime.Time, number uint32, verified *grant.Grant) *Stream {
	stream := newStream(e, number)
	stream.isGranted = true
	e.streams[number] = stream
	heap.Push(&e.timers, stream)
	stream.followGrant(now, verified)
	return stream
}

// removeGrantedStreams precedes the start of the shards, to which those streams may belong. Their receivers search again.
func (e *Engine) removeGrantedStreams(now monotime.Time) {
	for _, stream := range slices.Clone(e.timers) {
		if stream.isGranted {
			e.removeStream(now, stream.number)
		}
	}
}

// followGrant configures a stream that the table lacks.
func (s *Stream) followGrant(now monotime.Time, verified *grant.Grant) {
	if !s.isGranted || s.grant.Equal(verified) {
		return
	}
	s.grant = *verified
	s.configure(now, nodeapi.Stream{
		Number: s.number, RateBps: verified.RateBps, Priority: int(verified.Priority), Burst: verified.Burst,
		BacklogAge: verified.BacklogAge, MTU: int(verified.MTU), Grant: nodeapi.Grant{ReservedBps: verified.ReservedBps},
	})
}

func newClaim(number uint32, terms wire.Terms) restoration.Claim {
	return restoration.Claim{Stream: number, Priority: terms.Priority, RateBps: terms.ReservedBps}
}

func (p *peer) getReservableBps() int64 { return plan.GetControlShare().ComputeReservableBps(p.entry) }

// hasRoom reports whether the link could carry a graft of a stream at its whole rate.
func (p *peer) hasRoom(number uint32, terms wire.Terms) bool {
	if stream := p.engine.streams[number]; stream != nil {
		if branch := stream.findBranch(p); branch != nil && branch.plannedBps > 0 {
			return true
		}
	}
	return int(terms.MTU) <= p.entry.MTU && p.lanes.layout.ledger.HasRoom(newClaim(number, terms), p.getReservableBps())
}

// claimCapacity reports whether the branch's graft still has its rate. It needs none beside a planned subscription.
func (b *branch) claimCapacity() bool {
	ledger := b.peer.lanes.layout.ledger
	if b.plannedBps > 0 {
		ledger.Release(b.stream.number)
		return true
	}
	return ledger.Admit(newClaim(b.stream.number, b.stream.getTerms()), b.peer.getReservableBps())
}

// countPlannedRate tells the link's ledger what the branch's planned subscriptions leave for grafts.
func (b *branch) countPlannedRate() {
	class, plannedBps := b.getPlannedEntitlement()
	if class > scheduler.Uncovered {
		plannedBps = 0
	}
	if plannedBps != b.plannedBps {
		b.peer.lanes.layout.ledger.AddPlanned(plannedBps - b.plannedBps)
		b.plannedBps = plannedBps
	}
}
