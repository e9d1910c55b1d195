package streamlog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const packetSize = 1000

func newTestLog(packetCount int) *Log {
	log := New(&Pool{})
	log.SetLimits(0, Limits{MaxAge: time.Second, MaxBytes: packetCount * packetSize})
	return log
}

func makePacket(sequence uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, sequence), make([]byte, packetSize-8)...)
}

func insertPackets(log *Log, now monotime.Time, sequences ...uint64) {
	for _, sequence := range sequences {
		log.Insert(now, sequence, makePacket(sequence))
	}
}

func readAll(cursor *Cursor, log *Log) (sequences []uint64) {
	for cursor.HasBacklog(log) {
		_, packet := cursor.ReadResend(0, log)
		if packet == nil {
			_, packet = cursor.ReadNext(log)
		}
		if packet != nil {
			sequences = append(sequences, binary.BigEndian.Uint64(packet))
		}
	}
	return sequences
}

func TestLogAgreesWithMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, inserted := newTestLog(20), map[uint64]bool{}
		log.Reset(100)
		for range 200 {
			sequence := max(log.Next(), 80) - 80 + rapid.Uint64Range(0, 90).Draw(t, "offset")
			switch rapid.IntRange(0, 9).Draw(t, "operation") {
			case 0:
				log.ExtendFrom(1, sequence)
			case 1:
				log.ExtendTo(1, sequence+100)
			case 2:
				log.DiscardBefore(sequence)
			default:
				expected := !inserted[sequence] && sequence >= log.Base()
				if actual := log.Insert(1, sequence, makePacket(sequence)); actual != expected {
					t.Fatalf("Insert(%d) = %v, expected %v", sequence, actual, expected)
				}
				inserted[sequence] = inserted[sequence] || expected
			}
			checkWindow(t, log, inserted)
		}
	})
}

func checkWindow(t *rapid.T, log *Log, inserted map[uint64]bool) {
	isHole := map[uint64]bool{}
	for run := range log.Holes(Range{0, log.Next()}) {
		for sequence := run.From; sequence < run.To; sequence++ {
			isHole[sequence] = true
		}
	}
	byteCount := 0
	for sequence := log.Base(); sequence < log.Next(); sequence++ {
		packet := log.Get(sequence)
		if isHole[sequence] == inserted[sequence] || bytes.Equal(packet, makePacket(sequence)) != inserted[sequence] {
			t.Fatalf("sequence %d: inserted %v, hole %v, %d bytes", sequence, inserted[sequence], isHole[sequence], len(packet))
		}
		byteCount += len(packet)
	}
	if log.ByteCount() != byteCount || byteCount > log.limits.MaxBytes {
		t.Fatalf("ByteCount is %d, packets have %d bytes, limit is %d", log.ByteCount(), byteCount, log.limits.MaxBytes)
	}
}

func TestExpiredPacketsReturnToThePool(t *testing.T) {
	log := newTestLog(20)
	insertPackets(log, 1, 0, 2)
	insertPackets(log, monotime.Time(time.Second), 3)
	log.EvictExpired(monotime.Time(1500 * time.Millisecond))
	if log.Base() != 3 || !log.ExtendFrom(0, 0).IsEmpty() || log.pool.slabs[0].usedCount != 1 {
		t.Fatalf("base is %d with %d used buffers, expected 3 and 1", log.Base(), log.pool.slabs[0].usedCount)
	}
}

func TestCursorSkipsHolesAndRepairsOnce(t *testing.T) {
	log, cursor := newTestLog(20), &Cursor{}
	check := func(expected ...uint64) {
		t.Helper()
		if actual := readAll(cursor, log); !slices.Equal(actual, expected) {
			t.Fatalf("read %v, expected %v", actual, expected)
		}
	}
	insertPackets(log, 10, 0, 1, 2, 4)
	cursor.MoveTo(1)
	check(1, 2, 4)

	insertPackets(log, 20, 3, 5)
	cursor.Resend(3)
	cursor.Resend(0)
	check(3, 5)

	cursor.Repair(log, Range{0, 5}, 15)
	cursor.Repair(log, Range{1, 3}, 15)
	check(0, 1, 2, 4)

	cursor.Repair(log, Range{3, 4}, 25)
	check(3)

	insertPackets(log, 30, 6, 7)
	check(6, 7)
	insertPackets(log, 30, 8)
	cursor.Repair(log, Range{0, 5}, 35)
	check(0, 1, 2, 8, 3, 4)
}

func TestRepeatedRequestDoesNotRestartARepairInProgress(t *testing.T) {
	log, cursor := newTestLog(20), &Cursor{}
	insertPackets(log, 10, 0, 1, 2, 3, 4)
	readAll(cursor, log)
	cursor.Repair(log, Range{0, 5}, 15)
	cursor.ReadResend(0, log)
	cursor.Repair(log, Range{0, 5}, 15) // The request has crossed packet 0.
	if actual := readAll(cursor, log); !slices.Equal(actual, []uint64{1, 2, 3, 4}) {
		t.Errorf("read %v, expected 1 to 4", actual)
	}
	cursor.Repair(log, Range{0, 5}, 15)
	cursor.ReadResend(0, log)
	cursor.ReadResend(0, log)
	cursor.Repair(log, Range{0, 1}, 15) // Packet 0 was lost, and packet 1 has arrived.
	if actual := readAll(cursor, log); !slices.Equal(actual, []uint64{0, 2, 3, 4}) {
		t.Errorf("read %v, expected 0 and 2 to 4", actual)
	}
}

func TestAShortRepairTakesTurnsWithALongOne(t *testing.T) {
	log, cursor := newTestLog(20), &Cursor{}
	insertPackets(log, 10, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)
	readAll(cursor, log)
	cursor.Repair(log, Range{0, 10}, 15)
	cursor.Repair(log, Range{12, 14}, 15)
	if actual := readAll(cursor, log); !slices.Equal(actual[:5], []uint64{12, 0, 13, 1, 2}) {
		t.Errorf("read %v, expected it to start with 12, 0, 13, 1 and 2", actual)
	}
}
