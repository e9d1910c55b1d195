package wire

import "encoding/binary"

// FrameType is the first byte of a frame. The size of the frame's fields follows it, in two bytes.
type FrameType uint8

// Frame types. Frames can share a datagram, in which a Hello, SegmentProbe or SegmentAck must be the first, and an Ack must follow a Hello.
const (
	// FramePadding has no size field and extends to the end of the datagram.
	FramePadding FrameType = iota
	FrameHello
	FrameMarker
	FrameSubscribe
	FrameSubscribeAck
	FrameRepairRequest
	FrameExpired
	FrameTable
	FrameSegmentProbe
	FrameSegmentAck
	FramePosition
	FrameSynchronized
	FrameRouted
	FrameMeterQuery
	FrameMeterResponse
	FrameLateMarker
	FrameAck
	FrameAccessPoint
	FrameAccessQuery
	FrameResumed
	FrameStarved
	FrameDetourProbe
	FrameQuery
	FrameOffer
	FrameGraft
	FrameGraftReply
)

const frameHeaderSize = 3

// minFrameSizes includes the frame header. It is zero for a type that this version does not know.
var minFrameSizes = [1 << 8]uint8{
	FrameHello:         HelloSize,
	FrameMarker:        minMarkerSize,
	FrameLateMarker:    minMarkerSize,
	FrameSubscribe:     subscribeSize,
	FrameSubscribeAck:  subscribeAckSize,
	FrameRepairRequest: repairRequestSize,
	FrameExpired:       packetIDEnd,
	FramePosition:      positionSize,
	FrameSynchronized:  packetIDEnd,
	FrameRouted:        routedHeaderSize,
	FrameMeterQuery:    meterQuerySize,
	FrameMeterResponse: meterResponseSize,
	FrameAck:           AckSize,
	FrameAccessPoint:   accessPointSize,
	FrameAccessQuery:   accessQuerySize,
	FrameResumed:       resumedSize,
	FrameStarved:       starvedSize,
	FrameDetourProbe:   detourProbeSize,
	FrameQuery:         querySize,
	FrameOffer:         offerSize,
	FrameGraft:         graftSize,
	FrameGraftReply:    graftReplySize,
}

// SplitFrame returns the first frame of frames and the bytes after it. Each
// Parse function takes a frame of its type that SplitFrame returned.
//
// A later version may add frame types, and append fields to a frame. The caller
// therefore skips a type that it does not know, and Parse functions ignore trailing bytes.
func SplitFrame(frames []byte) (frameType FrameType, frame, rest []byte, err error) {
	if len(frames) > 0 && FrameType(frames[0]) == FramePadding {
		return FramePadding, frames, nil, nil
	}
	if len(frames) < frameHeaderSize {
		return 0, nil, nil, ErrMalformed
	}
	size := frameHeaderSize + int(binary.BigEndian.Uint16(frames[1:]))
	if size > len(frames) || size < int(minFrameSizes[frames[0]]) {
		return 0, nil, nil, ErrMalformed
	}
	return FrameType(frames[0]), frames[:size], frames[size:], nil
}

// appendFrameHeader starts a frame of frameSize bytes, which includes the header.
func appendFrameHeader(buffer []byte, frameType FrameType, frameSize int) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, byte(frameType)), uint16(frameSize-frameHeaderSize))
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
