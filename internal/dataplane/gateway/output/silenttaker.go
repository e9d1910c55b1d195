package output

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// takerSilence is the time in which another stream has taken an output of a live stream, and sends nothing to it.
// The taker's own verdict cannot tell that, because a stream without a start is due only from its first message.
type takerSilence struct {
	// since is zero while every taker sends. isFailure is set from health.LossTimeout after that.
	since     monotime.Time
	isFailure bool
}

// hasSilentTaker is false at the standby gateway of a site's output, and for a taker that is suspended or has ended.
func (o *Interval) hasSilentTaker(now monotime.Time) bool {
	taker := o.FindTaker()
	if taker == nil || o.isIdle() || (taker.Owner.site != nil && !taker.Owner.site.isSending) {
		return false
	}
	return taker.Owner.receiver.Recorder.IsSilent(now)
}

// sampleTakers records a silent taker from start to now. It returns the time from which the outputs that are taken lack a record.
func (r *Receiver) sampleTakers(start, now monotime.Time, outputs []*Interval) monotime.Time {
	silence := &r.Recorder.takerSilence
	for _, output := range outputs {
		if !r.Recorder.IsOnAir() || !output.hasSilentTaker(now) {
			continue
		}
		silence.since = cmp.Or(silence.since, start)
		silence.isFailure = now.Sub(silence.since) >= health.LossTimeout
		if silence.isFailure {
			r.Recorder.RecordOutputFailure(silence.since, now, 0, api.DescribeSilentTaker(output.GetTakerID()))
		}
		return now
	}
	if silence.since != 0 && !silence.isFailure {
		start = silence.since
	}
	*silence = takerSilence{}
	return start
}
