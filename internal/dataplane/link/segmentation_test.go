package link

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

const testBatchLength = 10

// runWithBatchLimit makes end 0 send testBatchLength packets each millisecond, through a host that drops a millisecond's
// segmented datagrams if they exceed maxBytes. Each drop is reported, as by a repair request. It returns the number of lost packets.
func (l *testLink) runWithBatchLimit(duration time.Duration, maxBytes int) (lostCount int) {
	l.route = func(index int, path Path) (Path, bool) {
		return Path{Remote: testAddresses[index], MaySegment: path.MaySegment}, true
	}
	for range duration / time.Millisecond {
		arrival, sender := l.now.Add(testDelay), l.ends[0]
		for index := 0; index < testBatchLength && sender.Health() != Down; index++ {
			sender.SendPacket(l.now, &wire.PacketHeader{}, testPayload)
		}
		sender.Flush(ampleIdleBytes)
		l.run(time.Millisecond)
		isSegmented := func(sent flight) bool { return sent.arrival == arrival && sent.from.MaySegment }
		byteCount, packetCount := 0, 0
		for _, sent := range l.inFlight[1] {
			if isSegmented(sent) {
				byteCount += len(sent.datagram)
			}
			if isSegmented(sent) && wire.DatagramType(sent.datagram[1]) == wire.Packet {
				packetCount++
			}
		}
		if byteCount > maxBytes {
			l.inFlight[1] = slices.DeleteFunc(l.inFlight[1], isSegmented)
			lostCount += packetCount
			sender.RecordPeerLoss(l.now)
		}
	}
	return lostCount
}

func TestALinkStopsItsOffloadWhenTheHostDropsLargeBatches(t *testing.T) {
	for _, maxBytes := range []int{1500, (testBatchLength - 1) * len(testPayload)} {
		l := newSegmentingLink(t, wire.PaddingVersion-1)
		l.runWithBatchLimit(time.Second, ampleIdleBytes)
		const maxLostCount = 50 * testBatchLength
		if lostCount := l.runWithBatchLimit(5*time.Second, maxBytes); lostCount == 0 || lostCount > maxLostCount {
			t.Errorf("limit of %d bytes: %d packets were lost, expected 1 to %d", maxBytes, lostCount, maxLostCount)
		}
		if !l.ends[0].HasFailedSegmentation(l.now) || len(l.downReasons[0]) > 0 {
			t.Errorf("limit of %d bytes: the link went down for %v, or reports no failed offload", maxBytes, l.downReasons[0])
		}

		l.ends[0].enterDownState(l.now, ReasonTimeout)
		if lostCount := l.runWithBatchLimit(5*time.Second, maxBytes); lostCount > 0 || l.ends[0].Health() == Down {
			t.Errorf("limit of %d bytes: %d packets were lost after the link had come up again", maxBytes, lostCount)
		}
		l.ends[0].rekeyAt = 0
		if l.runWithBatchLimit(2*time.Second, ampleIdleBytes); !l.ends[0].segmentation.hasPassed {
			t.Errorf("limit of %d bytes: a new key has not restored the offload of a repaired host", maxBytes)
		}
	}
}

func TestRandomLossKeepsTheOffload(t *testing.T) {
	l := newSegmentingLink(t, wire.PaddingVersion)
	l.filter = dropRandomly(0.03)
	const stepCount = 2000
	firstCounter := l.ends[0].sendCounter
	for step := range stepCount {
		l.ends[0].RecordPeerLoss(l.now)
		if l.runWithBatchLimit(10*time.Millisecond, ampleIdleBytes); !l.ends[0].segmentation.hasPassed {
			t.Fatalf("the link stopped its offload at step %d", step)
		}
	}
	const packetCount = stepCount * 10 * testBatchLength
	if extraCount := l.ends[0].sendCounter - firstCounter - packetCount; extraCount > packetCount/100 {
		t.Errorf("hellos and probes took %d datagrams beside %d packets, expected at most 1%%", extraCount, packetCount)
	}
}
