package instrument

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

func TestRunQueueTimeGrowsBetweenReadingsOfTheSameFiles(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip(err)
	}
	var measured service
	var first, latest history.NodeSample
	testwait.PollUntil(t, 30*time.Second, time.Millisecond, "a thread has waited for a core twice", func() bool {
		runtime.GC() // It wakes a worker for each processor.
		if first.RunQueueTime == 0 {
			first = latest
		}
		if err := measured.measureProcess(&latest); err != nil {
			t.Fatal(err)
		}
		return first.RunQueueTime > 0 && latest.RunQueueTime > first.RunQueueTime
	})
}
