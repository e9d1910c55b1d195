package wire

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/grant"
)

type appender interface{ Append([]byte) []byte }

var (
	sampleID    = PacketID{Stream: 0x01020304, Epoch: 0x05060708, Sequence: 0x090a0b0c0d0e0f10}
	sampleTerms = Terms{MinGeneration: 2, End: 1 << 41, ReservedBps: 1 << 34, Priority: -5, MTU: 1500}
	sampleGrant = grant.Grant{Signature: [64]byte{0: 1, 63: 2}, Claims: grant.Claims{
		KeyID: 7, Stream: 1, Generation: 3, End: 1 << 41, RateBps: 1 << 33, ReservedBps: 1 << 34,
		Priority: -5, Burst: time.Second, BacklogAge: time.Minute, MTU: 1500,
	}}
	sampleFrames = []appender{
		Hello{State: StateInit, RequestProbe: true, IsOverloaded: true, IsLate: true, IsIdle: true, IntervalMs: 3, LargestSent: 1452, Timestamp: 7, Echo: 9},
		Marker{Next: sampleID, Generation: 3, Serial: 1 << 40},
		Marker{Next: sampleID, Generation: 3, Serial: 1 << 40, IsLate: true},
		Subscribe{From: sampleID, Generation: 3, Serial: 1 << 41, Tree: BackupTree, Demand: Demand{Active: true, StandbyRank: 7, Hops: [priorityCount]uint8{1, 2, 3, 5}}},
		Subscribe{From: sampleID, Demand: Demand{Active: true}, IsJoining: true},
		SubscribeAck{Stream: 1, Generation: 2, Serial: 1 << 42},
		RepairRequest{From: sampleID, Count: 70_000, WasUnreadable: true, Purpose: RepairSharedCatchUp},
		Expired{Floor: sampleID},
		Table("opaque"),
		Position{Next: sampleID, NeedsConfirmation: true},
		Synchronized{Next: sampleID},
		AccessPoint{From: sampleID, Age: MaxAccessPointAge, Start: 1 << 60, IsPicture: true},
		AccessQuery{Stream: 7, Start: 1 << 60, HasCut: true},
		Resumed{First: sampleID, Generation: 3, MarkerSerial: 1 << 40, Delay: time.Second},
		Starved{Stream: 1, HoldOff: 300 * time.Millisecond, IsLate: true},
		DetourProbe{Position: sampleID, Generation: 3, HopLimit: 4},
		Query{Position: sampleID, FollowsFailure: true, Generation: 3, HopLimit: 7, MaxAge: 30 * time.Millisecond},
		Offer{Next: sampleID, Distance: 2, Terms: sampleTerms},
		Graft{From: sampleID, Serial: 9, Distance: 2, Grant: sampleGrant},
		GraftReply{Stream: 1, Serial: 9, IsAccepted: true, Terms: sampleTerms},
	}
)

// parseFrame returns nil for padding and for an unknown type.
func parseFrame(frameType FrameType, frame []byte) appender {
	parse := map[FrameType]func() appender{
		FrameHello:         func() appender { return ParseHello(frame) },
		FrameMarker:        func() appender { return ParseMarker(frame) },
		FrameLateMarker:    func() appender { return ParseMarker(frame) },
		FrameSubscribe:     func() appender { return ParseSubscribe(frame) },
		FrameSubscribeAck:  func() appender { return ParseSubscribeAck(frame) },
		FrameRepairRequest: func() appender { return ParseRepairRequest(frame) },
		FrameExpired:       func() appender { return ParseExpired(frame) },
		FrameTable:         func() appender { return ParseTable(frame) },
		FramePosition:      func() appender { return ParsePosition(frame) },
		FrameSynchronized:  func() appender { return ParseSynchronized(frame) },
		FrameAccessPoint:   func() appender { return ParseAccessPoint(frame) },
		FrameAccessQuery:   func() appender { return ParseAccessQuery(frame) },
		FrameResumed:       func() appender { return ParseResumed(frame) },
		FrameStarved:       func() appender { return ParseStarved(frame) },
		FrameDetourProbe:   func() appender { return ParseDetourProbe(frame) },
		FrameQuery:         func() appender { return ParseQuery(frame) },
		FrameOffer:         func() appender { return ParseOffer(frame) },
		FrameGraft:         func() appender { return ParseGraft(frame) },
		FrameGraftReply:    func() appender { return ParseGraftReply(frame) },
	}[frameType]
	if parse == nil {
		return nil
	}
	return parse()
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
	checkRoundTrip(t, Marker{Next: sampleID, Generation: 3, Serial: 1 << 40, IsPaused: true, Delay: time.Second}) // without its last fields, it is still a marker
}

