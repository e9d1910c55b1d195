package wire

import (
	"encoding/binary"
	"math/bits"
)

const (
	// MaxLaneCount is the most lanes of a link, and the most shards of a node.
	MaxLaneCount = 16
	// LaneIndexFlag is set in the session index of every lane but the first. The lowest bits of that index are the lane.
	LaneIndexFlag = 1 << 15
	// SessionIndexOffset is the position of Header.SessionIndex in a datagram.
	SessionIndexOffset = 2

	// requestPayloadOffset skips the two public keys that start the first Noise message, whose payload is cleartext.
	requestPayloadOffset = HeaderSize + AddressTokenSize + 2*32
)

// LaneOffer is what one end of a link contributes to its number of lanes. The zero value allows one lane.
type LaneOffer struct {
	// Serial rises with each change, modulo 256, because handshakes can finish in any order.
	Serial                   uint8
	ShardCount, MaxLaneCount uint8
}

// CountLanes returns the number of lanes of a link: the larger shard count if both ends allow that many, and otherwise 1.
func (o LaneOffer) CountLanes(peer LaneOffer) int {
	count := max(o.ShardCount, peer.ShardCount)
	if count == 0 || count&(count-1) != 0 || count > min(o.MaxLaneCount, peer.MaxLaneCount, MaxLaneCount) {
		return 1
	}
	return int(count)
}

// SelectLane returns a stream's lane among laneCount, which is a power of two. With a shard count, it returns the stream's shard.
func SelectLane(streamNumber uint32, laneCount int) int {
	// Fibonacci hashing spreads any regular sequence of numbers. Its highest bits are the most even ones.
	const goldenRatio, contributionBit = 0x9e3779b1, 1 << 31
	return int(bits.Reverse32((streamNumber&^contributionBit)*goldenRatio)) & (laneCount - 1)
}

// BuildSessionIndex returns one of the session indices of lane. Consecutive serials give different indices.
func BuildSessionIndex(lane uint8, serial uint16) uint16 {
	if lane == 0 {
		return serial &^ LaneIndexFlag
	}
	return LaneIndexFlag | serial*MaxLaneCount | uint16(lane)
}

// FindDatagramLane returns the lane that a datagram claims to belong to, or 0 if it is malformed.
func FindDatagramLane(datagram []byte) int {
	if len(datagram) < HeaderSize {
		return 0
	}
	index := binary.BigEndian.Uint16(datagram[SessionIndexOffset:])
	if index&LaneIndexFlag == 0 {
		return 0
	}
	if DatagramType(datagram[1]) != HandshakeRequest {
		return int(index % MaxLaneCount)
	}
	// A request has the index of its sender, which a release without lanes chooses freely.
	request, _ := ParseHandshake(datagram[min(requestPayloadOffset, len(datagram)):])
	return int(request.Lane % MaxLaneCount)
}

// FindFrameStream returns the stream that a result of SplitFrame is about, if it is about one.
func FindFrameStream(frame []byte) (streamNumber uint32, hasStream bool) {
	switch FrameType(frame[0]) {
	case FrameMarker, FrameLateMarker, FrameSubscribe, FrameSubscribeAck, FrameRepairRequest, FrameExpired, FramePosition, FrameSynchronized,
		FrameAccessPoint, FrameAccessQuery,
		FrameResumed, FrameStarved, FrameDetourProbe, FrameQuery, FrameOffer, FrameGraft, FrameGraftReply:
		return binary.BigEndian.Uint32(frame[frameHeaderSize:]), true
	}
	return 0, false
}
