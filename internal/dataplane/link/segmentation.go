package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// segmentProbeCount pairs are tried for each key. They are few, because the peer counts a corrupt one as loss.
	segmentProbeCount    = 3
	segmentProbeInterval = time.Second
)

// segmentationTest decides whether a link's datagrams may use segmentation offload (GSO). Some
// drivers corrupt such datagrams without an error, while single ones pass. A link that comes up
// therefore sends singly, until the peer acknowledges a pair of probes that the host has segmented.
type segmentationTest struct {
	hasPassed bool
	sentCount int
	sentAt    monotime.Time
	// secondProbeCounter is the counter that completes the peer's pair.
	secondProbeCounter uint64
	isAckDue           bool
}

// HasFailedSegmentation reports whether the link works but has lost every segmented probe.
func (s *Session) HasFailedSegmentation(now monotime.Time) bool {
	test := &s.segmentation
	return !test.hasPassed && test.sentCount == segmentProbeCount && now.Sub(test.sentAt) >= segmentProbeInterval
}

func (s *Session) pollSegmentation(now monotime.Time) {
	test := &s.segmentation
	if s.health == Down {
		test.hasPassed, test.sentCount, test.sentAt = false, 0, 0
		return
	}
	if test.isAckDue {
		test.isAckDue = false
		s.recordSend(now, s.sendAlone(wire.AppendSegmentAck(nil), test.hasPassed))
	}
	if test.hasPassed || test.sentCount == segmentProbeCount || now.Sub(test.sentAt) < segmentProbeInterval {
		return
	}
	test.sentCount, test.sentAt = test.sentCount+1, now
	// They bypass recordSend, so that the peer does not take their loss for an MTU black hole.
	for range 2 {
		s.sendAlone(wire.AppendSegmentProbe(nil), true)
	}
}

func (t *segmentationTest) receiveProbe(counter uint64) {
	if counter == t.secondProbeCounter {
		t.isAckDue = true
	}
	t.secondProbeCounter = counter + 1
}
