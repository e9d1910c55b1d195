package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

func countAccessPoints(stream, header []byte, messageSize int) map[AccessPoint]int {
	counts := map[AccessPoint]int{}
	for message := range slices.Chunk(stream, messageSize) {
		point, _ := FindAccessPoint(slices.Concat(header, message))
		counts[point]++
	}
	return counts
}

func TestFindAccessPointFindsEachKeyFrame(t *testing.T) {
	rtpHeader := []byte{0x80, 33, 0, 1, 0, 0, 0, 0, 1, 2, 3, 4}
	for name, codec := range map[string]string{
		"H.264":  "libx264 -preset ultrafast",
		"H.265":  "libx265 -preset ultrafast -x265-params log-level=none:scenecut=0:open-gop=0",
		"MPEG-2": "mpeg2video",
	} {
		t.Run(name, func(t *testing.T) {
			stream := mpegtstest.Encode(t, mpegtstest.Video+mpegtstest.Audio+"-t 4 -g 25 -c:a aac -c:v "+codec)
			unmarked := bytes.Clone(stream)
			for data := range slices.Chunk(unmarked, PacketSize) {
				if (*packet)(data).getAdaptationFlags() != 0 {
					data[headerSize+1] &^= randomAccessBit
				}
			}
			for _, variant := range [][]byte{stream, unmarked} {
				for _, header := range [][]byte{nil, rtpHeader} {
					counts := countAccessPoints(variant, header, PacketSize)
					if counts[AccessRandom] != 4 || counts[AccessPicture] != 96 || counts[AccessAudio] == 0 || counts[AccessUnknown] != 0 {
						t.Errorf("100 pictures with 4 key frames and %d header bytes have the access points %v", len(header), counts)
					}
					if counts := countAccessPoints(variant, header, 7*PacketSize); counts[AccessRandom] != 4 {
						t.Errorf("messages of seven packets and %d header bytes have the access points %v", len(header), counts)
					}
				}
			}
			// ffmpeg begins with the SDT, the PAT and the PMT.
			if point, offset := FindAccessPoint(stream[100 : 7*PacketSize]); point != AccessRandom || offset != 3*PacketSize-100 {
				t.Errorf("an unaligned message has the access point %d at offset %d", point, offset)
			}
		})
	}
}

func TestRadioAndOtherPayloadsHaveNoRandomAccessPoint(t *testing.T) {
	for _, codec := range []string{"aac", "ac3"} {
		counts := countAccessPoints(mpegtstest.Encode(t, mpegtstest.Audio+"-t 2 -c:a "+codec), nil, 7*PacketSize)
		if counts[AccessAudio] == 0 || counts[AccessRandom]+counts[AccessPicture] != 0 {
			t.Errorf("%s has the access points %v", codec, counts)
		}
	}
	for _, message := range [][]byte{nil, []byte("Good morning"), make([]byte, 1316)} {
		if point, _ := FindAccessPoint(message); point != AccessUnknown {
			t.Errorf("%q has the access point %d", message, point)
		}
	}
}

func FuzzFindAccessPoint(f *testing.F) {
	f.Add(append([]byte{syncByte, unitStartBit | 1, 0, payloadBit, 0, 0, 1, firstVideoID, 0, 0, 0x80, 0, 0, 0, 0, 1, 9}, make([]byte, 171)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		if point, offset := FindAccessPoint(message); point > AccessNone && (message[offset] != syncByte || offset+PacketSize > len(message)) {
			t.Errorf("the access point %d at offset %d is no packet", point, offset)
		}
	})
}
