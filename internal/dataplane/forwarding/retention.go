package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// retentionTime is how much a log can hold beyond the stream's burst.
	retentionTime = 2 * time.Second
	// relayCacheTime covers the replay after a failover, with the longest gap and path difference.
	relayCacheTime = 450 * time.Millisecond
)

// relayCache decides how much of its log a relay keeps. The source keeps the whole
// retention and a relay asks further up for what it lacks, so a relay needs only
// what a failover replays: relayCacheTime, plus what may be queued downstream.
type relayCache struct {
	nanosecondsPerByte float64
	// drainedAt is when a link that gives the stream only its reserved rate has sent every packet.
	drainedAt monotime.Time
	// extraTime is kept beyond relayCacheTime until extraTimeEnd.
	extraTime    time.Duration
	extraTimeEnd monotime.Time
	// heldAt is the result of findOldestInterruption. What the relay had then stays in its log.
	heldAt monotime.Time
}

func (c *relayCache) recordPacket(now monotime.Time, wireSize int) {
	c.drainedAt = max(c.drainedAt, now) + monotime.Time(float64(wireSize)*c.nanosecondsPerByte)
	c.extend(now, c.drainedAt.Sub(now))
}

// extend keeps the packets that the log now has for extraTime longer than usual.
func (c *relayCache) extend(now monotime.Time, extraTime time.Duration) {
	if now >= c.extraTimeEnd {
		// What was left out below is at most half as long.
		c.extraTime /= 2
		c.extraTimeEnd = now.Add(relayCacheTime + c.extraTime)
	}
	if extraTime > c.extraTime/2 {
		c.extraTime, c.extraTimeEnd = max(c.extraTime, extraTime), max(c.extraTimeEnd, now.Add(relayCacheTime+extraTime))
	}
}

func (s *Stream) getRetention() time.Duration { return s.entry.Burst + retentionTime }

// findOldestInterruption returns when the relay lost the link to a child that may still
// resume, or monotime.Never. That child then gets its backlog in order, and no other link carries it again (I14).
func (s *Stream) findOldestInterruption(now monotime.Time) monotime.Time {
	oldest := monotime.Never
	for _, route := range s.routes {
		for index := range route.children {
			if at := route.children[index].interruptedAt; at != 0 && now.Sub(at) < retentionTime {
				oldest = min(oldest, at)
			}
		}
	}
	return oldest
}

// evictPackets bounds the log of a node that has children.
func (s *Stream) evictPackets(now monotime.Time) {
	s.log.EvictExpired(now)
	if s.source != nil || s.output != nil { // the partner of a receiving gateway catches up from it
		return
	}
	firstNeeded := s.log.Next()
	for _, branch := range s.branches {
		if branch.flow.Class() != scheduler.Standby {
			firstNeeded = min(firstNeeded, branch.cursor.FirstUnsent())
		}
	}
	for _, hole := range s.repair.holes {
		if hole.dueAt != monotime.Never {
			firstNeeded = min(firstNeeded, hole.bounds.From)
		}
	}
	s.log.Release(firstNeeded, min(now.Add(-s.cache.extraTime), s.cache.heldAt).Add(-relayCacheTime))
}
