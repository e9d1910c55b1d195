package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// catchUp marks the packets that a node fetches only for a gateway that was paused or cut off.
//
// That gateway may lack seconds of the stream, which only the source still has. On a full link, resending
// them first would put the stream's other receivers as far behind, although nothing failed for them (P2).
type catchUp struct {
	// end is the sequence after those packets.
	end     uint64
	purpose wire.RepairPurpose
}

// trackCatchUp must precede the fetch for request. Only what the log no longer has counts as a
// catch-up, because another child may need any of the newer packets in time.
func (s *Stream) trackCatchUp(branch *branch, request wire.RepairRequest) {
	if request.Purpose == wire.RepairSharedCatchUp {
		branch.cursor.DeferBefore(request.From.Sequence + uint64(request.Count))
	}
	if request.Purpose != wire.RepairLoss && request.From.Sequence < s.log.Base() {
		s.repair.catchUp = catchUp{end: max(s.repair.catchUp.end, s.log.Base()), purpose: request.Purpose}
	}
}

func (s *Stream) getRepairPurpose(missing streamlog.Range) wire.RepairPurpose {
	if missing.To > s.repair.catchUp.end {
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
