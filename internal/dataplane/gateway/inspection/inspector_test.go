package inspection

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

// The layout of a transport stream packet.
const (
	packetSize, syncByte                   = mpegts.PacketSize, 0x47
	transportErrorBit, unitStartBit        = 0x80, 0x40
	adaptationBit, payloadBit, counterMask = 0x20, 0x10, 0x0f
	discontinuityBit                       = 0x80
	nullPID, programMapTableID             = 0x1fff, 0x02
)

type transportPacket [packetSize]byte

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
		header := binary.BigEndian.AppendUint16([]byte{0x90, 33}, uint16(65500+index))
		messages[index] = slices.Concat(header, make([]byte, 8), []byte{0, 0, 0, 1, 9, 9, 9, 9}, message)
	}
	return messages
}

// buildVideoPackets returns one message for each packet. Its last byte is its index.
func buildVideoPackets(packetCount int, editPacket func(index int, packet []byte)) (packets [][]byte) {
	for index := range packetCount {
		packet := &transportPacket{syncByte, 1, 0, payloadBit | byte(index)&counterMask, packetSize - 1: byte(index)}
		if packets = append(packets, packet[:]); editPacket != nil {
			editPacket(index, packet[:])
		}
	}
	return packets
}

func addParityBytes(stream []byte) (result []byte) {
	for packet := range slices.Chunk(stream, packetSize) {
		result = append(append(result, packet...), make([]byte, 16)...)
	}
	return result
}

// addAuxiliaryPackets adds an FEC and an RTCP packet after every four messages.
func addAuxiliaryPackets(messages [][]byte) (result [][]byte) {
	for index, group := range slices.Collect(slices.Chunk(messages, 4)) {
		result = append(append(result, group...), append([]byte{0x80, 96, 0, byte(index)}, make([]byte, 1340)...), append([]byte{0x80, 200, 0, 6}, make([]byte, 24)...))
	}
	return result
}

func TestOnlyElementaryStreamsAreAProgramme(t *testing.T) {
	for name, test := range map[string]struct {
		packet       transportPacket
		hasProgramme bool
	}{
		"null packet":             {transportPacket{syncByte, 0x1f, 0xff, payloadBit}, false},
		"PAT":                     {transportPacket{syncByte, unitStartBit, 0, payloadBit, 0, 0, 0xb0}, false},
		"PMT":                     {transportPacket{syncByte, unitStartBit | 0x10, 0, payloadBit, 0, programMapTableID, 0xb0}, false},
		"SDT":                     {transportPacket{syncByte, unitStartBit, 0x11, payloadBit, 0, 0x42}, false},
		"PCR without payload":     {transportPacket{syncByte, 1, 0, adaptationBit, 183, 0x10}, false},
		"damaged video":           {transportPacket{syncByte, transportErrorBit | 1, 0, payloadBit}, false},
		"video":                   {transportPacket{syncByte, 1, 0, payloadBit}, true},
		"video on a reserved PID": {transportPacket{syncByte, unitStartBit, 0x11, payloadBit, 0, 0, 1, 0xe0}, true},
		"other data":              {transportPacket{1, 2, 3}, true},
	} {
		messages := slices.Repeat([][]byte{bytes.Repeat(test.packet[:], 7)}, 20)
		for _, variant := range [][][]byte{messages, addRTPHeaders(slices.Clone(messages))} {
			var inspector Inspector
			var result mpegts.Result
			for _, message := range variant {
				result = inspector.Inspect(1, message)
			}
			if result.HasProgramme != test.hasProgramme {
				t.Errorf("%s in messages of %d bytes: HasProgramme is %v", name, len(variant[0]), result.HasProgramme)
			}
		}
	}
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
		"packet that occurs three times": {
			build(1316, func(s []byte) []byte {
				return slices.Insert(s, packet, bytes.Repeat(s[packet:packet+packetSize], 2)...)
			}), api.InputErrorCounts{ContinuityErrorCount: 1},
		},
		"stuck counter":             {buildVideoPackets(200, func(index int, p []byte) { p[3] = payloadBit | byte(min(index, 99))&counterMask }), api.InputErrorCounts{ContinuityErrorCount: 100}},
		"15 missing packets":        {slices.Delete(buildVideoPackets(200, nil), 100, 115), api.InputErrorCounts{ContinuityErrorCount: 1}},
		"transport error indicator": {build(1316, setBytes(packet+1, transportErrorBit, 0, payloadBit|9)), api.InputErrorCounts{TransportErrorCount: 1}},
		"204-byte packets":          {messages: build(1472, addParityBytes)},
		"missing 204-byte packets":  {slices.Delete(build(7*204, addParityBytes), message, message+1), api.InputErrorCounts{ContinuityErrorCount: 3}},
		"one 204-byte packet each":  {slices.Delete(build(204, addParityBytes), message, message+1), api.InputErrorCounts{ContinuityErrorCount: 1}},
		"FEC and RTCP":              {messages: addAuxiliaryPackets(addRTPHeaders(build(1316, slices.Clone)))},
		"RTP that loses 1 in 7": {
			slices.DeleteFunc(addRTPHeaders(buildVideoPackets(30, nil)), func(p []byte) bool { return p[len(p)-1]%7 == 3 }), api.InputErrorCounts{SequenceErrorCount: 4},
		},
		"missing RTP packet": {
			slices.Delete(addRTPHeaders(build(1316, slices.Clone)), message, message+1), api.InputErrorCounts{SequenceErrorCount: 1, ContinuityErrorCount: 3},
		},
	} {
		var inspector Inspector
		var actual api.InputErrorCounts
		for _, message := range test.messages {
			actual.Add(inspector.Inspect(1, message).Errors)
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
			inspector.Inspect(1, message)
		}
		inspector.Inspect(1, slices.Concat([]byte{firstByte}, messages[0][1:12], payload))
	})
}

func BenchmarkInspect(b *testing.B) {
	television := mpegtstest.Schedule(mpegtstest.Encode(b, mpegtstest.Television+"-t 2 -vf noise=alls=90:allf=t -s 640x360 -b:v 8M -muxrate 10M"))
	for name, messages := range map[string][]mpegtstest.Message{"television": television[:1024], "other data": {{Data: make([]byte, 1316)}}} {
		b.Run(name, func(b *testing.B) {
			var inspector Inspector
			for index := 0; b.Loop(); index++ {
				if index&1023 == 0 {
					inspector.Restart()
				}
				inspector.Inspect(monotime.Time(index+1)*monotime.Time(time.Millisecond), messages[index&(len(messages)-1)].Data)
			}
		})
	}
}
