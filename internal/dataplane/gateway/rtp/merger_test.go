package rtp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	startTime      = monotime.Time(time.Hour)
	defaultMaxSkew = 150 * time.Millisecond
	packetInterval = 2 * time.Millisecond

	mediaType, fecType, eventType, senderReportType = 33, 96, 101, 200
)

func buildPacket(payloadType byte, sequence, timestamp, ssrc int) []byte {
	order := binary.BigEndian
	return order.AppendUint32(order.AppendUint32(order.AppendUint16([]byte{0x80, payloadType}, uint16(sequence)), uint32(timestamp)), uint32(ssrc))
}

// mergeFixture is a Merger with its classifiers and its Sink.
type mergeFixture struct {
	Merger
	classifiers [InputCount]Classifier
	now         monotime.Time
	// output has nil for each SkipPackets.
	output        [][]byte
	rejectedCount int
}

func newMergeFixture(maxSkew time.Duration) *mergeFixture {
	fixture := &mergeFixture{}
	fixture.Sink, fixture.MaxSkew = fixture, maxSkew
	return fixture
}

func (f *mergeFixture) WritePacket(_ monotime.Time, packet []byte) {
	f.output = append(f.output, slices.Clone(packet))
}

func (f *mergeFixture) SkipPackets()     { f.output = append(f.output, nil) }
func (f *mergeFixture) RejectPacket(int) { f.rejectedCount++ }

type timedPacket struct {
	offset     time.Duration
	inputIndex int
	data       []byte
}

func (f *mergeFixture) pushPackets(packets ...timedPacket) {
	slices.SortStableFunc(packets, func(a, b timedPacket) int { return cmp.Compare(a.offset, b.offset) })
	for _, packet := range packets {
		f.now = startTime.Add(packet.offset)
		f.Release(f.now)
		f.Push(f.now, Packet{Origin{f.classifiers[packet.inputIndex].Classify(packet.data), packet.inputIndex, f.now, 0}, packet.data})
	}
}

// finishOutput returns the packets that the sink has got, and the number of skips.
func (f *mergeFixture) finishOutput() (packets [][]byte, skipCount int) {
	f.Release(monotime.Never)
	packets = slices.DeleteFunc(slices.Clone(f.output), func(packet []byte) bool { return packet == nil })
	return packets, len(f.output) - len(packets)
}

func TestMerger(t *testing.T) {
	type packet struct{ atMs, inputIndex, sequence, ssrc, timestamp int }
	for name, test := range map[string]struct {
		packets       []packet
		expected      string
		rejectedCount int
	}{
		"copies across a wrap":         {[]packet{{0, 0, 65535, 1, 0}, {1, 0, 0, 1, 0}, {2, 1, 65535, 1, 0}, {3, 1, 0, 1, 0}}, "65535 0", 0},
		"a hole at the wrap is filled": {[]packet{{0, 0, 65534, 1, 0}, {1, 0, 1, 1, 0}, {2, 0, 0, 1, 0}, {3, 0, 1, 1, 0}, {150, 1, 65535, 1, 0}}, "65534 65535 0 1", 0},
		"a hole beyond the skew":       {[]packet{{0, 0, 1, 1, 0}, {1, 0, 3, 1, 0}, {400, 1, 2, 1, 0}, {401, 1, 3, 1, 0}}, "1 skip 3", 0},
		"late copies after the end":    {[]packet{{0, 0, 1, 1, 0}, {1, 0, 2, 1, 0}, {900, 1, 1, 1, 0}, {901, 1, 2, 1, 0}}, "1 2", 0},
		"copies with other timestamps": {[]packet{{0, 0, 1, 1, 0}, {1, 0, 3, 1, 0}, {9, 1, 1, 1, 7}, {10, 1, 2, 1, 7}, {11, 1, 3, 1, 7}}, "1 2 3", 0},
		"another SSRC beside the flow": {[]packet{{0, 0, 1, 1, 0}, {1, 1, 9, 2, 0}, {1, 1, 10, 2, 0}, {2, 0, 2, 1, 0}}, "1 2", 1},
		"an outlier before a pause":    {[]packet{{0, 0, 1, 1, 0}, {1, 0, 500, 1, 0}, {900, 0, 2, 1, 0}}, "1 2", 1},
		"a restart with another SSRC":  {[]packet{{0, 0, 1, 1, 0}, {900, 0, 9, 2, 0}, {901, 0, 10, 2, 0}}, "1 skip 9 10", 0},
		"a restart at earlier numbers": {[]packet{{0, 0, 1, 1, 0}, {1, 0, 2, 1, 0}, {900, 1, 1, 1, 77}, {901, 1, 2, 1, 77}}, "1 2 skip 1 2", 0},
		"a restart with equal headers": {[]packet{{0, 0, 1, 1, 0}, {1, 0, 2, 1, 0}, {900, 0, 1, 1, 0}, {901, 0, 2, 1, 0}}, "1 2 skip 1 2", 0},
		"a restart at much later ones": {[]packet{{0, 0, 1, 1, 0}, {900, 0, 30000, 1, 0}, {901, 0, 30001, 1, 0}}, "1 skip 30000 30001", 0},
	} {
		fixture := newMergeFixture(defaultMaxSkew)
		for _, sent := range test.packets {
			fixture.pushPackets(timedPacket{time.Duration(sent.atMs) * time.Millisecond, sent.inputIndex, buildPacket(mediaType, sent.sequence, sent.timestamp, sent.ssrc)})
		}
		fixture.Release(monotime.Never)
		actual := slices.Repeat([]string{"skip"}, len(fixture.output))
		for index, packet := range fixture.output {
			if packet != nil {
				actual[index] = fmt.Sprint(ParseID(packet).Sequence)
			}
		}
		if strings.Join(actual, " ") != test.expected || fixture.rejectedCount != test.rejectedCount {
			t.Errorf("%s: got %v with %d rejected, expected %s with %d", name, actual, fixture.rejectedCount, test.expected, test.rejectedCount)
		}
	}
	if class := new(Classifier).Classify([]byte("G is the sync byte of MPEG-TS")); class.Kind != KindOther {
		t.Errorf("a packet that is not RTP has the class %+v", class)
	}
}

