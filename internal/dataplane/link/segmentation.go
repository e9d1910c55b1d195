package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A test has up to segmentProbeCount probes. They are few, because the peer counts a corrupt one as loss.
	segmentProbeCount = 3
	// segmentProbeInterval spaces the probes of a link without offload, and the tests of a link with it.
	segmentProbeInterval = time.Second
	// maxProbeBytes is less than the largest batch of the socket, so that a probe is one batch.
	maxProbeBytes = 64_000
	// A repeated test waits until the link has minIdleTime to spare, because a short probe would prove little.
	minIdleTime = 500 * time.Microsecond
)

// segmentationTest decides whether a link's datagrams may use segmentation offload (GSO). Some drivers corrupt or drop
// batches without an error, while single datagrams pass. A link that comes up therefore sends singly, until the peer
// acknowledges a probe: a batch as large as the link's largest. Loss repeats the test. See journal/segmentation-faults.md.
type segmentationTest struct {
	hasPassed bool
	// isRepeating is set from repeatedAt until the result of that test. The link keeps its offload meanwhile.
	isRepeating bool
	repeatedAt  monotime.Time
	sentCount   int
	sentAt      monotime.Time
	// largestBatchBytes is the most that the link has sent at once since a probe last passed.
	largestBatchBytes int

	// secondProbeCounter is the counter that completes the pair of frames at the end of the peer's probe.
	secondProbeCounter uint64
	isAckDue           bool
}

// HasFailedSegmentation reports whether the link works but has lost every segmented probe.
func (s *Session) HasFailedSegmentation(now monotime.Time) bool {
	test := &s.segmentation
	return !test.hasPassed && test.sentCount == segmentProbeCount && now.Sub(test.sentAt) >= segmentProbeInterval
}

// RecordPeerLoss tells the session that the peer has missed a datagram, for which offload may be the cause.
func (s *Session) RecordPeerLoss(now monotime.Time) {
	test := &s.segmentation
	isDue := test.repeatedAt == 0 || now.Sub(test.repeatedAt) >= segmentProbeInterval
	if isDue && test.hasPassed && !test.isRepeating && test.largestBatchBytes > 0 {
		test.isRepeating = true
		test.repeatedAt = now
		test.sentCount = 0
	}
}

func (s *Session) pollSegmentation(now monotime.Time) {
	test := &s.segmentation
	if s.health == Down {
		test.stopOffload()
		test.sentAt = 0
		return
	}
	if test.isAckDue {
		test.isAckDue = false
		s.recordSend(now, s.sendAlone(wire.AppendSegmentAck(nil), false))
	}
	switch {
	case !test.hasPassed:
		s.sendDueProbe(now, segmentProbeInterval)
	case s.HasOverloadedEnd():
		test.ignoreLoss(now) // Probes would add to the load (I14).
	case !test.isRepeating:
	case test.sentCount < segmentProbeCount:
		if s.outbox.idleBytes >= min(test.largestBatchBytes, s.computeLinkBytes(minIdleTime)) {
			s.sendDueProbe(now, HelloInterval)
		}
	case s.receivedAt.Sub(test.sentAt) > s.RoundTrip()+2*HelloInterval:
		test.stopOffload()
	}
}

// sendDueProbe bypasses recordSend, so that the peer does not take the probe's loss for an MTU black hole.
func (s *Session) sendDueProbe(now monotime.Time, interval time.Duration) {
	test := &s.segmentation
	if test.sentCount == segmentProbeCount || now.Sub(test.sentAt) < interval {
		return
	}
	test.sentCount++
	test.sentAt = now

	const sealSize = wire.HeaderSize + wire.TagSize
	probeBytes := min(test.largestBatchBytes, s.outbox.idleBytes, maxProbeBytes)
	datagramCount := max(probeBytes/(len(s.probe)+sealSize)+1, 2)
	plaintext := s.probe[:min(max(probeBytes/datagramCount-sealSize, wire.SegmentProbeSize), len(s.probe))]
	clear(plaintext)
	for index := range datagramCount {
		if index == datagramCount-2 { // The peer thus also notices a batch that was cut short.
			wire.AppendSegmentProbe(plaintext[:0])
		}
		s.sendAlone(plaintext, true)
	}
}

// maySegmentFrames is false while batches are in doubt, so that hellos keep the link up.
func (t *segmentationTest) maySegmentFrames() bool { return t.hasPassed && !t.isRepeating }

// ignoreLoss repeats no test for segmentProbeInterval, because the loss of that time has another cause.
func (t *segmentationTest) ignoreLoss(now monotime.Time) {
	t.isRepeating = false
	t.repeatedAt = now
}

func (t *segmentationTest) stopOffload() {
	t.hasPassed = false
	t.isRepeating = false
	t.sentCount = 0
}

func (t *segmentationTest) receiveAck() {
	t.hasPassed = true
	t.isRepeating = false
	t.largestBatchBytes = 0
}

func (t *segmentationTest) receiveProbe(counter uint64) {
	if counter == t.secondProbeCounter {
		t.isAckDue = true
	}
	t.secondProbeCounter = counter + 1
}
