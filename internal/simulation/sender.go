package simulation

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A message starts with an RTP header, whose SSRC is the number of its stream and whose timestamp
// field names its encoder and tells whether that has just resumed.
// Then come its index and its send time. The rest is filler.
const (
	encoderOffset = 4
	resumedOffset = 5
	numberOffset  = 8
	indexOffset   = 12
	sentAtOffset  = indexOffset + 8
	fillerOffset  = sentAtOffset + 8
	messageSize   = 1316

	rtpVersionBits = 2 << 30
	// firstSequence makes the RTP sequence number wrap within the first seconds.
	firstSequence = 1<<16 - 200
)

func writeMessageHeader(message []byte, number uint32, index uint64) {
	binary.BigEndian.PutUint32(message, rtpVersionBits|uint32(uint16(firstSequence+index)))
	binary.BigEndian.PutUint32(message[numberOffset:], number)
	binary.BigEndian.PutUint64(message[indexOffset:], index)
}

// sender is the encoder of one stream. It starts when the stream first becomes
// active, and paces its messages evenly unless a test asks for bursts.
type sender struct {
	isSending bool
	// input is where the sender sends at the source gateway.
	input, backupInput inputKey
	// These are indexed like the result of listOpenInputs.
	isEncoderStopped, wasEncoderStopped [2]bool
	rateBps                             int64
	// acknowledgedBps is the rate that the sender may use whatever its gateway has installed.
	acknowledgedBps int64
	// maxSpacing is the time between two evenly paced messages at the lowest rate so far.
	maxSpacing time.Duration
	loadFactor float64
	// The sender keeps its pending messages until nextBurstAt.
	burstInterval time.Duration
	nextBurstAt   monotime.Time
	// bucketFullAt is when the sender's own token bucket is full again, on the clock of the source gateway.
	bucketFullAt monotime.Time
	pendingCount float64
	sentCount    uint64
	payload      [messageSize]byte
}

// SetLoad makes a stream's sender send factor times its rate. A factor above 1 needs Options.DisablePolicer.
func (n *Network) SetLoad(streamID string, factor float64) { n.getStream(streamID).loadFactor = factor }

// SendBurst makes a stream's sender send, at once, what its rate allows in duration.
// Unless Options.DisablePolicer is set, it sends only what its token bucket holds.
func (n *Network) SendBurst(streamID string, duration time.Duration) {
	stream := n.getStream(streamID)
	stream.pendingCount += stream.countMessages(duration)
	stream.nextBurstAt = 0
}

// SetBurstInterval makes a stream's sender send its messages in one burst for each
// interval. An interval of burst_ms uses the whole burst, and zero paces evenly again.
func (n *Network) SetBurstInterval(streamID string, interval time.Duration) {
	stream := n.getStream(streamID)
	stream.burstInterval, stream.nextBurstAt = interval, n.now.Add(interval)
}

func (s *sender) countMessages(duration time.Duration) float64 {
	return float64(s.rateBps) * duration.Seconds() / (8 * messageSize)
}

func (s *sender) getSpacing() time.Duration {
	return time.Duration(math.Ceil(float64(time.Second) / s.countMessages(time.Second)))
}

func (s *stream) getBurst() time.Duration { return state.ConvertMsToDuration(*s.spec.BurstMs) }

// takeTokens reports whether one more message is within the stream's rate and burst.
// It shares no code with the gateway's policer, which it checks.
func (s *stream) takeTokens(now monotime.Time) bool {
	fullAt := max(s.bucketFullAt, now).Add(s.getSpacing())
	if fullAt.Sub(now) > s.getBurst() && now < s.bucketFullAt {
		return false
	}
	s.bucketFullAt = fullAt
	return true
}

// sendMessages sends the messages of one Period. The sender follows the rate
// that its gateway polices, and waits while nothing listens at its input.
func (s *stream) sendMessages() {
	inputs := s.listOpenInputs()
	input := cmp.Or(inputs[:]...)
	if input == nil {
		if !s.isSourceExempt() {
			s.network.recordViolation("input closed", "%s has no input for stream %s", s.source.id, s.id)
		}
		return
	}
	isOwnInput := input.stream.Number == s.number
	s.rateBps = max(input.stream.RateBps, s.acknowledgedBps)
	s.maxSpacing = max(s.maxSpacing, s.getSpacing())
	s.pendingCount += s.loadFactor * s.countMessages(Period)
	if s.network.now < s.nextBurstAt {
		return
	}
	s.nextBurstAt = s.network.now.Add(s.burstInterval)
	for now := s.source.readClock(); s.pendingCount >= 1; s.pendingCount-- {
		if s.network.options.DisablePolicer || s.takeTokens(now) {
			writeMessageHeader(s.payload[:], s.number, s.sentCount)
			binary.BigEndian.PutUint64(s.payload[sentAtOffset:], uint64(s.network.now))
			s.queueMessage(inputs)
			if isOwnInput { // A stream need not announce the loss of a message that never reached its input.
				s.sentCount++
			}
		}
	}
}
