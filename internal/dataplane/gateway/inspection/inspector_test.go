package inspection

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

// buildTransportStream returns packetCount packets of three PIDs, with a null packet after each three.
func buildTransportStream(packetCount int) (stream []byte) {
	for index := range packetCount {
		pid := []uint16{0, 256, 257, nullPID}[index%4]
		stream = append(binary.BigEndian.AppendUint16(append(stream, syncByte), pid), payloadBit|byte(index/4)&counterMask)
		stream = append(stream, make([]byte, packetSize-4)...)
	}
	return stream
}

func addRTPHeaders(messages [][]byte) [][]byte {
	for index, message := range messages {
		header := binary.BigEndian.AppendUint16([]byte{0x80 | rtpExtensionBit, 33}, uint16(65500+index))
		messages[index] = slices.Concat(header, make([]byte, 8), []byte{0, 0, 0, 1, 9, 9, 9, 9}, message)
	}
	return messages
}

func TestInspectorCountsExactlyTheErrors(t *testing.T) {
	const packet, message = 400 * packetSize, 60
	build := func(size int, edit func(stream []byte) []byte) [][]byte {
		return slices.Collect(slices.Chunk(edit(buildTransportStream(700)), size))
	}
	setBytes := func(offset int, values ...byte) func([]byte) []byte {
		return func(stream []byte) []byte { return slices.Replace(stream, offset, offset+len(values), values...) }
	}
	randomize := func(stream []byte) []byte {
		_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
		return stream
	}
	for name, test := range map[string]struct {
		messages [][]byte
		expected api.InputErrorCounts
	}{
		"aligned":                 {messages: build(1316, slices.Clone)},
		"unaligned":               {messages: build(1472, slices.Clone)},
		"split headers":           {messages: build(189, slices.Clone)},
		"RTP":                     {messages: addRTPHeaders(build(1316, slices.Clone))},
		"other data":              {messages: build(13, randomize)},
		"only sync bytes":         {messages: build(1316, func(stream []byte) []byte { return bytes.Repeat([]byte{syncByte}, len(stream)) })},
		"repeated packet":         {messages: build(1316, func(s []byte) []byte { return slices.Insert(s, packet, slices.Clone(s[packet:packet+packetSize])...) })},
		"signalled discontinuity": {messages: build(1316, setBytes(696*packetSize+3, adaptationBit|payloadBit|5, 1, discontinuityBit))},
		"missing packet": {
			build(1472, func(s []byte) []byte { return slices.Delete(s, packet, packet+packetSize) }), api.InputErrorCounts{ContinuityErrorCount: 1},
		},
		"wrong sync byte of a null packet": {build(1316, setBytes(packet+3*packetSize, 0)), api.InputErrorCounts{SyncErrorCount: 1}},
		"missing unaligned message":        {slices.Delete(build(1472, slices.Clone), message, message+1), api.InputErrorCounts{SyncErrorCount: 2}},
		"missing RTP packet": {
			slices.Delete(addRTPHeaders(build(1316, slices.Clone)), message, message+1), api.InputErrorCounts{SequenceErrorCount: 1, ContinuityErrorCount: 3},
		},
	} {
		var inspector Inspector
		var actual api.InputErrorCounts
		for _, message := range test.messages {
			actual.Add(inspector.Inspect(message))
		}
		if actual != test.expected {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func FuzzInspect(f *testing.F) {
	messages := addRTPHeaders(slices.Collect(slices.Chunk(buildTransportStream(140), 1316)))
	f.Add(byte(0xbf), []byte{1, 2, 255})
	f.Fuzz(func(_ *testing.T, firstByte byte, payload []byte) {
		var inspector Inspector
		for _, message := range messages {
			inspector.Inspect(message)
		}
		inspector.Inspect(slices.Concat([]byte{firstByte}, messages[0][1:rtpHeaderSize], payload))
	})
}

func BenchmarkInspect(b *testing.B) {
	var inspector Inspector
	messages := slices.Collect(slices.Chunk(buildTransportStream(7*64), 1316))
	for index := 0; b.Loop(); index++ {
		inspector.Inspect(messages[index%64])
	}
}
