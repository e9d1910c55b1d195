package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// catchUp marks the packets that a node fetches only for a gateway that was paused or cut off.
//
// That gateway may lack seconds of the stream, which only the source still has. On a full link, resending
// them first would put the stream's other receivers as far behind, although nothing failed for them (P2).
type catchUp struct {
	// end is the sequence after those packets.
	end       uint64
	purpose   wire.RepairPurpose
	startedAt monotime.Time
}

// trackCatchUp must precede the fetch for request. Only what the log no longer has counts as a
// catch-up, because another child may need any of the newer packets in time.
func (s *Stream) trackCatchUp(branch *branch, request wire.RepairRequest) {
	if request.Purpose == wire.RepairSharedCatchUp {
		branch.cursor.DeferBefore(request.From.Sequence + uint64(request.Count))
	}
	if request.Purpose == wire.RepairLoss {
		branch.cursor.ResumeFrom(request.From.Sequence)
		s.repair.catchUp.end = min(s.repair.catchUp.end, request.From.Sequence)
	} else if request.From.Sequence < s.log.Base() {
		s.repair.catchUp = catchUp{end: max(s.repair.catchUp.end, s.log.Base()), purpose: request.Purpose}
	} else if end := request.From.Sequence + uint64(request.Count); s.isLeftToChildren(request.From.Sequence) {
		s.repair.catchUp = catchUp{end: max(s.repair.catchUp.end, end), purpose: request.Purpose}
	}
}

// isLeftToChildren reports whether the packet is in a hole that no child has asked for yet.
func (s *Stream) isLeftToChildren(sequence uint64) bool {
	return slices.ContainsFunc(s.repair.holes, func(h hole) bool {
		return h.dueAt == monotime.Never && h.bounds.From <= sequence && sequence < h.bounds.To
	})
}

// trackLateStart must precede the fetch for a child that subscribes at sequence. A failover needs nothing from before a full cache.
func (s *Stream) trackLateStart(now monotime.Time, sequence uint64) {
	if base := s.log.Base(); sequence < base && base < s.log.Next() && now.Sub(s.log.SeenAt(base)) > plan.MaxGap {
		s.repair.catchUp = catchUp{end: max(s.repair.catchUp.end, base), purpose: wire.RepairSharedCatchUp}
	}
}

// hasLostPrimaryParent reports whether the parent that kept a gateway's backlog has not
// returned with its other links. Only a repair that goes first can then save the packets.
func (s *Stream) hasLostPrimaryParent(now monotime.Time) bool {
	return s.output != nil && now.Sub(s.repair.catchUp.startedAt) > plan.DetectionTime &&
		slices.ContainsFunc(s.routes, func(r *route) bool { return r.primary.state == protection.Blocked })
}

func (s *Stream) getRepairPurpose(now monotime.Time, missing streamlog.Range) wire.RepairPurpose {
	if missing.To > s.repair.catchUp.end || s.hasLostPrimaryParent(now) {
		return wire.RepairLoss
	}
	childCount := 0
	for _, branch := range s.branches {
		if branch.flow.Class() <= scheduler.Uncovered {
			childCount++
		}
	}
	if childCount > 1 || (s.output != nil && s.isTransit) { // a gateway may feed its partner at any time
		return wire.RepairSharedCatchUp
	}
	return s.repair.catchUp.purpose
}

// isCatchingUpInPair reports whether the node is a gateway of a pair that still lacks what it missed. It then also asks
// its partner, whose link has the capacity to spare, so that it can soon replace that partner.
func (s *Stream) isCatchingUpInPair() bool {
	return s.output != nil && s.isTransit && s.output.next < s.repair.catchUp.end
}
