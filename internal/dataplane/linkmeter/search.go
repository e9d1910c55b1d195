package linkmeter

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// A rising trial only has to find a large excess, and a bisecting one a small excess. The
	// final trial also has to empty a deep bucket, which lets a policer pass more than its rate for a time.
	risingTrialTime    = 80 * time.Millisecond
	bisectingTrialTime = time.Second
	finalTrialTime     = 4 * time.Second
	// On a thin link, one packet is a long queue. A trial must last minTrialPacketCount packets to tell an excess from that.
	minTrialPacketCount = 16

	// The rate rises by at most maxGrowth, and by so little that the excess queues for
	// at most maxOvershoot in the time that congestion takes to reach the detector.
	maxGrowth    = 0.25
	maxOvershoot = 10 * time.Millisecond
	// After a failure the rate falls to no less than backoffFactor times itself.
	backoffFactor = 0.8
	// The bisection ends when its bounds differ by resolution.
	resolution = 0.04
)

// rateSearch chooses the rate of each trial. It raises the rate until a trial fails, bisects, and confirms the result in a
// final trial. A rate has failed only if it fails twice in a row, because a stall of either node can also end a trial.
type rateSearch struct {
	// loadBps is the link's rate without padding.
	loadBps, rateBps, maxBps, growth float64
	// passedBps is the highest rate that the link has sustained, and failedBps the lowest that has failed, or zero.
	passedBps, failedBps      float64
	isRepeating, hasConverged bool
}

func newRateSearch(loadBps, maxBps int64, roundTrip time.Duration) rateSearch {
	s := rateSearch{loadBps: float64(loadBps), rateBps: float64(loadBps), passedBps: float64(loadBps), maxBps: float64(maxBps)}
	s.growth = 1 + min(maxGrowth, maxOvershoot.Seconds()/(roundTrip+delaySampleCount*queryInterval).Seconds())
	s.selectRate()
	return s
}

// isFinalTrial reports whether the test ends if the current trial passes.
func (s *rateSearch) isFinalTrial() bool { return s.hasConverged || s.rateBps >= s.maxBps }

// isExhausted reports that no rate above the link's own load is left to try.
func (s *rateSearch) isExhausted() bool { return s.hasConverged && s.rateBps <= s.loadBps }

func (s *rateSearch) getTrialTime() time.Duration {
	switch {
	case s.isFinalTrial():
		return finalTrialTime
	case s.isRepeating || s.failedBps > 0:
		return bisectingTrialTime
	}
	return max(risingTrialTime, minTrialPacketCount*s.getPacketTime())
}

// getPacketTime returns the transmission time of the largest packet at the rate of the current trial.
func (s *rateSearch) getPacketTime() time.Duration {
	return time.Duration(8 * api.MaxLinkPacketSize * float64(time.Second) / s.rateBps)
}

func (s *rateSearch) recordPass() {
	if s.getTrialTime() >= bisectingTrialTime {
		s.passedBps = s.rateBps
	}
	s.selectRate()
}

func (s *rateSearch) recordFailure() {
	if !s.isRepeating {
		s.isRepeating = true
		return
	}
	s.failedBps = s.rateBps
	s.selectRate()
}

func (s *rateSearch) selectRate() {
	switch s.isRepeating = false; {
	case s.failedBps == 0:
		s.rateBps = min(s.growth*s.rateBps, s.maxBps)
	case s.hasConverged:
		s.rateBps *= 1 - resolution
	case s.failedBps <= (1+resolution)*s.passedBps:
		s.rateBps, s.hasConverged = s.passedBps, true
	default:
		s.rateBps = max((s.passedBps+s.failedBps)/2, backoffFactor*s.failedBps)
	}
}
