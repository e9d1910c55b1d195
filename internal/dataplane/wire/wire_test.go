package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

type appender interface{ Append([]byte) []byte }

var (
	sampleID     = PacketID{Stream: 0x01020304, Epoch: 0x05060708, Sequence: 0x090a0b0c0d0e0f10}
	sampleFrames = []appender{
		Hello{State: StateInit, RequestProbe: true, IsOverloaded: true, SkipHoldDown: true, LargestSent: 1452, Timestamp: 7, Echo: 9},
		Marker{Next: sampleID, Generation: 3, Serial: 1 << 40},
		Subscribe{From: sampleID, Generation: 3, Serial: 1 << 41, Tree: BackupTree, Demand: Demand{Active: true, Hops: 5, GuaranteedHops: 2}},
		SubscribeAck{Stream: 1, Generation: 2, Serial: 1 << 42},
		RepairRequest{From: sampleID, Count: 70_000, WasUnreadable: true},
		Expired{Floor: sampleID},
	}
)

func parseFrame(frameType FrameType, frame []byte) appender {
	return map[FrameType]func() appender{
		FrameHello:         func() appender { return ParseHello(frame) },
		FrameMarker:        func() appender { return ParseMarker(frame) },
		FrameSubscribe:     func() appender { return ParseSubscribe(frame) },
		FrameSubscribeAck:  func() appender { return ParseSubscribeAck(frame) },
		FrameRepairRequest: func() appender { return ParseRepairRequest(frame) },
		FrameExpired:       func() appender { return ParseExpired(frame) },
	}[frameType]()
}

func checkRoundTrip(t *testing.T, expected appender) {
	t.Helper()
	frameType, frame, rest, err := SplitFrame(expected.Append(nil))
	if err != nil || len(rest) != 0 {
		t.Fatalf("SplitFrame(%+v): %d bytes left, error %v", expected, len(rest), err)
	}
	if actual := parseFrame(frameType, frame); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parsed %+v, expected %+v", actual, expected)
	}
}

func TestFramesRoundTrip(t *testing.T) {
	for _, frame := range sampleFrames {
		checkRoundTrip(t, frame)
	}
}

func TestPacketHeadersRoundTrip(t *testing.T) {
	for _, expected := range []PacketHeader{{PacketID: sampleID}, {PacketID: sampleID, HasKey: true, Key: Key{Number: 7, Secret: [secretSize]byte{1, 15: 2}}}} {
		plaintext, datagramType := expected.Append(nil)
		var actual PacketHeader
		if actual.Parse(plaintext); actual != expected || datagramType.GetPayloadOffset() != HeaderSize+len(plaintext)+TagSize {
			t.Errorf("parsed %+v with payload offset %d, expected %+v", actual, datagramType.GetPayloadOffset(), expected)
		}
	}
}

func TestTruncatedFramesAreMalformed(t *testing.T) {
	for _, frame := range sampleFrames {
		encoded := frame.Append(nil)
		for size := range minFrameSizes[encoded[0]] {
			if _, _, _, err := SplitFrame(encoded[:size]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%T cut to %d bytes: error %v, expected ErrMalformed", frame, size, err)
			}
		}
	}
}

func TestParseHeader(t *testing.T) {
	header := Header{Type: Transport, KeyID: 513, Counter: 1 << 50}
	valid := append(header.Append(nil), make([]byte, TagSize)...)
	replaceByte := func(index int, value byte) []byte {
		changed := bytes.Clone(valid)
		changed[index] = value
		return changed
	}
	for name, test := range map[string]struct {
		datagram []byte
		expected error
	}{
		"valid":           {valid, nil},
		"truncated":       {valid[:len(valid)-1], ErrMalformed},
		"oversized":       {append(bytes.Clone(valid), make([]byte, MaxDatagramSize)...), ErrMalformed},
		"no payload":      {replaceByte(1, byte(Packet)), ErrMalformed},
		"unknown type":    {replaceByte(1, 9), ErrMalformed},
		"unknown version": {replaceByte(0, 1), VersionError(1)},
	} {
		actual, err := ParseHeader(test.datagram)
		if !errors.Is(err, test.expected) || (err == nil && actual != header) {
			t.Errorf("%s: got %+v and error %v, expected error %v", name, actual, err, test.expected)
		}
	}
}

func FuzzFrames(f *testing.F) {
	for _, frame := range sampleFrames {
		f.Add(frame.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		if header, err := ParseHeader(frames); err == nil && !bytes.HasPrefix(frames, header.Append(nil)) {
			t.Fatalf("header %+v does not encode to its input", header)
		}
		for {
			frameType, frame, rest, err := SplitFrame(frames)
			if err != nil {
				return
			}
			checkRoundTrip(t, parseFrame(frameType, frame))
			frames = rest
		}
	})
}
