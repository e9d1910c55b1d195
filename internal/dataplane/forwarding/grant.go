package forwarding

import (
	"container/heap"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// getGrant returns the terms on which the node may pass the stream on outside the plan.
func (s *Stream) getGrant() wire.Grant {
	return wire.Grant{
		MinGeneration: max(s.entry.OldestGeneration, s.grant.MinGeneration), RateBps: s.entry.RateBps, ReservedBps: s.computeReservedBps(),
		Priority: int32(s.entry.Priority), Burst: s.entry.Burst, BacklogAge: s.entry.BacklogAge, MTU: uint16(s.entry.MTU),
	}
}

// getNewestGeneration includes the generations of the nodes that this one feeds by grafts.
func (s *Stream) getNewestGeneration() (generation uint32) {
	for _, route := range s.routes {
		generation = max(generation, route.entry.Generation)
	}
	for _, branch := range s.branches {
		generation = max(generation, branch.graft.generation)
	}
	return generation
}

// addGrantedStream creates a stream that the table lacks.
func (e *Engine) addGrantedStream(now monotime.Time, number uint32, grant wire.Grant) *Stream {
	stream := newStream(e, number)
	stream.isGranted = true
	e.streams[number] = stream
	heap.Push(&e.timers, stream)
	stream.followGrant(now, grant)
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

// followGrant takes the terms of the node's graft. A table takes precedence, except that it may be out of date.
func (s *Stream) followGrant(now monotime.Time, grant wire.Grant) {
	if !s.isGranted {
		s.grant = wire.Grant{MinGeneration: grant.MinGeneration}
		return
	}
	if grant != s.grant {
		s.grant = grant
		s.configure(now, nodeapi.Stream{
			Number: s.number, RateBps: grant.RateBps, Priority: int(grant.Priority),
			Burst: grant.Burst, BacklogAge: grant.BacklogAge, MTU: int(grant.MTU),
		})
	}
}

func newClaim(number uint32, grant wire.Grant) restoration.Claim {
	return restoration.Claim{Stream: number, Priority: grant.Priority, RateBps: grant.ReservedBps}
}

func (p *peer) getReservableBps() int64 { return plan.GetControlShare().ComputeReservableBps(p.entry) }

// hasRoom reports whether the link could carry a graft of a stream at its whole rate.
func (p *peer) hasRoom(number uint32, grant wire.Grant) bool {
	if stream := p.engine.streams[number]; stream != nil {
		if branch := stream.findBranch(p); branch != nil && branch.plannedBps > 0 {
			return true
		}
	}
	return int(grant.MTU) <= p.entry.MTU && p.lanes.layout.ledger.HasRoom(newClaim(number, grant), p.getReservableBps())
}

// claimCapacity reports whether the branch's graft still has its rate. It needs none beside a planned subscription.
func (b *branch) claimCapacity() bool {
	ledger := b.peer.lanes.layout.ledger
	if b.plannedBps > 0 {
		ledger.Release(b.stream.number)
		return true
	}
	return ledger.Admit(newClaim(b.stream.number, b.stream.getGrant()), b.peer.getReservableBps())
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
