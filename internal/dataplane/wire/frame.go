package wire

// FrameType is the first byte of a frame.
type FrameType uint8

// Frame types. A Hello frame fills its datagram; the others can share one.
const (
	FrameHello FrameType = iota + 1
	FrameMarker
	FrameSubscribe
	FrameSubscribeAck
	FrameRepairRequest
	FrameExpired
)

// Epoch distinguishes the starts of a stream's source. Zero means none.
type Epoch uint32

var minFrameSizes = [...]int{
	FrameHello:         helloSize,
	FrameMarker:        MarkerSize,
	FrameSubscribe:     subscribeSize,
	FrameSubscribeAck:  subscribeAckSize,
	FrameRepairRequest: repairRequestSize,
	FrameExpired:       packetIDEnd,
}

// SplitFrame returns the first frame of frames and the bytes after it. Each
// Parse function takes a frame of its type that SplitFrame returned.
func SplitFrame(frames []byte) (frameType FrameType, frame, rest []byte, err error) {
	if len(frames) == 0 || frames[0] == 0 || int(frames[0]) >= len(minFrameSizes) {
		return 0, nil, nil, ErrMalformed
	}
	frameType = FrameType(frames[0])
	size := minFrameSizes[frameType]
	if len(frames) < size {
		return 0, nil, nil, ErrMalformed
	}
	if frameType == FrameHello {
		size = len(frames)
	}
	return frameType, frames[:size], frames[size:], nil
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
