package input

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// mergeChange lets a merge start and end on air (I4), although its backup input may be ahead of the primary one or behind it.
type mergeChange struct {
	// ended is a merge that an update has ended at endedAt. It runs on for its skew, in which the input
	// that remains fills its holes and repeats what it has published.
	ended   *mergePoint
	endedAt monotime.Time
	// last is the latest RTP packet that the stream has published without a merge, and lastArrival that of any message.
	last        rtp.ID
	lastArrival monotime.Time
	classifier  rtp.Classifier
}

// endMerge precedes the removal of the pipeline's merge, if it has one.
func (p *Pipeline) endMerge(now monotime.Time) {
	if merge := p.findMergePoint(); merge != nil && merge.merger != nil {
		p.change = mergeChange{ended: merge, endedAt: now}
	}
}

// publishUnmerged passes a record of the input from to the packer of local.
func (p *Pipeline) publishUnmerged(local, from *Source, record inputRecord, message []byte) {
	change, class := &p.change, rtp.Class{}
	if record.signal == 0 {
		class = change.classifier.Classify(message)
		change.last, change.lastArrival = class.ID, record.arrival
	}
	if change.ended != nil && from == local && class.Kind != rtp.KindOther && record.arrival.Sub(change.endedAt) <= highestMaxSkew {
		change.ended.acceptInput(from, record.arrival, message)
		return
	}
	change.flushMerge()
	local.appendRecord(record, message)
}

func (c *mergeChange) flushMerge() {
	if c.ended != nil {
		c.ended.merger.Release(monotime.Never)
		c.ended = nil
	}
}

// stepMerge runs the timers of an ended merge, and returns the next one.
func (c *mergeChange) stepMerge(now monotime.Time) monotime.Time {
	if c.ended == nil {
		return monotime.Never
	}
	return c.ended.merger.Release(now)
}

// startOnAir starts a merge after the latest packet that the stream has published without it.
func (m *mergePoint) startOnAir(now monotime.Time) {
	change := &m.selector.pipeline.change
	if ended := change.ended; ended != nil {
		change.flushMerge()
		change.last, change.lastArrival = ended.merger.GetLast(), max(change.lastArrival, change.endedAt)
	}
	m.hasStreamClock = false
	if m.start(now); now.Sub(change.lastArrival) < health.LossTimeout {
		m.safe, m.safeAt = change.last, now
		m.merger.Resume(now, m.safe, highestMaxSkew)
		m.inputs[primaryIndex].classifier, m.inputs[backupIndex].classifier = change.classifier, change.classifier
	}
}

// followEndedMerge keeps a standby's ended merge until the partner has ended its own, and has had the time to hand the
// lease over. A partner without a signal does that at once, because the stream has depended on this gateway's input.
func (s *selector) followEndedMerge(now monotime.Time) {
	if ended := s.endedMerge; ended != nil {
		if ended.followPartner(now); now.Sub(ended.safeAt) > plan.MaxLateness {
			s.endedMerge = nil
		}
	}
}

// replayEndedMerge starts an epoch with the packets that the partner's merge may have missed.
func (s *selector) replayEndedMerge(now monotime.Time) {
	if ended := s.endedMerge; ended != nil {
		ended.start(now)
		s.endedMerge, s.pipeline.change = nil, mergeChange{ended: ended, endedAt: now}
	}
}
