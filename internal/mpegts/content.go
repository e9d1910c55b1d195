package mpegts

import (
	"iter"

	"github.com/palomar-broadcast/treecast/api"
)

// contentsByStreamType has the stream types of ISO/IEC 13818-1, table 2-34, and those of ATSC and SCTE.
var contentsByStreamType = map[uint8]api.PIDContent{
	0x01: api.ContentVideo, // MPEG-1
	0x02: api.ContentVideo, // MPEG-2
	0x10: api.ContentVideo, // MPEG-4 part 2
	0x1b: api.ContentVideo, // H.264
	0x21: api.ContentVideo, // JPEG 2000
	0x24: api.ContentVideo, // H.265
	0x32: api.ContentVideo, // JPEG XS
	0x33: api.ContentVideo, // H.266
	0x03: api.ContentAudio, // MPEG-1
	0x04: api.ContentAudio, // MPEG-2
	0x0f: api.ContentAudio, // AAC in ADTS
	0x11: api.ContentAudio, // AAC in LATM
	0x2d: api.ContentAudio, // MPEG-H
	0x81: api.ContentAudio, // AC-3
	0x87: api.ContentAudio, // E-AC-3
	0x86: api.ContentCues,  // SCTE 35
}

// Only its descriptors tell the content of a stream with privateStreamType.
const privateStreamType = 0x06

// contentsByTag has the descriptors of ETSI EN 300 468.
var contentsByTag = map[uint8]api.PIDContent{
	0x56: api.ContentSubtitles, // teletext
	0x59: api.ContentSubtitles,
	0x6a: api.ContentAudio, // AC-3
	0x7a: api.ContentAudio, // E-AC-3
	0x7b: api.ContentAudio, // DTS
	0x7c: api.ContentAudio, // AAC
}

// contentsByFormat has the identifiers in a registration descriptor. BSSD is the uncompressed audio of SMPTE ST 302.
var contentsByFormat = map[string]api.PIDContent{
	"AC-3": api.ContentAudio, "EAC3": api.ContentAudio, "AC-4": api.ContentAudio, "BSSD": api.ContentAudio, "Opus": api.ContentAudio,
	"AV01": api.ContentVideo,
}

// Descriptors.
const (
	videoTag        = 0x02
	registrationTag = 0x05
	languageTag     = 0x0a
	avcVideoTag     = 0x28
	extensionTag    = 0x7f

	supplementaryAudioExtension = 0x06
	ac4Extension                = 0x15
)

// elementaryStream is one entry of a PMT.
type elementaryStream struct {
	pid        uint16
	streamType uint8
	content    api.PIDContent
	// isContinuous is set if indicator 1.6 applies: for video and audio, but not for still pictures or an audio description.
	isContinuous bool
}

func parseElementaryStream(streamType uint8, pid uint16, descriptors []byte) elementaryStream {
	stream := elementaryStream{pid: pid, streamType: streamType, content: contentsByStreamType[streamType]}
	isSparse := false
	for tag, data := range iterateDescriptors(descriptors) {
		if stream.content == "" && streamType == privateStreamType {
			stream.content = classifyDescriptor(tag, data)
		}
		isSparse = isSparse || declaresPauses(tag, data)
	}
	if stream.content == "" {
		stream.content = api.ContentData
	}
	stream.isContinuous = !isSparse && (stream.content == api.ContentVideo || stream.content == api.ContentAudio)
	return stream
}

func classifyDescriptor(tag uint8, data []byte) api.PIDContent {
	switch {
	case tag == registrationTag && len(data) >= 4:
		return contentsByFormat[string(data[:4])]
	case tag == extensionTag && len(data) > 0 && data[0] == ac4Extension:
		return api.ContentAudio
	}
	return contentsByTag[tag]
}

// declaresPauses reports whether a descriptor marks still pictures, or audio that only accompanies the main one.
func declaresPauses(tag uint8, data []byte) bool {
	switch tag {
	case videoTag:
		return len(data) > 0 && data[0]&0x01 != 0 // still_picture_flag
	case avcVideoTag:
		return len(data) > 3 && data[3]&0x80 != 0 // AVC_still_present
	case languageTag:
		return len(data) > 3 && data[3] != 0 // audio_type
	case extensionTag:
		return len(data) > 1 && data[0] == supplementaryAudioExtension && data[1]&0x7c != 0 // editorial_classification
	}
	return false
}

// iterateDescriptors yields the tag and the data of each complete descriptor.
func iterateDescriptors(descriptors []byte) iter.Seq2[uint8, []byte] {
	return func(yield func(uint8, []byte) bool) {
		for len(descriptors) >= 2 {
			end := 2 + int(descriptors[1])
			if end > len(descriptors) || !yield(descriptors[0], descriptors[2:end]) {
				return
			}
			descriptors = descriptors[end:]
		}
	}
}
