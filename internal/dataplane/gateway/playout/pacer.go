package playout

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// catchUpSpeed is how much faster than its ingest a backlog is released.
	catchUpSpeed = 2
	// maxCatchUpSpacing keeps a backlog from reproducing the gap of a loss, which would stall the decoder again.
	maxCatchUpSpacing = 40 * time.Millisecond
	// peakRateFactor and minPeakBps limit the rate at which the sender's own bursts are reproduced.
	peakRateFactor = 4
	minPeakBps     = 80_000_000
	// messageOverhead approximates the extra room that a message takes in a socket buffer.
	messageOverhead = 256
	// pacerCredit is how much unused time carries over. It covers the event loop's
	// period, and keeps a batch within Linux's default socket buffer of 208 KiB.
	pacerCredit = 8 * time.Millisecond
	// maxPacingDelay bounds the latency and the memory that pacing adds.
	maxPacingDelay = time.Second
)

// pacer spreads out messages that become ready together, as after a failover or
// a repair, so that they do not overflow the decoder's socket buffer.
type pacer struct {
	nanosecondsPerByte float64
	// position is the virtual release time of the previous message.
	position monotime.Time
	// lateness is how long after it was due the batch of releasedAt began, and extraCredit adds to pacerCredit for that batch.
	releasedAt            monotime.Time
	lateness, extraCredit time.Duration
}

func (p *pacer) setRate(rateBps int64) {
	p.nanosecondsPerByte = 8e9 / float64(max(rateBps*peakRateFactor, minPeakBps))
}

// computeMinSpacing returns the duration of a message of size bytes at the peak rate.
func (p *pacer) computeMinSpacing(size int) time.Duration {
	return time.Duration(float64(size+messageOverhead) * p.nanosecondsPerByte)
}

// computeReleaseTime returns the earliest release of a message that was ingested spacing after the previous one.
func (p *pacer) computeReleaseTime(spacing, minSpacing time.Duration) monotime.Time {
	return p.position.Add(max(min(spacing/catchUpSpeed, maxCatchUpSpacing), minSpacing))
}

func (p *pacer) recordRelease(now, releaseAt, readyAt monotime.Time) {
	if now != p.releasedAt {
		// A loop that is late in every iteration needs larger batches to keep the stream's rate. One stall earns no credit.
		lateness := now.Sub(max(releaseAt, readyAt, p.releasedAt))
		p.releasedAt, p.lateness, p.extraCredit = now, lateness, min(lateness, p.lateness)/catchUpSpeed
	}
	p.position = max(releaseAt, now.Add(-pacerCredit-p.extraCredit))
}
