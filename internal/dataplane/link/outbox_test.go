package link

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

const ampleIdleBytes = 1 << 30

// newSegmentingLink returns a silent link whose ends use offload. The highest protocol version of end 1 is peerVersion.
func newSegmentingLink(t *testing.T, peerVersion uint8) *testLink {
	l := newIdleLink(t)
	l.isSilent = [2]bool{true, true}
	l.ends[1].endpoint.config.Versions.Max = peerVersion
	l.waitForHealth(Up, time.Second)
	l.run(100 * time.Millisecond)
	l.inFlight[1] = nil
	return l
}

// flush returns the datagrams that end 0 has sent with a Flush, and the result of that.
func (l *testLink) flush(idleBytes int) (datagrams [][]byte, unreportedBytes int) {
	unreportedBytes = l.ends[0].Flush(idleBytes)
	for _, sent := range l.inFlight[1] {
		datagrams = append(datagrams, sent.datagram)
	}
	l.inFlight[1] = nil
	return datagrams, unreportedBytes
}

// countBatches counts the messages that the kernel needs, apart from its limits on their length.
func countBatches(datagrams [][]byte) (batchCount int) {
	segmentSize := 0
	for _, datagram := range datagrams {
		if len(datagram) > segmentSize {
			batchCount++
			segmentSize = len(datagram)
		} else if len(datagram) < segmentSize {
			segmentSize = 0
		}
	}
	return batchCount
}

func buildPayload(id wire.PacketID, size int) []byte {
	return bytes.Repeat([]byte{byte(id.Stream), byte(id.Sequence)}, size)[:size]
}

// expectPacketsInOrder passes datagrams to end 1. sizes holds the payload sizes of each stream.
func (l *testLink) expectPacketsInOrder(datagrams [][]byte, sizes map[uint32][]int) {
	l.t.Helper()
	receiver, nextSequences := l.ends[1], map[uint32]uint64{}
	for index, datagram := range datagrams {
		expectedCounter := receiver.replay.highest + 1
		plaintext, payload, err := receiver.Receive(l.now, datagram, make([]byte, wire.MaxFramesSize))
		if err != nil || (index > 0 && receiver.replay.highest != expectedCounter) {
			l.t.Fatalf("datagram %d: error %v at counter %d, expected %d", index, err, receiver.replay.highest, expectedCounter)
		}
		var header wire.PacketHeader
		header.Parse(plaintext)
		next := nextSequences[header.Stream]
		if header.Sequence != next || !bytes.Equal(payload, buildPayload(header.PacketID, sizes[header.Stream][next])) {
			l.t.Fatalf("datagram %d: packet %+v of %d bytes, expected sequence %d intact", index, header, len(payload), next)
		}
		nextSequences[header.Stream]++
	}
	for stream, expected := range sizes {
		if nextSequences[stream] != uint64(len(expected)) {
			l.t.Fatalf("stream %d has %d packets, expected %d", stream, nextSequences[stream], len(expected))
		}
	}
}

