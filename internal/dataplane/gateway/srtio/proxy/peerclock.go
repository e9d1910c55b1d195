package proxy

import (
	"bytes"
	"encoding/binary"
	"time"
)

const (
	timestampOffset = 8
	// A peer's clock may be slower than the local one by 1 in maxDriftDivisor.
	maxDriftDivisor = 1000
	// libraryTick is the interval at which gosrt releases packets.
	libraryTick = 10 * time.Millisecond
)

// peerClock finds the delay of a peer's first data packet. gosrt takes the peer's clock from that packet, so it
// would add the delay to the latency, and release as much at once when its drift tracer corrects the clock.
type peerClock struct {
	// timestamp is that of the least delayed control packet, which arrived at arrivedAt.
	timestamp uint32
	arrivedAt time.Time
	hasData   bool
}

// computeDelay returns a lower bound of how much longer datagram took than the recorded packet.
func (c *peerClock) computeDelay(now time.Time, datagram []byte) time.Duration {
	if c.arrivedAt.IsZero() {
		return 0
	}
	elapsed := now.Sub(c.arrivedAt).Microseconds()
	return time.Duration(int32(c.timestamp+uint32(elapsed-elapsed/maxDriftDivisor)-getTimestamp(datagram))) * time.Microsecond
}

// recordControl takes a control packet whose timestamp is on the clock of the data packets.
func (c *peerClock) recordControl(now time.Time, datagram []byte) {
	if c.computeDelay(now, datagram) <= 0 {
		c.timestamp, c.arrivedAt = getTimestamp(datagram), now
	}
}

// buildCorrection returns the packet that gosrt must get ahead of dataPacket, or nil.
// gosrt takes the clock from it, and then discards it for its old sequence number.
func (c *peerClock) buildCorrection(dataPacket []byte) []byte {
	if c.hasData || isRetransmission(dataPacket) {
		return nil
	}
	c.hasData = true
	delay := c.computeDelay(time.Now(), dataPacket)
	current := getTimestamp(dataPacket) + uint32(delay.Microseconds())
	if delay < libraryTick || current < getTimestamp(dataPacket) { // gosrt cannot go back across a wrap.
		return nil
	}
	correction := bytes.Clone(dataPacket)
	binary.BigEndian.PutUint32(correction, newSequence(binary.BigEndian.Uint32(dataPacket)-MaxBufferedPacketCount).Val())
	binary.BigEndian.PutUint32(correction[timestampOffset:], current)
	return correction
}

func getTimestamp(datagram []byte) uint32 { return binary.BigEndian.Uint32(datagram[timestampOffset:]) }
