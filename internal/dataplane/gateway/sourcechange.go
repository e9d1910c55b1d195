package gateway

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sourceChange is a receiver's progress through a change of the gateway that originates its stream.
// The first record of the new epoch tells whether that replays the same RTP flow or has another encoder.
type sourceChange struct {
	// isPending is set until that record.
	isPending bool
	// last identifies the latest message, if it is RTP.
	last rtp.ID
	// replayEnd is set during a replay. It bounds the wait for a packet that follows last.
	replayEnd monotime.Time
}

// completeSourceChange runs before each record. isReplay is set for framing.SignalReplayStarted.
func (r *receiver) completeSourceChange(now monotime.Time, isReplay bool) {
	switch {
	case isReplay && r.change.last.IsValid:
		r.change.replayEnd = now.Add(r.stream.info.peakBurst + maxHoldTime)
	case !isReplay && r.change.isPending:
		r.playout.ResetClock()
		r.notifySourceSwitch(now)
	}
	r.change.isPending = false
}

func (r *receiver) notifySourceSwitch(now monotime.Time) {
	if r.change.replayEnd = 0; r.delivered.isActive {
		r.notifyOutputs(now, EventSourceSwitch)
	}
}

// filterReplay reports whether message is new to this receiver.
func (r *receiver) filterReplay(now monotime.Time, message []byte) bool {
	change, id := &r.change, rtp.ParseID(message)
	if change.replayEnd != 0 {
		if now < change.replayEnd && id.IsSameFlow(change.last) && !id.IsAfter(change.last) {
			return false
		}
		if change.replayEnd = 0; !id.Follows(change.last) {
			r.playout.ResetClock() // what is missing may include a change of the clock
			r.notifyOutputs(now, EventLoss)
		}
	}
	change.last = id
	return true
}
