package output

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// heldRecord describes a packet that a receiver holds, or a discontinuity if it has no payload.
type heldRecord struct {
	position      streampos.Position
	discontinuity forwarding.Discontinuity
}

// ReleaseHeld passes on the packets that have arrived during a hold.
func (r *Receiver) ReleaseHeld(now monotime.Time) {
	// This step opens the outputs that were added during the hold, so that they miss nothing.
	r.onlyFlushes = false
	r.activate()
	r.step(now)
	if r.held.HasGap {
		oldest, _ := r.held.Peek()
		if r.held.HasGap = false; oldest.position.Epoch != r.position.Epoch {
			r.playout.ResetClock()
		}
		r.skipTo(now, oldest.position, forwarding.Discontinuity{Reason: forwarding.ReasonLost})
	}
	for r.held.Len() > 0 {
		if record, payload := r.held.Pop(); len(payload) > 0 {
			r.unpack(now, record.position, payload)
		} else {
			r.skipTo(now, record.position, record.discontinuity)
		}
	}
}
