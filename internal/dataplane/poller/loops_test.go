package poller

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// BenchmarkWakeLatencyOfBusyLoops runs loops that are busy for most of each period, as a relay's shards are.
func BenchmarkWakeLatencyOfBusyLoops(b *testing.B) {
	const loopCount, period, busyTime = 4, 500 * time.Microsecond, 300 * time.Microsecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(loopCount + 3))
	for _, hasOwnThread := range []bool{false, true} {
		b.Run(fmt.Sprint("own-thread=", hasOwnThread), func(b *testing.B) {
			var latencies [loopCount][]time.Duration
			var loops sync.WaitGroup
			for index := range loopCount {
				socket := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
				defer unix.Close(socket)
				p := must.Get(New(socket))
				defer p.Close()
				if hasOwnThread && p.UseOwnThread() != nil {
					b.Fatal("UseOwnThread has failed")
				}
				loops.Go(func() {
					for range b.N {
						deadline := monotime.Now().Add(period).Truncate(period)
						_ = p.Sleep(deadline)
						wokenAt := monotime.Now()
						latencies[index] = append(latencies[index], wokenAt.Sub(deadline))
						for monotime.Now().Sub(wokenAt) < busyTime {
							continue
						}
					}
				})
			}
			loops.Wait()
			sorted := slices.Sorted(slices.Values(slices.Concat(latencies[:]...)))
			for _, percent := range []int{50, 90, 99} {
				b.ReportMetric(float64(sorted[len(sorted)*percent/100].Microseconds()), fmt.Sprintf("p%d-µs", percent))
			}
		})
	}
}
