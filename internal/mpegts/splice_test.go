package mpegts

import (
	"bytes"
	"slices"
	"testing"
)

// buildSplicePacket returns a packet of pid. A payload starts a unit, and is preceded by adaptation flags.
func buildSplicePacket(pid uint16, flags byte, payload ...byte) []byte {
	header := []byte{syncByte, byte(pid >> 8), byte(pid), payloadBit}
	if len(payload) > 0 {
		header = slices.Concat([]byte{syncByte, byte(pid>>8) | unitStartBit, byte(pid), payloadBit | adaptationBit, 1, flags}, payload)
	}
	return append(header, make([]byte, PacketSize-len(header))...)
}

func TestSplicePoints(t *testing.T) {
	const videoPID, audioPID = 0x100, 0x101
	buildKeyPicture := func(flags byte) []byte {
		return buildSplicePacket(videoPID, randomAccessBit|flags, 0, 0, 1, firstVideoID, 0, 0)
	}
	// The length of this frame is that of two packets.
	buildFrame := func(flags byte) []byte { return buildSplicePacket(audioPID, flags, 0, 0, 1, firstAudioID, 1, 104) }
	key, frame, picture := buildKeyPicture(0), buildFrame(0), buildSplicePacket(videoPID, 0, 0, 0, 1, firstVideoID, 0, 0)
	video, audio, null := buildSplicePacket(videoPID, 0), buildSplicePacket(audioPID, 0), buildSplicePacket(nullPID, 0)
	rtpHeader := make([]byte, rtpHeaderSize)
	type step struct{ message, expected []byte }

	var in InPoint
	for index, step := range []step{
		{slices.Concat(picture, frame), nil},
		{slices.Concat(video, buildSplicePacket(patPID, 0, 0)), slices.Concat(null, buildSplicePacket(patPID, discontinuityBit, 0))},
		{slices.Concat(rtpHeader, video, key, audio), slices.Concat(rtpHeader, null, buildKeyPicture(discontinuityBit), null)},
		{slices.Concat(video, frame, audio, key), slices.Concat(video, buildFrame(discontinuityBit), audio, key)},
		{[]byte("other"), []byte("other")},
	} {
		original := slices.Clone(step.message)
		if actual := in.FilterMessage(step.message); !bytes.Equal(actual, step.expected) || !bytes.Equal(step.message, original) {
			t.Errorf("the in point has turned message %d into %x, expected %x and no change of the original", index, actual, step.expected)
		}
	}

	for name, steps := range map[string][]step{
		"partial audio frame":  {{slices.Concat(video, frame), slices.Concat(video, null)}},
		"complete audio frame": {{slices.Concat(key, picture, frame), slices.Concat(key, null, frame)}, {slices.Concat(audio, video), slices.Concat(audio, null)}},
		"partial picture":      {{key, key}, {picture, nil}, {video, nil}},
	} {
		var out OutPoint
		for index, step := range steps {
			out.ScanMessage(uint64(index), step.message)
		}
		for index, step := range append(steps, step{null, nil}) {
			if actual := out.FilterMessage(uint64(index), step.message); !bytes.Equal(actual, step.expected) {
				t.Errorf("%s: the out point has turned message %d into %x, expected %x", name, index, actual, step.expected)
			}
		}
	}
	if !HasInPoint(slices.Concat(rtpHeader, video, key)) || HasInPoint(picture) || HasInPoint(slices.Concat(key, []byte{0})) {
		t.Error("HasInPoint must accept only whole packets with a random-access point")
	}
}

func FuzzSplicePoints(f *testing.F) {
	f.Add(buildSplicePacket(0x100, randomAccessBit, 0, 0, 1, firstVideoID, 0, 0))
	f.Fuzz(func(t *testing.T, message []byte) {
		var out OutPoint
		out.ScanMessage(0, message)
		for _, filtered := range [][]byte{out.FilterMessage(0, message), new(InPoint).FilterMessage(message)} {
			if filtered != nil && len(filtered) != len(message) {
				t.Errorf("a message of %d bytes has %d", len(message), len(filtered))
			}
		}
	})
}
