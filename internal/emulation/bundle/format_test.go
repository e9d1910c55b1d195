package bundle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// literalSize is about what surrounds a probe's body in a datagram.
const literalSize, tagSize = 80, 12

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// drawDatagram returns a datagram with one body of each of bodySizes, between random bytes.
func drawDatagram(random *rand.Rand, bodySizes ...int) (datagram []byte) {
	table := probe.GetBodyTable()
	for _, size := range bodySizes {
		offset := random.IntN(len(table) - size + 1)
		datagram = slices.Concat(datagram, drawBytes(random, literalSize), table[offset:offset+size])
	}
	return append(datagram, drawBytes(random, tagSize)...)
}

func encodeRecord(sentAt time.Duration, datagram []byte) []byte {
	builder := recordBuilder{dictionary: getDictionary()}
	builder.appendDatagram(datagram)
	return builder.finish(sentAt)
}

// requireRoundTrip returns the size of the datagram's record.
func requireRoundTrip(t *testing.T, datagram []byte) int {
	t.Helper()
	const sentAt, age = 1<<32 + time.Microsecond, time.Millisecond // The record's clock wraps around.
	bundle := append(make([]byte, headerSize), encodeRecord(sentAt-age, datagram)...)
	putHeader(bundle, 0, sentAt)
	var records []record
	getDictionary().expandBundle(nil, bundle, func(expanded record) { records = append(records, expanded) })
	if len(records) != 1 || !bytes.Equal(records[0].data, datagram) || records[0].age != age {
		t.Fatalf("%x became %+v", datagram, records)
	}
	return len(bundle) - headerSize
}

func TestEveryBodySizeIsOmittedAndRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	const overhead, slack = recordHeaderSize + 2*sequenceHeaderSize, 2 * keySize
	for size := range probe.MaxMessageSize {
		recordSize := requireRoundTrip(t, drawDatagram(random, size))
		if limit := literalSize + tagSize + overhead + slack; size >= 256 && recordSize > limit {
			t.Errorf("the record for a body of %d bytes has %d bytes, expected at most %d", size, recordSize, limit)
		}
	}
	if recordSize := requireRoundTrip(t, drawDatagram(random, 400, 400, 400)); recordSize > 4*literalSize {
		t.Errorf("the record for three packed messages has %d bytes", recordSize)
	}
}

func TestPaddingIsOmittedAndRestored(t *testing.T) {
	datagram := drawDatagram(rand.New(rand.NewPCG(5, 0)), 1096)
	limit := requireRoundTrip(t, datagram) + searchStride + sequenceHeaderSize
	for size := range maxPaddingSize {
		if recordSize := requireRoundTrip(t, slices.Concat(datagram, make([]byte, size), []byte{byte(size + 1)})); recordSize > limit {
			t.Errorf("the record with %d bytes of padding has %d bytes, expected at most %d", size+1, recordSize, limit)
		}
	}
}

func TestAlteredBodyArrivesAltered(t *testing.T) {
	datagram := drawDatagram(rand.New(rand.NewPCG(2, 0)), 1284)
	for index := range datagram {
		datagram[index] ^= 1
		requireRoundTrip(t, datagram)
		datagram[index] ^= 1
	}
}

func FuzzBundle(f *testing.F) {
	datagram := drawDatagram(rand.New(rand.NewPCG(3, 0)), 200)
	encoded := encodeRecord(0, datagram)
	f.Add(datagram)
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Add(append([]byte{0, 0, 0, 0, 0, 1, 0xff, 0xff}, bytes.Repeat([]byte{0, 0, 0, 0, 0x20, 0}, 200)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) > 0 {
			requireRoundTrip(t, data[:min(len(data), maxBundleSize)])
		}
		expanded := getDictionary().expandBundle(nil, append(make([]byte, headerSize), data...), func(record) {})
		if len(expanded) > maxExpandedSize {
			t.Fatalf("a bundle of %d bytes became %d bytes", len(data), len(expanded))
		}
	})
}

func TestRemoteClockMeasuresTransitAndFollowsDrift(t *testing.T) {
	const offset, baseTransit, stall = time.Hour, 100 * time.Microsecond, 50 * time.Millisecond
	for _, drift := range []float64{-100e-6, 0, 100e-6} {
		var clock remoteClock
		for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
			var expected time.Duration
			if now%(10*time.Second) == 0 {
				expected = stall
			}
			arrivedAt := monotime.Time(now + baseTransit + expected)
			transit := arrivedAt.Sub(clock.convertSendTime(offset+time.Duration(float64(now)*(1+drift)), arrivedAt))
			if transit < 0 || (transit-expected).Abs() > baseTransit {
				t.Fatalf("with a drift of %v, the transit at %v is %v, expected %v", drift, now, transit, expected)
			}
		}
	}
}
