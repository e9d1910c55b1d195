// Package restoration decides how a node gets a stream again that its parents have stopped delivering (I17).
//
// The package does no I/O and reads no clock. Package forwarding derives the inputs and sends the frames.
package restoration

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// NoticeTime is the silence after which a node tells its children. It exceeds the 60 ms in which a source announces a pause.
	NoticeTime = 70 * time.Millisecond
	// AskTime is the silence after which a node that nothing holds off first asks.
	AskTime = plan.DetectionTime
	// AttemptTime is how long a new feed has for its first packet.
	AttemptTime = plan.MaxGap - plan.MaxLateness
	// Each level of a starved subtree holds the next one off for levelTime more, until maxHoldOff after the last packet.
	levelTime  = 200 * time.Millisecond
	maxHoldOff = 600 * time.Millisecond
	// The time between two queries is the silence divided by backoffDivisor, within these limits.
	minQueryInterval = 60 * time.Millisecond
	maxQueryInterval = 500 * time.Millisecond
	backoffDivisor   = 4
)

// Notice is what a starved parent has told a child. The zero value is none.
type Notice struct {
	IsSet bool
	// HoldEnd is the time until which the child should not ask. IsLate is that of wire.Starved.
	HoldEnd monotime.Time
	IsLate  bool
}

// Replaces reports whether a child that has previous needs n too.
func (n Notice) Replaces(now monotime.Time, previous Notice) bool {
	change := max(n.HoldEnd, now).Sub(max(previous.HoldEnd, now))
	return !previous.IsSet || change.Abs() > AskTime
}

// Feed is a parent on which the node relies, over a link that is not down.
type Feed struct {
	IsPrimary bool
	// StartedAt is when the node began to rely on the parent, or zero if that has delivered since.
	StartedAt monotime.Time
	// IsSuspected is set if the link may be about to go down.
	IsSuspected bool
	Notice      Notice
}

// Situation is the input of a Monitor.
type Situation struct {
	Feeds []Feed
	// IsLate is set if the node or a parent is overloaded.
	IsLate bool
	// IsPassive is set at a node that only carries the stream for the detours of others. Those ask for themselves.
	IsPassive bool
}

// Actions is the output of a Monitor.
type Actions struct {
	// Notice is for every child.
	Notice Notice
	// QueryNumber, if not zero, makes the node ask. It counts from 1 in each silence.
	QueryNumber int
	Deadline    monotime.Time
}

// Monitor follows one silence of a stream at a node.
//
// A whole subtree notices a silence at once, and only its top should act. The top cannot be sure of that: its
// parent may be the failed relay, and know nothing of it. So the top two levels ask, and hold the others off.
type Monitor struct {
	// Since is the start of the silence.
	Since      monotime.Time
	queryAt    monotime.Time
	queryCount int
}

// HasAsked reports whether the node has sent a query in this silence.
func (m *Monitor) HasAsked() bool { return m.queryCount > 0 }

// GetQueryInterval returns the time between a query at now and the next one.
func (m *Monitor) GetQueryInterval(now monotime.Time) time.Duration {
	return min(max(now.Sub(m.Since)/backoffDivisor, minQueryInterval), maxQueryInterval)
}

// Step must run at Actions.Deadline and after each change of the situation, from NoticeTime after Since.
func (m *Monitor) Step(now monotime.Time, situation Situation) Actions {
	if situation.IsLate {
		return Actions{Notice: Notice{IsSet: true, HoldEnd: now.Add(2 * AttemptTime), IsLate: true}, Deadline: now.Add(AttemptTime)}
	}
	holdEnd, lateEnd := m.computeHoldEnds(situation.Feeds)
	if now < lateEnd {
		return Actions{Notice: Notice{IsSet: true, HoldEnd: lateEnd, IsLate: true}, Deadline: lateEnd}
	}
	if situation.IsPassive {
		return Actions{Notice: Notice{IsSet: true, HoldEnd: holdEnd}, Deadline: monotime.Never}
	}
	actions := Actions{Notice: m.computeNotice(situation.Feeds), Deadline: max(m.Since.Add(AskTime), m.queryAt, holdEnd)}
	if now >= actions.Deadline {
		m.queryCount++
		m.queryAt = now.Add(m.GetQueryInterval(now))
		actions.QueryNumber = m.queryCount
		actions.Deadline = m.queryAt
	}
	return actions
}

// computeHoldEnds returns until when any feed may yet deliver, and until when one waits for a node that lags.
func (m *Monitor) computeHoldEnds(feeds []Feed) (holdEnd, lateEnd monotime.Time) {
	for _, feed := range feeds {
		attemptEnd := max(m.Since, feed.StartedAt).Add(AttemptTime)
		switch notice := feed.Notice; {
		case notice.IsLate:
			lateEnd = max(lateEnd, notice.HoldEnd)
		case notice.IsSet && feed.IsPrimary:
			holdEnd = max(holdEnd, notice.HoldEnd)
		case notice.IsSet: // Two starved nodes can each be on the other's detour.
			holdEnd = max(holdEnd, min(notice.HoldEnd, attemptEnd))
		case feed.StartedAt != 0 && !feed.IsSuspected:
			holdEnd = max(holdEnd, attemptEnd)
		}
	}
	return holdEnd, lateEnd
}

// computeNotice holds the children off if the fault is known to lie above this node, and something may remedy it.
func (m *Monitor) computeNotice(feeds []Feed) Notice {
	hasPrimary, hasOther := false, false
	for _, feed := range feeds {
		if feed.IsPrimary && feed.Notice.IsSet {
			return m.buildHoldOff(feed.Notice.HoldEnd)
		}
		hasPrimary = hasPrimary || (feed.IsPrimary && !feed.IsSuspected)
		hasOther = hasOther || (!feed.IsPrimary && !feed.IsSuspected)
	}
	if hasOther && !hasPrimary {
		return m.buildHoldOff(0)
	}
	return Notice{IsSet: true}
}

func (m *Monitor) buildHoldOff(ownHoldEnd monotime.Time) Notice {
	return Notice{IsSet: true, HoldEnd: min(max(m.Since.Add(AskTime), ownHoldEnd).Add(levelTime), m.Since.Add(maxHoldOff))}
}