// resizeFrame returns an encoded frame with sizeChange more bytes of fields.
func resizeFrame(frame []byte, sizeChange int) []byte {
	size := len(frame) + sizeChange
	return append(append(appendFrameHeader(nil, FrameType(frame[0]), size), frame[frameHeaderSize:]...), "trailing"...)[:size]
}

func TestHelloCarriesTheLoad(t *testing.T) {
	hello := Hello{Load: Load{LagMs: 30, YieldedFeedRank: 20, MinPrecedence: NewPrecedence(-1, 5)}}
	frame := hello.Append(nil)
	if actual := ParseHello(frame); actual != hello {
		t.Errorf("parsed %+v, expected %+v", actual, hello)
	}
}

func TestOnlyThePreviousReleaseSharesAVersion(t *testing.T) {
	for maxVersion, isShared := range map[uint8]bool{3: false, 4: true} {
		if _, err := GetSupportedVersions().Negotiate(VersionRange{Min: Format, Max: maxVersion}); (err == nil) != isShared {
			t.Errorf("with a peer of versions %d to %d the error is %v", Format, maxVersion, err)
		}
	}
}

func TestUnknownFramesAndTrailingFieldsAreSkipped(t *testing.T) {
	for _, expected := range sampleFrames {
		if _, isOpaque := expected.(Table); isOpaque {
			continue
		}
		frames := slices.Concat([]byte{200, 0, 2, 7, 7}, resizeFrame(expected.Append(nil), 5), expected.Append(nil), make([]byte, 9))
		var actual []appender
		for len(frames) > 0 {
			frameType, frame, rest, err := SplitFrame(frames)
			if err != nil {
				t.Fatal(err)
			}
			actual, frames = append(actual, parseFrame(frameType, frame)), rest
		}
		if !reflect.DeepEqual(actual, []appender{nil, expected, expected, nil}) {
			t.Errorf("parsed %+v, expected an unknown frame, %+v twice and padding", actual, expected)
		}
		if _, _, _, err := SplitFrame(resizeFrame(expected.Append(nil), -1)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%T without its last byte: error %v, expected ErrMalformed", expected, err)
		}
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
		for size := range len(encoded) {
			if _, _, _, err := SplitFrame(encoded[:size]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%T cut to %d bytes: error %v, expected ErrMalformed", frame, size, err)
			}
		}
	}
}

func TestParseHeader(t *testing.T) {
	header := Header{Type: Transport, SessionIndex: 513, KeyID: 255, Counter: 1 << 50}
	valid := append(header.Append(nil), make([]byte, SealOverhead)...)
	replaceByte := func(index int, value byte) []byte {
		changed := bytes.Clone(valid)
		changed[index] = value
		return changed
	}
	for name, test := range map[string]struct {
		datagram []byte
		expected error
	}{
		"valid":        {valid, nil},
		"truncated":    {valid[:len(valid)-1], ErrMalformed},
		"oversized":    {append(bytes.Clone(valid), make([]byte, MaxDatagramSize)...), ErrMalformed},
		"no payload":   {replaceByte(1, byte(Packet)), ErrMalformed},
		"unknown type": {replaceByte(1, 9), ErrMalformed},
		"other format": {replaceByte(0, 2), FormatError(2)},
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
			if parsed := parseFrame(frameType, frame); parsed != nil {
				checkRoundTrip(t, parsed)
			}
			frames = rest
		}
	})
}
