package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// maxProgressSkew is how far one gateway's playout may be behind its partner's. A handover then pauses the outputs well within P3.
const maxProgressSkew = plan.MaxGap / 2

// siteProgress is what a gateway has sent under one lease, and what it keeps.
type siteProgress struct {
	// queue adds no latency. It paces the backlog after a takeover or a handover.
	queue playout.Backlog
	// handoverDelay is how much of the queue's delay comes from waiting for an earlier booking.
	handoverDelay time.Duration
	timeline      streampos.Timeline
	// sentThrough is how far either gateway has sent, and missedThrough how far this one may lack messages.
	sentThrough, missedThrough streampos.Position
	// idleThrough precedes every message that this gateway has yet to send.
	idleThrough streampos.Position
	unsent      []unsentMessage
	unconfirmed []writtenBatch
	monitor     progressMonitor
	// hasGap is set from a discontinuity at this gateway to the next message.
	hasGap bool
}

func (p *siteProgress) clone() siteProgress {
	clone := *p
	clone.queue = p.queue.Clone()
	clone.timeline = p.timeline.Clone()
	clone.unsent = slices.Clone(p.unsent)
	clone.unconfirmed = slices.Clone(p.unconfirmed)
	return clone
}

// progressMonitor compares a standby's playout with the holder's progress. It finds a gateway
// that is alive but late, whatever the cause: its loop, its path or the backlog of an outage.
type progressMonitor struct {
	// playedThrough is how far the playout buffer has released the stream.
	playedThrough streampos.Position
	// sample was the progress at sampledAt. matchedAt is the sampledAt of the latest sample that playedThrough has reached.
	sample               streampos.Position
	sampledAt, matchedAt monotime.Time
	// progress has not changed since advancedAt, and this gateway has not been the sender since then.
	progress   streampos.Position
	advancedAt monotime.Time
}

// compareProgress takes the messages that the playout buffer has just released.
func (s *siteOutputs) compareProgress(now monotime.Time, released []playout.Message) {
	m := &s.monitor
	if s.receiver.playout.Len() == 0 {
		m.playedThrough = s.receiver.position
	} else if len(released) > 0 {
		m.playedThrough = released[len(released)-1].Position
	}
	isMatched := s.timeline.Covers(m.playedThrough, m.sample)
	if isMatched {
		m.matchedAt = m.sampledAt
	}
	hasClaim := s.lease.HasCurrentClaim()
	if hasClaim && (isMatched || now.Sub(m.sampledAt) > maxProgressSkew) {
		m.sample, m.sampledAt = s.sentThrough, now
	}
	if s.sentThrough != m.progress || s.isSending || !hasClaim {
		m.progress, m.advancedAt = s.sentThrough, now
	}
}

// synchronizeLatency gives the standby the holder's latency. That follows a change gradually, whereas a new buffer starts at its end.
func (s *siteOutputs) synchronizeLatency() {
	buffer, claimed := &s.receiver.playout, time.Duration(s.lease.GetPartnerClaim().LatencyMs)*time.Millisecond
	hasOwnDecoder := len(s.receiver.timedOutputs) > 0 && buffer.HasReleased()
	isHoldersClaim := s.isHeldByPartner() && s.lease.HasCurrentClaim() && s.lease.IsAcknowledged() // a holder that has restarted claims no term
	if claimed != 0 && (claimed-buffer.GetLatency()).Abs() > plan.HeartbeatInterval && isHoldersClaim && !hasOwnDecoder {
		buffer.SetLatency(claimed)
	}
	s.lease.LatencyMs = uint16(buffer.GetLatency().Milliseconds())
}

// isBehindHolder reports whether a handover to this gateway could pause the outputs for more than maxProgressSkew.
func (s *siteOutputs) isBehindHolder(now monotime.Time) bool {
	return s.sentThrough.Offset != 0 && now.Sub(s.monitor.matchedAt) > maxProgressSkew
}

// isHolderStalled reports whether the partner has sent nothing for maxProgressSkew, although this gateway could have.
// The first holder got the lease without a comparison, and may be advancing through a backlog that precedes the outputs' start.
func (s *siteOutputs) isHolderStalled(now monotime.Time) bool {
	isAdvancing := now.Sub(s.monitor.advancedAt) <= maxProgressSkew && s.lease.GetTerm() != 1
	return !isAdvancing && s.queue.GetDelay(now)-s.handoverDelay > maxProgressSkew
}

// getPlayoutStart returns the position just ahead of the playout buffer, or zero if that is empty.
func (r *Receiver) getPlayoutStart() streampos.Position {
	for first := range r.playout.IterateMessages() {
		first.Position.Offset--
		return first.Position
	}
	return streampos.Position{}
}

// isPartnerUnawareOfProgress reports whether the partner has claimed its rank before it got any claim of the holder.
func (s *siteOutputs) isPartnerUnawareOfProgress() bool {
	return s.sentThrough.Epoch != 0 && s.lease.HasCurrentClaim() && s.lease.GetPartnerClaim().Term == 0
}

// recordIdlePosition takes a position that precedes every message which is yet to enter the playout buffer.
func (s *siteOutputs) recordIdlePosition(position streampos.Position) {
	if s.receiver.playout.Len()+s.queue.Len() == 0 {
		s.idleThrough = position
	}
}