// testSender builds what an encoder sends. Its packets have input index 0.
type testSender struct {
	packets []timedPacket
	offset  time.Duration
}

func (s *testSender) sendPacket(data []byte) {
	s.offset += packetInterval
	s.packets = append(s.packets, timedPacket{offset: s.offset, data: data})
}

func (s *testSender) sendMedia(firstSequence, firstTimestamp, packetCount int) {
	for index := range packetCount {
		s.sendPacket(buildPacket(mediaType, firstSequence+index, firstTimestamp+index*180, 7))
	}
}

// copyToInputs returns the packets as both inputs receive them. The second lags by skew.
func (s *testSender) copyToInputs(skew time.Duration, isLost func(inputIndex, packetIndex int) bool) (received []timedPacket) {
	for packetIndex, packet := range s.packets {
		for inputIndex := range InputCount {
			if isLost == nil || !isLost(inputIndex, packetIndex) {
				received = append(received, timedPacket{packet.offset + time.Duration(inputIndex)*skew, inputIndex, packet.data})
			}
		}
	}
	return received
}

func (s *testSender) isEqualTo(packets [][]byte) bool {
	return slices.EqualFunc(s.packets, packets, func(sent timedPacket, packet []byte) bool { return slices.Equal(sent.data, packet) })
}

// isLostAlternately takes from each input a run of 25 packets in every 200 that the other has.
func isLostAlternately(inputIndex, packetIndex int) bool { return packetIndex%200/25 == 2+3*inputIndex }

func TestRestartsWithTheSameSSRCLoseNothing(t *testing.T) {
	const runCount, runLength = 4, 1000
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sender testSender
		sequence := 0
		for range runCount {
			if seed%4 == 0 {
				sender.sendMedia(0, 0, runLength)
			} else {
				// The offset avoids a step back of less than restartTimeout, which looks like late packets.
				sequence += runLength + 1 + random.IntN(65000)
				sender.sendMedia(sequence, random.Int(), runLength)
			}
			sender.offset += []time.Duration{0, 100 * time.Millisecond, time.Second, time.Minute}[random.IntN(4)]
		}
		fixture := newMergeFixture(defaultMaxSkew)
		fixture.pushPackets(sender.copyToInputs(time.Duration(random.IntN(140))*time.Millisecond, isLostAlternately)...)
		if packets, skipCount := fixture.finishOutput(); !sender.isEqualTo(packets) || skipCount != runCount-1 {
			t.Errorf("seed %d: got %d packets and %d skips, expected the %d sent and %d", seed, len(packets), skipCount, len(sender.packets), runCount-1)
		}
	}
}

