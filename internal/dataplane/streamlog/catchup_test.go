package streamlog

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// newPassedLog returns a log with the packets below count, and a cursor that has read them.
func newPassedLog(count uint64) (*Log, *Cursor) {
	log, cursor := newTestLog(40), &Cursor{}
	for sequence := range count {
		insertPackets(log, 10, sequence)
	}
	readAll(cursor, log)
	return log, cursor
}

func TestCatchUpFollowsRepairsAndOutlastsAPosition(t *testing.T) {
	log, cursor := newPassedLog(8)
	cursor.CatchUp(15, log, Range{0, 3}, true)
	cursor.Repair(log, Range{4, 7}, 15)
	cursor.SkipTo(5)
	if actual := readAll(cursor, log); !slices.Equal(actual, []uint64{5, 6, 0, 1, 2}) {
		t.Errorf("read %v, expected 5 and 6, and then 0 to 2", actual)
	}
}

func TestCatchUpFollowsOnlyTheRequestedHoles(t *testing.T) {
	log, cursor := newTestLog(20), &Cursor{}
	insertPackets(log, 10, 5)
	readAll(cursor, log)
	cursor.ExcludeBefore(5)
	cursor.CatchUp(15, log, Range{1, 3}, true)
	for sequence := range uint64(5) {
		insertPackets(log, 20, sequence)
		cursor.Resend(sequence)
	}
	if actual := readAll(cursor, log); !slices.Equal(actual, []uint64{1, 2}) {
		t.Errorf("read %v, expected 1 and 2", actual)
	}
}

func TestEachPositionOfACatchUpAdvances(t *testing.T) {
	log, cursor := newPassedLog(18)
	for _, missing := range []Range{{0, 8}, {8, 18}, {10, 18}, {14, 18}} {
		cursor.CatchUp(15, log, missing, true)
	}
	actual := readAll(cursor, log)
	if expected := []uint64{0, 10, 1, 14, 2, 11, 3, 15}; len(actual) != 18 || !slices.Equal(actual[:len(expected)], expected) {
		t.Errorf("read %v, expected 18 packets that start with %v", actual, expected)
	}
}

func TestSharedCatchUpDoesNotMakeNewPacketsLater(t *testing.T) {
	const arrival = monotime.Time(10 * time.Second)
	for _, test := range []struct {
		previousLag, lag time.Duration
		isReadExpected   bool
	}{
		{0, 10 * time.Millisecond, true}, {0, 100 * time.Millisecond, false}, {0, 400 * time.Millisecond, false},
		{410 * time.Millisecond, 400 * time.Millisecond, true},
	} {
		log, cursor := newPassedLog(2)
		cursor.CatchUp(15, log, Range{0, 2}, true)
		previousAt := arrival.Add(test.lag - 110*time.Millisecond)
		insertPackets(log, previousAt.Add(-test.previousLag), 2)
		if _, packet := cursor.ReadResend(previousAt, log); packet == nil {
			t.Fatalf("%+v: the first packet of the catch-up was not read", test)
		}
		cursor.ReadNext(log)
		insertPackets(log, arrival, 3)
		if _, packet := cursor.ReadResend(arrival.Add(test.lag), log); (packet != nil) != test.isReadExpected {
			t.Errorf("%+v: the second packet of the catch-up was read: %v", test, packet != nil)
		}
	}
}
