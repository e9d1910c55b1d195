package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// sourceChange is a receiver's progress through a change of the gateway that originates its stream.
// The first record of the new epoch tells whether that replays the same RTP flow or has another encoder.
type sourceChange struct {
	// isPending is set until that record.
	isPending bool
	replay    rtp.ReplayFilter
	// replayedAt is the time of the latest framing.SignalReplayStarted.
	replayedAt monotime.Time
}

// completeSourceChange runs before each record. isReplay is set for framing.SignalReplayStarted.
func (r *Receiver) completeSourceChange(now monotime.Time, isReplay bool) {
	switch {
	case isReplay:
		r.change.replay.StartReplay()
		r.change.replayedAt = now
	case r.change.isPending:
		r.playout.ResetClock()
		r.notifySourceSwitch(now)
	}
	r.change.isPending = false
}

func (r *Receiver) notifySourceSwitch(now monotime.Time) {
	if r.change.replay.EndReplay(); r.delivered.IsActive {
		r.notifyOutputs(now, driver.EventSourceSwitch)
	}
}

// filterReplay reports whether message is new to this receiver.
func (r *Receiver) filterReplay(now monotime.Time, ingest framing.Timestamp, message []byte) bool {
	isNew, followsGap := r.change.replay.FilterMessage(uint32(ingest), message)
	if followsGap {
		r.playout.ResetClock() // what is missing may include a change of the clock
		r.notifyOutputs(now, driver.EventLoss)
	}
	return isNew
}

// overlapFilter belongs to an output that has passed from one booking to the next. Each source gateway of a merged stream
// divides the flow by its own input's arrivals, so after a takeover at that instant the two bookings overlap by the skew.
type overlapFilter struct {
	// earlier is a copy of the earlier booking's state. It is nil from the first message that is new.
	earlier   *sourceChange
	expiresAt monotime.Time
}

func newOverlapFilter(earlier, later *Receiver) overlapFilter {
	const maxOverlap = api.HighestMaxSkewMs*time.Millisecond + plan.MaxGap
	if !earlier.stream.IsBookedBefore(&later.stream.Period) {
		return overlapFilter{}
	}
	filter := overlapFilter{earlier: new(earlier.change), expiresAt: earlier.env.PlayedAt.Add(later.playout.GetLatency() + maxOverlap)}
	if earlier.delivered.LastMessageAt.Sub(earlier.change.replayedAt) > maxOverlap {
		filter.earlier.replayedAt = 0
	}
	return filter
}

// filterMessages returns the messages of later that the earlier booking has not sent. It does not modify messages.
func (f *overlapFilter) filterMessages(now monotime.Time, later *Receiver, messages []playout.Message) []playout.Message {
	if f.earlier == nil || len(messages) == 0 {
		return messages
	}
	if hasReplay := f.earlier.replayedAt != 0 || later.change.replayedAt != 0; hasReplay && now < f.expiresAt {
		firstNew := slices.IndexFunc(messages, func(message playout.Message) bool { return !f.earlier.replay.IsRecentCopy(message.Data) })
		if firstNew < 0 {
			return nil
		}
		messages = messages[firstNew:]
	}
	f.earlier = nil
	return messages
}
