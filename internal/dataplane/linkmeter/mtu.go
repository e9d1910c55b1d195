package linkmeter

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A size is too large if maxProbeCount probes in a row get no response within a round trip and probeTimeout.
	maxProbeCount = 3
	probeTimeout  = 200 * time.Millisecond
)

// mtuSearch tries the largest size, and bisects if that fails.
type mtuSearch struct {
	passedSize, failedSize, size int
	probeCount                   int
	// isAnnounced is set once a query has told the peer that the next one may be lost.
	isAnnounced bool
	// probeSentAt is zero unless a probe is in flight.
	probeSentAt monotime.Time
}

func newMTUSearch(passedSize int) mtuSearch {
	return mtuSearch{passedSize: passedSize, failedSize: api.MaxLinkPacketSize + 1, size: api.MaxLinkPacketSize}
}

// takeProbe returns the size and the announcement of the query that leaves now.
func (s *mtuSearch) takeProbe(now monotime.Time) (packetSize int, mayCauseLoss bool) {
	switch {
	case s.probeSentAt != 0:
		return 0, false
	case !s.isAnnounced:
		s.isAnnounced = true
		return 0, true
	}
	s.probeSentAt, s.isAnnounced = now, false
	s.probeCount++
	return s.size, false
}

// receive takes the response to the query that left at sentAt.
func (s *mtuSearch) receive(sentAt monotime.Time) {
	if sentAt == s.probeSentAt {
		s.passedSize = s.size
		s.selectSize()
	}
}

func (s *mtuSearch) update(now monotime.Time, roundTrip time.Duration) (isDone bool) {
	if s.probeSentAt != 0 && now.Sub(s.probeSentAt) >= roundTrip+probeTimeout {
		if s.probeSentAt = 0; s.probeCount == maxProbeCount {
			s.failedSize = s.size
			s.selectSize()
		}
	}
	return s.passedSize+1 >= s.failedSize
}

func (s *mtuSearch) selectSize() {
	s.size, s.probeCount, s.probeSentAt = (s.passedSize+s.failedSize)/2, 0, 0
}
