package probe

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const testStream = 7

func buildMessage(epoch uint32, sequence uint64) []byte {
	message := make([]byte, MessageSize)
	encodeMessage(message, header{stream: testStream, position: history.Position{Epoch: epoch, Sequence: sequence}})
	return message
}

func TestDecodeMessageDetectsEveryBitFlipTruncationAndOtherStream(t *testing.T) {
	message := buildMessage(1, 99)
	for offset := range message {
		isTruncationValid := decodeMessage(message[:offset], &header{})
		for bit := range 8 {
			message[offset] ^= 1 << bit
			if decodeMessage(message, &header{}) || isTruncationValid {
				t.Fatalf("a flip of bit %d, or a truncation, at offset %d is not detected", bit, offset)
			}
			message[offset] ^= 1 << bit
		}
	}
	other := NewSet(Clock{}).openReceiver(testStream+1, 1)
	if other.receiveMessage(0, message); other.record.ForeignCount != 1 || other.record.MessageCount != 0 {
		t.Errorf("record is %+v after a message of another stream, expected only a foreign message", other.record)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(buildMessage(1, 0))
	f.Fuzz(func(t *testing.T, message []byte) {
		var fields header
		if decodeMessage(message, &fields) {
			encoded := make([]byte, len(message))
			if encodeMessage(encoded, fields); !bytes.Equal(encoded, message) {
				t.Fatalf("%+v encodes differently", fields)
			}
		}
	})
}

func TestSenderKeepsItsRateAndNeverExceedsIt(t *testing.T) {
	const duration = 12 * time.Second
	for _, rateBps := range []float64{1e3, 2e4, 8e6, 25.3e6} {
		set := NewSet(Clock{})
		set.SetRates(Rates{testStream: {StreamBps: rateBps, Factor: 1}})
		var sentBits float64
		for now, opened := monotime.Time(0), set.openSender(0, testStream); now <= monotime.Time(duration); now = now.Add(4 * time.Millisecond) {
			opened.emitMessages(now, func(dueAt monotime.Time, message []byte) bool {
				if sentBits += float64(8 * len(message)); sentBits > math.Ceil(rateBps*dueAt.Sub(0).Seconds()) {
					t.Fatalf("at %v bit/s: %v bits after %v", rateBps, sentBits, dueAt.Sub(0))
				}
				return true
			})
		}
		if expected := rateBps * duration.Seconds(); sentBits < expected-8*min(MessageSize, max(headerSize, rateBps/8*history.MaxMessageSpacing.Seconds())) {
			t.Errorf("at %v bit/s: %v bits, expected %v", rateBps, sentBits, expected)
		}
	}
}

func TestSenderKeepsItsRateWithOtherMessageSizes(t *testing.T) {
	const rateBps = 8e6
	for _, test := range []struct{ minSize, maxSize, expectedSizeCount int }{{0, 188, 1}, {0, MaxMessageSize, 1}, {100, 109, 10}} {
		set := NewSet(Clock{})
		set.SetRates(Rates{testStream: {StreamBps: rateBps, Factor: 1, MessageBytes: test.maxSize, MinMessageBytes: test.minSize}})
		opened := set.openSender(0, testStream)
		sizes := map[int]bool{}
		var sentBits float64
		for now := monotime.Time(0); now <= monotime.Time(time.Second); now = now.Add(time.Millisecond) {
			opened.emitMessages(now, func(_ monotime.Time, message []byte) bool {
				isValid := decodeMessage(message, &header{})
				sizes[len(message)] = true
				sentBits += float64(8 * len(message))
				return isValid
			})
		}
		if len(sizes) != test.expectedSizeCount || !sizes[test.maxSize] || opened.record.CompliantDropCount > 0 {
			t.Errorf("%+v: sizes are %v, with %d invalid messages", test, sizes, opened.record.CompliantDropCount)
		}
		if sentBits > rateBps || sentBits < rateBps-16*MaxMessageSize {
			t.Errorf("%+v: %v bits in a second, expected %v", test, sentBits, rateBps)
		}
	}
}

func TestFramedSenderEmitsEachFrameAtOnceAndKeepsItsRate(t *testing.T) {
	const frameInterval, messageBytes, messagesPerFrame = 40 * time.Millisecond, 1000, 20
	set := NewSet(Clock{})
	set.SetRates(Rates{testStream: {StreamBps: 4e6, Factor: 1, MessageBytes: messageBytes, FrameInterval: frameInterval}})
	opened := set.openSender(0, testStream)
	firstFrameAt := opened.emitMessages(0, nil)
	now := opened.emitMessages(firstFrameAt, func(monotime.Time, []byte) bool { return true })
	for range 100 {
		sentBytes := 0
		next := opened.emitMessages(now, func(dueAt monotime.Time, message []byte) bool {
			sentBytes += len(message)
			return dueAt == now
		})
		if sentBytes != messagesPerFrame*messageBytes || next != now.Add(frameInterval) {
			t.Fatalf("a frame has %d bytes, and the next follows after %v", sentBytes, next.Sub(now))
		}
		now = next
	}
	if record := opened.record; record.CompliantDropCount != 0 || record.MaxSpacing != frameInterval {
		t.Errorf("record is %+v, expected every message at the time of its frame, and that spacing", record)
	}
}

func TestBurstsEmptyTheTokenBucketAndNeverExceedIt(t *testing.T) {
	const rateBps, depth, messageBits = 4e6, time.Second, 8 * MessageSize
	for _, test := range []struct {
		factor             float64
		interval           time.Duration
		expectedBurstCount int
	}{{1, 0, 1}, {0.5, 0, 1}, {0.5, 2 * time.Second, 4}, {1, 2 * time.Second, 1}} {
		set := NewSet(Clock{})
		set.SetRates(Rates{testStream: {StreamBps: rateBps, Factor: test.factor, Bursts: Bursts{FirstAt: time.Second, Interval: test.interval, Depth: depth}}})
		tokens, burstCount := rateBps*depth.Seconds(), 0
		var previousAt monotime.Time
		for now, opened := monotime.Time(0), set.openSender(0, testStream); now <= monotime.Time(8*time.Second); now = now.Add(time.Millisecond) {
			tokensBefore := tokens
			opened.emitMessages(now, func(dueAt monotime.Time, _ []byte) bool {
				tokens, previousAt = min(tokens+rateBps*dueAt.Sub(previousAt).Seconds(), rateBps*depth.Seconds())-messageBits, dueAt
				return tokens >= 0
			})
			if tokensBefore > 0.99*rateBps && tokens < 2*messageBits {
				burstCount++
			}
		}
		if dropCount := set.senders[testStream].record.CompliantDropCount; burstCount != test.expectedBurstCount || dropCount > 0 {
			t.Errorf("%+v: %d whole bursts, and %d messages above the token bucket", test, burstCount, dropCount)
		}
	}
}

func TestPolicerDropsTakeNoPositionAndAStallHasABoundedBacklog(t *testing.T) {
	set := NewSet(Clock{})
	opened := set.openSender(0, testStream)
	for index, factor := range []float64{1, 10} {
		set.SetRates(Rates{testStream: {StreamBps: 8000, Factor: factor}})
		for _, hours := range []int{index, index + 1} {
			opened.emitMessages(monotime.Time(hours)*monotime.Time(time.Hour), func(_ monotime.Time, message []byte) bool {
				if len(message) != 60 {
					t.Fatalf("at factor %v a message has %d bytes, expected the 60 that the rate allows in 60 ms", factor, len(message))
				}
				return false
			})
		}
	}
	if record := opened.record; record.Next.Sequence != 0 || record.CompliantDropCount != 9 || record.OverloadDropCount != 85 {
		t.Errorf("record is %+v, expected 9 and 85 drops at sequence 0", record)
	}
}

func TestReceiverRequiresADiscontinuityBeforeEachSkip(t *testing.T) {
	destination := output{NewSet(Clock{}).openReceiver(testStream, 1)}
	for _, step := range []struct {
		isAnnounced   bool
		epoch         uint32
		sequence      uint64
		expectedCount uint64
	}{{false, 1, 5, 0}, {true, 1, 9, 0}, {true, 2, 0, 0}, {false, 2, 2, 1}, {false, 3, 0, 2}} {
		if step.isAnnounced {
			destination.Notify(0, driver.EventLoss)
		}
		if destination.Write(0, buildMessage(step.epoch, step.sequence)); destination.record.SilentGapCount != step.expectedCount {
			t.Fatalf("after %+v: %d silent gaps", step, destination.record.SilentGapCount)
		}
	}
}

func BenchmarkGenerateAndVerifyMessage(b *testing.B) {
	destination, message := NewSet(Clock{}).openReceiver(testStream, 1), make([]byte, MessageSize)
	b.SetBytes(MessageSize)
	b.ReportAllocs()
	for b.Loop() {
		encodeMessage(message, header{stream: testStream, position: destination.record.Next})
		destination.receiveMessage(0, message)
	}
}

// BenchmarkVerifyColdMessages is a gateway on a busy host: each of its receivers has left the first two caches between two messages.
func BenchmarkVerifyColdMessages(b *testing.B) {
	const receiverCount, otherWorkBytes = 36, 4 << 20
	set, message, otherWork := NewSet(Clock{}), make([]byte, MessageSize), make([]byte, otherWorkBytes)
	var messages [receiverCount][]byte
	for index := range messages {
		set.openReceiver(testStream, uint32(index))
		messages[index] = make([]byte, MessageSize)
	}
	var elapsed time.Duration
	for sequence := uint64(0); b.Loop(); sequence++ {
		for index := range messages {
			encodeMessage(messages[index], header{testStream, history.Position{Epoch: 1, Sequence: sequence}, time.Duration(index), false})
		}
		for offset := 0; offset < len(otherWork); offset += 64 {
			otherWork[offset]++
		}
		for index := range messages {
			copy(message, messages[index]) // as the cipher has just written it
		}
		startedAt := monotime.Now()
		for index, destination := range set.receivers {
			destination.receiveMessage(startedAt, messages[index])
		}
		elapsed += monotime.Now().Sub(startedAt)
	}
	b.ReportMetric(float64(elapsed)/float64(b.N)/receiverCount, "ns/message")
}
