package history

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestReportOfAMonthHasTheTimesOfEachStream(t *testing.T) {
	f := newStreamFixture(t, "")
	f.commit()
	query := Query{Now: time.Now(), From: f.getTime(0).AddDate(0, 0, -30), To: f.getTime(200)}
	report := f.listHistories(query)[0]
	if !report.StartAt.Equal(f.getTime(0)) || !report.EndAt.Equal(f.getTime(100)) {
		t.Errorf("the stream lasts from %v to %v, expected 100 s from %v", report.StartAt, report.EndAt, f.getTime(0))
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestReportOfTenThousandBookingsHasBoundedMemory(t *testing.T) {
	const bookingCount, maxHeapGrowth = 10_000, 4 << 20
	f := newStreamFixture(t, "")
	// Three versions for each booking put the end of some pages within a booking. The stream "match" has more than a page.
	for index := range 2 * versionPageSize {
		f.addVersion(float64(1+index)/20, f.stream)
	}
	for index := range bookingCount {
		f.stream.ID, f.stream.Number = fmt.Sprintf("booking-%05d", index), uint32(index+2)
		f.addVersion(10, f.stream)
		f.addVersion(20, f.stream)
		f.addVersion(40, version{})
		f.addRecord("east", 10, 40, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(10).UnixNano()})
		if len(f.entries) > 1000 {
			f.commit()
		}
	}
	f.commit()
	streamCount, initialHeap, heapGrowth := 0, measureLiveHeap(), int64(0)
	err := VisitStreamHistories(t.Context(), f, f.state, Query{Now: time.Now(), From: f.getTime(0), To: f.getTime(200)}, func(report api.StreamHistory) error {
		expectedID, expectedSeconds := fmt.Sprintf("booking-%05d", streamCount), int64(30)
		if streamCount == bookingCount {
			expectedID, expectedSeconds = "match", 100
		}
		if totals := report.Receivers["east"]; report.ID != expectedID || totals.OnAirSeconds != expectedSeconds {
			return fmt.Errorf("stream %s has the totals %+v, expected %s with %v s on air", report.ID, totals, expectedID, expectedSeconds)
		}
		if streamCount++; streamCount%2000 == 0 {
			heapGrowth = max(heapGrowth, measureLiveHeap()-initialHeap)
		}
		return nil
	})
	if err != nil || streamCount != bookingCount+1 || heapGrowth > maxHeapGrowth {
		t.Errorf("the report has %d streams and the error %v, and holds %d bytes; expected %d streams in at most %d bytes", streamCount, err, heapGrowth, bookingCount+1, maxHeapGrowth)
	}
}

func TestCancelledReadsReturnTheCause(t *testing.T) {
	f, cause := newStreamFixture(t, ""), errors.New("the token is revoked")
	f.commit()
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(cause)
	reportErr := VisitStreamHistories(ctx, f, f.state, Query{Now: time.Now()}, func(api.StreamHistory) error { return nil })
	_, eventsErr := ListEvents(ctx, f, f.state, EventQuery{Limit: 1})
	if !errors.Is(reportErr, cause) || !errors.Is(eventsErr, cause) {
		t.Errorf("the errors are %v and %v, expected %v", reportErr, eventsErr, cause)
	}
}
