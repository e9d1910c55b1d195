package mpegts

import "bytes"

// AccessPoint tells what begins in a message. A higher value is a better position for a cut between two streams.
type AccessPoint uint8

// Values of AccessPoint.
const (
	// AccessUnknown is a message that is not MPEG-TS.
	AccessUnknown AccessPoint = iota
	// AccessNone is MPEG-TS in which no picture and no audio frame begins.
	AccessNone
	// AccessAudio is the start of an audio PES packet, at which a stream without video can be decoded.
	AccessAudio
	// AccessPicture is the start of a picture that may depend on earlier ones. The previous picture ends there.
	AccessPicture
	// AccessRandom is a random-access point: the start of a picture at which a decoder can begin.
	AccessRandom
)

// The layout of a PES packet (section 2.4.3.6).
const (
	pesHeaderSize                = 9
	privateStreamID              = 0xbd
	firstAudioID, lastAudioID    = 0xc0, 0xdf
	firstVideoID, lastVideoID    = 0xe0, 0xef
	streamIDOffset, lengthOffset = 3, 8
)

// FindAccessPoint returns the best access point in message, and the offset of the first packet that has it.
//
// message may begin with an RTP header or with the end of a packet, if two sync bytes follow or one packet ends it.
// A packet that continues in the next message is ignored. The function keeps no state and reads no table, so a
// random-access point of any programme counts, and so does one of scrambled audio.
func FindAccessPoint(message []byte) (best AccessPoint, bestOffset int) {
	start, stride := findPacketStart(message, maxPacketOffset)
	if last := len(message) - PacketSize; stride == 0 && last > 0 && last < PacketSize && message[last] == syncByte {
		start = last
		stride = PacketSize
	}
	for offset := start; stride != 0 && offset+PacketSize <= len(message); offset += stride {
		if point := (*packet)(message[offset:]).classifyAccess(); point > best {
			best = point
			bestOffset = offset
		}
	}
	return best, bestOffset
}

// maxPacketOffset is the highest offset of the first packet in a message.
const maxPacketOffset = PacketSize + 15

func (p *packet) classifyAccess() AccessPoint {
	isMarked := p.getAdaptationFlags()&randomAccessBit != 0
	payload := p.getPayload()
	switch {
	case p[0] != syncByte || p.isDamaged() || !p.startsUnit():
		return AccessNone
	case p.isScrambled() && isMarked:
		return AccessRandom
	case !p.startsPES() || len(payload) < pesHeaderSize:
		return AccessNone
	}
	switch id := payload[streamIDOffset]; {
	case id >= firstAudioID && id <= lastAudioID, id == privateStreamID && isMarked:
		return AccessAudio
	case id < firstVideoID || id > lastVideoID:
		return AccessNone
	case isMarked || hasSequenceHeader(payload[min(pesHeaderSize+int(payload[lengthOffset]), len(payload)):]):
		return AccessRandom
	}
	return AccessPicture
}

// hasSequenceHeader reports whether the start of a picture has the parameters with which a decoder begins.
// Not every multiplexer sets the random_access_indicator.
func hasSequenceHeader(video []byte) bool {
	// The first start code tells the codec, because MPEG-TS requires an access unit delimiter in H.264 and H.265.
	const (
		mpeg2SequenceHeader    = 0xb3
		h264Delimiter, h264SPS = 9, 7
		h265Delimiter, h265SPS = 35, 33
	)
	_, first, _ := bytes.Cut(video, startCode)
	if len(first) == 0 || first[0] == mpeg2SequenceHeader {
		return len(first) > 0
	}
	for _, unit, _ := bytes.Cut(first, startCode); len(unit) > 0; _, unit, _ = bytes.Cut(unit, startCode) {
		if (first[0] == h264Delimiter && unit[0]&0x1f == h264SPS) || (first[0]>>1 == h265Delimiter && unit[0]>>1 == h265SPS) {
			return true
		}
	}
	return false
}