func TestFlushGroupsSizesAndKeepsTheOrderOfCountersAndStreams(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	selectOfFour := func(stream uint32) int { return []int{1316, 1328, 1200, 1128}[stream%4] }
	drawSize := func(uint32) int { return 188 + random.IntN(1129) }
	const newVersion, oldVersion = wire.PaddingVersion, wire.PaddingVersion - 1
	for _, test := range []struct {
		name                     string
		selectSize               func(stream uint32) int
		streamCount, packetCount int
		version                  uint8
		idleBytes, maxBatchCount int
	}{
		{"four sizes", selectOfFour, 100, 40, newVersion, ampleIdleBytes, 1},
		{"four sizes on a full link", selectOfFour, 100, 40, newVersion, 0, 4},
		{"four sizes to an old peer", selectOfFour, 100, 40, oldVersion, ampleIdleBytes, 4},
		{"four sizes in several plans", selectOfFour, 100, 2*maxPlanLength + 1, newVersion, 0, 9},
		{"random sizes", drawSize, 100, 60, newVersion, ampleIdleBytes, 12},
		{"random sizes on a nearly full link", drawSize, 100, 60, newVersion, 1000, 30},
		{"random sizes of one stream", drawSize, 1, 60, newVersion, ampleIdleBytes, 40},
		{"streams that share slots", drawSize, 3 * streamSlotCount, 1000, newVersion, ampleIdleBytes, 100},
	} {
		t.Run(test.name, func(t *testing.T) {
			l, sizes, reportedBytes := newSegmentingLink(t, test.version), map[uint32][]int{}, 0
			for index := range test.packetCount {
				stream := uint32(random.IntN(test.streamCount))
				header := wire.PacketHeader{PacketID: wire.PacketID{Stream: stream, Sequence: uint64(len(sizes[stream]))}}
				header.HasKey = test.streamCount > streamSlotCount && index%7 == 0
				size := test.selectSize(stream)
				sizes[stream] = append(sizes[stream], size)
				reportedBytes += l.ends[0].SendPacket(l.now, &header, buildPayload(header.PacketID, size))
			}
			datagrams, paddingBytes := l.flush(test.idleBytes)
			l.expectPacketsInOrder(datagrams, sizes)
			if count := countBatches(datagrams); count > test.maxBatchCount {
				t.Errorf("%d batches, expected at most %d", count, test.maxBatchCount)
			}
			maxPaddingBytes := min(test.idleBytes, reportedBytes/paddingDivisor)
			if test.version == oldVersion {
				maxPaddingBytes = 0
			}
			wireBytes := len(slices.Concat(datagrams...)) + len(datagrams)*wire.UDPOverhead
			if paddingBytes != wireBytes-reportedBytes || paddingBytes > maxPaddingBytes {
				t.Errorf("Flush = %d, expected %d and at most %d", paddingBytes, wireBytes-reportedBytes, maxPaddingBytes)
			}
		})
	}
}

func TestAlteredPaddingSizeIsNotAuthentic(t *testing.T) {
	l := newSegmentingLink(t, wire.PaddingVersion)
	for stream, size := range []int{1316, 1300, 1316} {
		l.ends[0].SendPacket(l.now, &wire.PacketHeader{PacketID: wire.PacketID{Stream: uint32(stream)}}, testPayload[:size])
	}
	datagrams, paddingBytes := l.flush(ampleIdleBytes)
	padded, last := datagrams[1], len(datagrams[1])-1
	if paddingBytes != 16 || wire.DatagramType(padded[1]) != wire.PaddedPacket {
		t.Fatalf("%d bytes of padding in a datagram of type %d, expected 16 in a PaddedPacket", paddingBytes, padded[1])
	}
	for name, altered := range map[string][]byte{
		"other size": slices.Concat(padded[:last], []byte{15}),
		"extended":   slices.Concat(padded, []byte{17}),
		"truncated":  slices.Concat(padded[:last-1], []byte{15}),
	} {
		if err := l.receive(1, altered); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("%s: Receive = %v, expected %v", name, err, ErrUnauthenticated)
		}
	}
	if err := l.receive(1, padded); err != nil {
		t.Errorf("unaltered: Receive = %v", err)
	}
}

func TestFramesEndAShortBatchAndOvertakeNoPacket(t *testing.T) {
	const f, p = wire.Transport, wire.Packet
	for _, test := range []struct {
		capacityBps  int64
		sent, onWire []wire.DatagramType
	}{
		{1e9, []wire.DatagramType{f, p, p}, []wire.DatagramType{p, p, f}},
		{1e9, []wire.DatagramType{f, f, p, f, p}, []wire.DatagramType{f, p, f, p, f}},
		{1e9, []wire.DatagramType{p, p, f}, []wire.DatagramType{p, p, f}},
		{20e6, []wire.DatagramType{f, p, p}, []wire.DatagramType{f, p, p}},
		{20e6, []wire.DatagramType{p, p, f}, []wire.DatagramType{p, p, f}},
	} {
		l := newSegmentingLink(t, wire.PaddingVersion-1)
		l.ends[0].SetPath(1500, test.capacityBps)
		for _, datagramType := range test.sent {
			if datagramType == wire.Transport {
				l.ends[0].Send(l.now, wire.Marker{}.Append(nil))
			} else {
				l.ends[0].SendPacket(l.now, &wire.PacketHeader{}, testPayload)
			}
		}
		datagrams, _ := l.flush(0)
		var onWire []wire.DatagramType
		for _, datagram := range datagrams {
			onWire = append(onWire, wire.DatagramType(datagram[1]))
		}
		if !slices.Equal(onWire, test.onWire) {
			t.Errorf("%+v: the types on the wire are %v", test, onWire)
		}
	}
}
