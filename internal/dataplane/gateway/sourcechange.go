package gateway

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sourceChange is a receiver's progress through a change of the gateway that originates its stream.
// The first record of the new epoch tells whether that replays the same RTP flow or has another encoder.
type sourceChange struct {
	// isPending is set until that record.
	isPending bool
	replay    rtp.ReplayFilter
}

// completeSourceChange runs before each record. isReplay is set for framing.SignalReplayStarted.
func (r *receiver) completeSourceChange(now monotime.Time, isReplay bool) {
	switch {
	case isReplay:
		r.change.replay.StartReplay()
	case r.change.isPending:
		r.playout.ResetClock()
		r.notifySourceSwitch(now)
	}
	r.change.isPending = false
}

func (r *receiver) notifySourceSwitch(now monotime.Time) {
	if r.change.replay.EndReplay(); r.delivered.isActive {
		r.notifyOutputs(now, EventSourceSwitch)
	}
}

// filterReplay reports whether message is new to this receiver.
func (r *receiver) filterReplay(now monotime.Time, ingest framing.Timestamp, message []byte) bool {
	isNew, followsGap := r.change.replay.FilterMessage(uint32(ingest), message)
	if followsGap {
		r.playout.ResetClock() // what is missing may include a change of the clock
		r.notifyOutputs(now, EventLoss)
	}
	return isNew
}
