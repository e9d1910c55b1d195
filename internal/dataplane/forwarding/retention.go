package forwarding

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// legacyBacklogAge replaces nodeapi.Stream.BacklogAge below cluster version 4.
	legacyBacklogAge = 2 * time.Second
	// relayHoldTime is how long a parent holds its log for a relay that it has lost. That relay's children use their detours meanwhile.
	relayHoldTime = 2 * time.Second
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
	// packetAt is the time of the newest packet. The latest silence lasted from pausedAt to resumedAt.
	packetAt, pausedAt, resumedAt monotime.Time
}

func (c *relayCache) recordPacket(now monotime.Time, wireSize int) {
	if now.Sub(c.packetAt) >= plan.DetectionTime && c.packetAt != 0 {
		c.pausedAt = c.packetAt
		c.resumedAt = now
	}
	c.packetAt = now
	c.drainedAt = max(c.drainedAt, now) + monotime.Time(float64(wireSize)*c.nanosecondsPerByte)
	c.extend(now, c.drainedAt.Sub(now))
}

// getAgeReference returns the time from which the packets' age counts. They do not age during a silence, because
// a node that has missed the last of them learns of that only from the first one after it.
func (c *relayCache) getAgeReference(now monotime.Time) monotime.Time {
	if now.Sub(c.resumedAt) < relayCacheTime && c.resumedAt != 0 {
		return c.pausedAt
	}
	return c.packetAt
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

// getRetention returns the age up to which the source, and each node that a child still needs them from, keeps packets.
func (s *Stream) getRetention() time.Duration { return s.entry.Burst + s.getBacklogAge() }

func (s *Stream) getBacklogAge() time.Duration { return cmp.Or(s.entry.BacklogAge, legacyBacklogAge) }

// getHoldTime returns how long a parent holds its log for a child whose link is down.
func (s *Stream) getHoldTime(isReceiver bool) time.Duration {
	if isReceiver {
		return s.getBacklogAge()
	}
	return relayHoldTime
}

// findOldestInterruption returns when the relay lost the link to a child that may still
// resume, or monotime.Never. That child then gets its backlog in order, and no other link carries it again (I14).
func (s *Stream) findOldestInterruption(now monotime.Time) monotime.Time {
	oldest := monotime.Never
	for _, route := range s.routes {
		for index := range route.children {
			if arc := &route.children[index]; s.isHeldFor(now, arc) {
				oldest = min(oldest, arc.interruptedAt)
			}
		}
	}
	return oldest
}

func (s *Stream) isHeldFor(now monotime.Time, arc *child) bool {
	return arc.interruptedAt != 0 && now.Sub(arc.interruptedAt) < s.getHoldTime(arc.isReceiver)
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
	// Only the next Step knows whether the node has stalled since the previous one.
	reference := min(s.engine.steppedAt.Add(-s.cache.extraTime), s.cache.heldAt, s.cache.getAgeReference(now))
	s.log.Release(firstNeeded, reference.Add(-relayCacheTime))
}

// extendCaches follows a stall, in which a child may have declared its link down and discarded what was on its way.
func (e *Engine) extendCaches(now monotime.Time, stall time.Duration) {
	for _, stream := range e.timers {
		stream.cache.extend(now, stall)
	}
}