func TestOutlierCostsNothing(t *testing.T) {
	for _, distance := range []int{-20000, -300, 100, 500, 2999, 5000, 20000} {
		var sender testSender
		sender.sendMedia(0, 0, 8000)
		const skew = 100 * time.Millisecond
		outlier := testSender{offset: 1001 * packetInterval}
		outlier.sendPacket(buildPacket(mediaType, 1000+distance, 5, 7))
		fixture := newMergeFixture(defaultMaxSkew)
		fixture.pushPackets(append(sender.copyToInputs(skew, isLostAlternately), outlier.copyToInputs(skew, nil)...)...)
		if packets, skipCount := fixture.finishOutput(); !sender.isEqualTo(packets) || skipCount != 0 {
			t.Errorf("distance %d: got %d packets and %d skips, expected the %d sent and none", distance, len(packets), skipCount, len(sender.packets))
		}
	}
}

func TestRunOfOutliersLosesNoPacket(t *testing.T) {
	var sender testSender
	sender.sendMedia(0, 0, 2000)
	received := sender.copyToInputs(0, nil)
	for index := range 3 * InputCount {
		received = append(received, timedPacket{time.Second + 1, index % InputCount, buildPacket(mediaType, 5000+index/InputCount, 0, 7)})
	}
	fixture := newMergeFixture(defaultMaxSkew)
	fixture.pushPackets(received...)
	packets, _ := fixture.finishOutput()
	if packets = slices.DeleteFunc(packets, func(packet []byte) bool { return ParseID(packet).Sequence >= 5000 }); !sender.isEqualTo(packets) {
		t.Errorf("got %d packets, expected the %d sent", len(packets), len(sender.packets))
	}
}

func TestAuxiliaryPacketsAreCarriedOnce(t *testing.T) {
	for name, buildAuxiliary := range map[string]func(count int, mediaSequence *int) []byte{
		"FEC with the media's SSRC": func(count int, _ *int) []byte { return buildPacket(fecType, 20000+count, 0, 7) },
		"FEC that the media passes": func(count int, _ *int) []byte { return buildPacket(fecType, 1001+count, 0, 7) },
		"row and column FEC":        func(count int, _ *int) []byte { return append(buildPacket(fecType, count/2, 0, 0), byte(count%2)) },
		"RTCP":                      func(count int, _ *int) []byte { return buildPacket(senderReportType, 6, 7, count) },
		"empty RTCP reports":        func(int, *int) []byte { return buildPacket(senderReportType+1, 1, 7, 0)[:minControlSize] },
		"events in the media's sequence": func(_ int, mediaSequence *int) []byte {
			*mediaSequence++
			return buildPacket(eventType, *mediaSequence-1, 0, 7)
		},
	} {
		for _, firstMediaCount := range []int{0, 10} {
			var sender testSender
			sender.sendMedia(101-firstMediaCount, 0, firstMediaCount)
			for count, sequence := 0, 101; count < 200; count, sequence = count+1, sequence+10 {
				sender.sendPacket(buildAuxiliary(count, &sequence))
				sender.sendMedia(sequence, 0, 10)
			}
			fixture := newMergeFixture(defaultMaxSkew)
			fixture.pushPackets(sender.copyToInputs(41*time.Millisecond, func(inputIndex, packetIndex int) bool {
				return packetIndex%110 == firstMediaCount+25+inputIndex
			})...)
			if packets, skipCount := fixture.finishOutput(); !sender.isEqualTo(packets) || skipCount != 0 || fixture.rejectedCount != 0 {
				t.Errorf("%s after %d media packets: got %d packets, %d skips and %d rejected, expected the %d sent",
					name, firstMediaCount, len(packets), skipCount, fixture.rejectedCount, len(sender.packets))
			}
		}
	}
}

func TestSkewIsMeasuredAndHolesAreFilledWithinMaxSkew(t *testing.T) {
	for _, test := range []struct{ skewMs, maxSkewMs int }{{100, 150}, {300, 150}, {300, 350}, {490, 500}, {3000, 500}} {
		var sender testSender
		sender.sendMedia(0, 0, 4000)
		fixture, skew := newMergeFixture(time.Duration(test.maxSkewMs)*time.Millisecond), time.Duration(test.skewMs)*time.Millisecond
		fixture.pushPackets(sender.copyToInputs(skew, func(inputIndex, packetIndex int) bool { return inputIndex == 0 && packetIndex%400/3 == 50 })...)
		expectedSkipCount := 0
		if test.skewMs > test.maxSkewMs {
			expectedSkipCount = 10
		}
		packets, skipCount := fixture.finishOutput()
		if actual := fixture.GetSkew(fixture.now); actual != skew || skipCount != expectedSkipCount || len(packets) != len(sender.packets)-3*skipCount {
			t.Errorf("%v: got the skew %v, %d packets and %d skips, expected %d skips", skew, actual, len(packets), skipCount, expectedSkipCount)
		}
	}
}

