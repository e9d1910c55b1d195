package tablesync

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestTeardownAllowsForAnEarlierBurstAndLatency(t *testing.T) {
	endAt := time.Unix(1e9, 0)
	for _, earlier := range []nodeapi.Stream{{Burst: 10 * time.Second}, {Output: &nodeapi.Output{Latency: 10 * time.Second}}} {
		var schedule bookingSchedule
		for _, entry := range []nodeapi.Stream{earlier, {}} {
			entry.Number, entry.EndAt = 1, endAt
			schedule.takeBookings(&nodeapi.Update{Snapshot: true, Streams: []nodeapi.Stream{entry}})
		}
		var update nodeapi.Update
		if schedule.addTransitions(&update, endAt.Add(10*time.Second), true); len(update.RemovedStreams) > 0 {
			t.Errorf("after %+v, the entry is removed 10 s after its end", earlier)
		}
	}
}
