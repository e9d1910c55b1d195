package framing

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const startTime = monotime.Time(time.Hour)

type packetList [][]byte

func (l *packetList) Publish(_ monotime.Time, payload []byte) { *l = append(*l, bytes.Clone(payload)) }

type record struct {
	ingest  Timestamp
	message string
}

type recordList struct {
	records []record
	signals []Signal
}

func (l *recordList) HandleMessage(_ monotime.Time, ingest Timestamp, message []byte) {
	l.records = append(l.records, record{ingest, string(message)})
}

func (l *recordList) HandleSignal(_ monotime.Time, signal Signal) {
	l.signals = append(l.signals, signal)
}

// unpackAll treats a nil packet as lost.
func unpackAll(t *testing.T, packets packetList) (unpacked recordList) {
	t.Helper()
	var unpacker Unpacker
	for _, packet := range packets {
		if packet == nil {
			unpacker.Reset()
		} else if err := unpacker.Unpack(startTime, packet, &unpacked); err != nil {
			t.Fatal(err)
		}
	}
	return unpacked
}

func TestMessagesKeepBytesBoundariesAndTimestamps(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, mtu := range []int{1200, 1500} {
		var packets packetList
		var expected []record
		packer, now, ingest := NewPacker(&packets, mtu, 1e5), startTime, Timestamp(math.MaxUint32-1e6)
		for _, size := range append(random.Perm(3000), api.MaxMessageSize-1, 0, api.MaxMessageSize-1) {
			message := make([]byte, size+1)
			_, _ = source.Read(message)
			pause := random.IntN(100_000 >> random.IntN(12))
			now, ingest = now.Add(time.Duration(pause)*time.Microsecond), ingest+Timestamp(pause)
			packer.Append(now, ingest, message)
			packer.Flush(now)
			expected = append(expected, record{ingest, string(message)})
		}
		packer.AppendSignal(now, ingest, SignalSenderAborted)
		packer.AppendSignal(now, ingest, SignalSenderFinished)
		packer.Flush(now.Add(MaxHoldTime))
		if unpacked := unpackAll(t, packets); !slices.Equal(unpacked.records, expected) || !slices.Equal(unpacked.signals, []Signal{SignalSenderAborted, SignalSenderFinished}) {
			t.Errorf("MTU %d: the %d records and signals %v differ from those packed", mtu, len(unpacked.records), unpacked.signals)
		}
		if slices.ContainsFunc(packets, func(packet []byte) bool { return len(packet) > wire.MaxPayloadSize(mtu) }) {
			t.Errorf("MTU %d: a packet exceeds %d bytes", mtu, wire.MaxPayloadSize(mtu))
		}
	}
}

func TestOverheadAndDelayAtFullRate(t *testing.T) {
	const rateBps = 8e6
	for _, test := range []struct {
		size        int
		maxOverhead float64
		maxDelay    time.Duration
	}{
		{48, 0.16, 2 * time.Millisecond}, {188, 0.115, 2 * time.Millisecond}, {752, 0.115, time.Millisecond},
		{1264, 0.08, 0}, {1316, 0.08, 0}, {1328, 0.08, 0},
		{1428, 0.115, 2 * time.Millisecond}, {1472, 0.115, 2 * time.Millisecond}, {api.MaxMessageSize, 0.08, 0},
	} {
		var packets packetList
		var maxDelay time.Duration
		packer, interval, count := NewPacker(&packets, 1500, rateBps), time.Duration(test.size)*time.Microsecond, 2_000_000/test.size
		for index := range count {
			now := startTime.Add(time.Duration(index) * interval)
			packer.Append(now, NewTimestamp(now), make([]byte, test.size))
			if dueAt := packer.Flush(now); dueAt != monotime.Never {
				maxDelay = max(maxDelay, min(dueAt, now.Add(interval)).Sub(packer.openedAt))
				packer.Flush(min(dueAt, now.Add(interval)))
			}
		}
		wireSize := len(slices.Concat(packets...)) + len(packets)*wire.PacketOverhead
		overhead := float64(wireSize)/float64(count*test.size) - 1
		t.Logf("size %d: overhead %.3f, delay %v", test.size, overhead, maxDelay)
		if overhead > test.maxOverhead || maxDelay > test.maxDelay {
			t.Errorf("size %d: the limits are %.3f and %v", test.size, test.maxOverhead, test.maxDelay)
		}
	}
}

func TestBurstOfEqualMessagesMakesEqualPackets(t *testing.T) {
	var packets packetList
	packer := NewPacker(&packets, 1500, 8e6)
	for range 100 {
		packer.Append(startTime, 0, make([]byte, 1316))
	}
	packer.Flush(startTime)
	if len(packets) != 100 || slices.ContainsFunc(packets, func(packet []byte) bool { return len(packet) != len(packets[0]) }) {
		t.Errorf("got %d packets, expected 100 of one size", len(packets))
	}
}

func TestLostPacketRemovesOnlyWholeMessages(t *testing.T) {
	var packets packetList
	var sent []record
	packer := NewPacker(&packets, 1500, 8e6)
	for _, letter := range "abcde" {
		sent = append(sent, record{message: strings.Repeat(string(letter), 4000)})
		packer.Append(startTime, 0, []byte(sent[len(sent)-1].message))
	}
	packer.Flush(startTime.Add(MaxHoldTime))
	for lostIndex := range packets {
		remaining := slices.Clone(packets)
		remaining[lostIndex] = nil
		records := unpackAll(t, remaining).records
		if len(records) < len(sent)-2 || slices.ContainsFunc(records, func(r record) bool { return !slices.Contains(sent, r) }) {
			t.Errorf("packet %d lost: got %d messages, expected at least %d, all intact", lostIndex, len(records), len(sent)-2)
		}
	}
}

func TestUnpackRejectsInvalidPackets(t *testing.T) {
	for packet, expected := range map[string]string{
		"\x02ti":                     "truncated",
		"\x02time\x00\x05\x00\x00ab": "truncated",
		"\x03time":                   "version 3",
		"\x02time\x00\x00\x00\x00":   "size 0",
		"\x02time\x20\x01\x00\x00a" + strings.Repeat("\x50\x00\x00\x00"+strings.Repeat("a", 4096), 16): "above the limit",
	} {
		if err := new(Unpacker).Unpack(startTime, []byte(packet), &recordList{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.20q: got error %v, expected %q", packet, err, expected)
		}
	}
}

func TestUnpackSkipsRecordsOfUnknownKind(t *testing.T) {
	unpacked := unpackAll(t, packetList{[]byte("\x02time\xe0\x01\x00\x00a\x00\x01\x00\x00b")})
	if len(unpacked.records) != 1 || unpacked.records[0].message != "b" || unpacked.signals != nil {
		t.Errorf("got %+v, expected only the message b", unpacked)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte("\x02time\x00\x01\x00\x00a\x20\x01\x00\x00b"), []byte("\x02time\x60\x01\x00\x00c\x80\x01\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var unpacker Unpacker
		var unpacked recordList
		_ = unpacker.Unpack(startTime, first, &unpacked)
		_ = unpacker.Unpack(startTime, second, &unpacked)
		for _, record := range unpacked.records {
			if size := len(record.message); size < 1 || size > api.MaxMessageSize {
				t.Errorf("got a message of %d bytes", size)
			}
		}
	})
}
