package checker

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
)

func TestBookingsAndPreemptionsAreChecked(t *testing.T) {
	noon := time.Unix(1e9, 0)
	bookOther := func(h *history.History, start time.Duration) {
		addOtherStream(h, "r1", "r3", 9_000_000, api.ProtectionShared)
		h.Snapshots[0].Streams[0].EndAt, h.Snapshots[0].Streams[1].StartAt = noon, noon.Add(start)
	}
	preempt := func(h *history.History, isPreemptible bool, priority int) {
		h.Streams[0].Spec.Preemptible, h.Requests[0].Priority, h.Requests[0].VictimKeys = isPreemptible, priority, []uint32{h.Streams[0].Key}
	}
	for _, test := range []struct {
		name     string
		modify   func(*history.History)
		expected string
	}{
		{"consecutive bookings", func(h *history.History) { bookOther(h, 0) }, ""},
		{"overlapping bookings", func(h *history.History) { bookOther(h, -time.Second) }, "P1 overbooked"},
		{"permitted pre-emption", func(h *history.History) { preempt(h, true, 1) }, ""},
		{"victim that is not preemptible", func(h *history.History) { preempt(h, false, 1) }, "P1 wrongly-preempted"},
		{"victim of equal priority", func(h *history.History) { preempt(h, true, 0) }, "P1 wrongly-preempted"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			test.modify(h)
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}