func TestInputWithAnotherFlowIsMismatched(t *testing.T) {
	for name, other := range map[string]struct{ sequenceOffset, ssrc int }{"another SSRC": {0, 8}, "other sequence numbers": {-9000, 7}} {
		fixture := newMergeFixture(defaultMaxSkew)
		for index := range 1000 {
			offset := time.Duration(index) * packetInterval
			fixture.pushPackets(timedPacket{offset, 0, buildPacket(mediaType, index, 0, 7)}, timedPacket{offset, 1, buildPacket(mediaType, index+other.sequenceOffset, 0, other.ssrc)})
		}
		if len(fixture.output) != 1000 || fixture.IsMismatched(fixture.now, 0) || !fixture.IsMismatched(fixture.now, 1) {
			t.Errorf("%s: got %d packets, expected 1000 and a mismatch of only the second input", name, len(fixture.output))
		}
	}
}

func TestReplayFilterPassesARestartedSender(t *testing.T) {
	var filter ReplayFilter
	filter.FilterMessage(0, buildPacket(mediaType, 5000, 0, 7))
	filter.StartReplay()
	if isNew, _ := filter.FilterMessage(400_000, buildPacket(mediaType, 4999, 0, 7)); isNew {
		t.Error("a copy from an input that lags by 400 ms is new")
	}
	if isNew, followsGap := filter.FilterMessage(1_500_000, buildPacket(mediaType, 0, 0, 7)); !isNew || !followsGap {
		t.Errorf("a restart has isNew %v and followsGap %v, expected both", isNew, followsGap)
	}
}

func FuzzMerger(f *testing.F) {
	f.Add([]byte{0, 33, 0, 1, 1, 33, 0, 3, 200, 96, 9, 9, 1, 200, 0, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		fixture, offset := newMergeFixture(defaultMaxSkew), time.Duration(0)
		for step := range slices.Chunk(script[:len(script)/4*4], 4) {
			offset += time.Duration(step[0]) * time.Millisecond
			fixture.pushPackets(timedPacket{offset, int(step[0] % 2), buildPacket(step[1], int(binary.BigEndian.Uint16(step[2:])), 0, int(step[0]/2%2))})
		}
		if packets, _ := fixture.finishOutput(); len(packets) > len(script)/4 {
			t.Errorf("got %d packets from %d", len(packets), len(script)/4)
		}
	})
}

func TestRestartThatStepsBackBrieflyLosesNothing(t *testing.T) {
	for _, stepCount := range []int{2, 10, 40, 70} {
		for _, skew := range []time.Duration{0, 7 * time.Millisecond, 100 * time.Millisecond} {
			var sender testSender
			sender.sendMedia(0, 0, 1000)
			sender.sendMedia(1000-stepCount, 7, 1000)
			fixture := newMergeFixture(defaultMaxSkew)
			fixture.pushPackets(sender.copyToInputs(skew, nil)...)
			if packets, skipCount := fixture.finishOutput(); !sender.isEqualTo(packets) || skipCount != 1 {
				t.Errorf("%d packets back, skew %v: got %d packets and %d skips, expected the %d sent and 1", stepCount, skew, len(packets), skipCount, len(sender.packets))
			}
		}
	}
}

func TestNearOutlierDoesNotReplaceThePacket(t *testing.T) {
	for _, distance := range []int{2, 5, maxMisorder} {
		for _, skew := range []time.Duration{0, 100 * time.Millisecond} {
			var sender testSender
			sender.sendMedia(0, 0, 2000)
			outlier := testSender{offset: 1000*packetInterval + time.Millisecond}
			outlier.sendPacket(buildPacket(mediaType, 1000+distance, 5, 7))
			fixture := newMergeFixture(defaultMaxSkew)
			fixture.pushPackets(append(sender.copyToInputs(skew, nil), outlier.copyToInputs(skew, nil)...)...)
			if packets, skipCount := fixture.finishOutput(); !sender.isEqualTo(packets) || skipCount != 0 {
				t.Errorf("distance %d, skew %v: got %d packets and %d skips, expected the %d sent and none", distance, skew, len(packets), skipCount, len(sender.packets))
			}
		}
	}
}
