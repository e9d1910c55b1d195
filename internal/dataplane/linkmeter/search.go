package linkmeter

import "time"

const (
	// A short trial only has to find a large excess. A long one also finds a small one, and outlasts most policers' buckets.
	shortTrialTime = 80 * time.Millisecond
	longTrialTime  = time.Second

	// The rate rises by at most maxGrowth, and by so little that the excess queues for
	// at most maxOvershoot in the time that congestion takes to reach the detector.
	maxGrowth    = 0.25
	maxOvershoot = 10 * time.Millisecond
	// After a failure the rate falls to no less than backoffFactor times itself.
	backoffFactor = 0.8
	// The search ends when its bounds differ by resolution.
	resolution = 0.04
)

// rateSearch chooses the rate of each trial. It raises the rate in short trials until one fails, and then bisects in long
// ones. A rate has failed only if it fails twice in a row, because a stall of either node can also end a trial.
type rateSearch struct {
	rateBps, maxBps, growth float64
	// passedBps is the highest rate that the link has sustained, and failedBps the lowest that has failed, or zero.
	passedBps, failedBps float64
	isRepeating          bool
}

func newRateSearch(loadBps, maxBps int64, roundTrip time.Duration) rateSearch {
	growth := 1 + min(maxGrowth, maxOvershoot.Seconds()/(roundTrip+delaySampleCount*queryInterval).Seconds())
	return rateSearch{rateBps: min(growth*float64(loadBps), float64(maxBps)), maxBps: float64(maxBps), growth: growth, passedBps: float64(loadBps)}
}

func (s *rateSearch) isAtMaximum() bool { return s.rateBps >= s.maxBps }

func (s *rateSearch) hasConverged() bool {
	return s.failedBps > 0 && s.failedBps <= (1+resolution)*s.passedBps
}

func (s *rateSearch) isTrialLong() bool { return s.isRepeating || s.failedBps > 0 || s.isAtMaximum() }

func (s *rateSearch) getTrialTime() time.Duration {
	if s.isTrialLong() {
		return longTrialTime
	}
	return shortTrialTime
}

func (s *rateSearch) recordPass() {
	if s.isTrialLong() {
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
	if s.isRepeating = false; s.failedBps == 0 {
		s.rateBps = min(s.growth*s.rateBps, s.maxBps)
	} else {
		s.rateBps = max((s.passedBps+s.failedBps)/2, backoffFactor*s.failedBps)
	}
}
