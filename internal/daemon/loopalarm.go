package daemon

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

const (
	// loadPeriod is the time over which a loop's utilization is averaged. A failover's catch-up is shorter.
	loadPeriod = 5 * time.Second
	// clearUtilization is below api.MaxLoopUtilization, so that a load near that does not raise an alarm in each period.
	clearUtilization = 0.6
)

// loopAlarm holds the alarm of a node whose busiest event loop exceeds api.MaxLoopUtilization.
type loopAlarm struct {
	active atomic.Pointer[api.Alarm]

	// Only run uses the counters of the latest sample.
	loops     []node.LoopCounters
	sampledAt time.Time
}

// run samples dataPlane until ctx ends.
func (a *loopAlarm) run(ctx context.Context, dataPlane *node.Node) {
	for {
		status, err := dataPlane.GetStatus(ctx)
		if err != nil {
			return
		}
		a.addSample(time.Now(), status.Shards)
		if ctxtime.Sleep(ctx, loadPeriod) != nil {
			return
		}
	}
}

// addSample takes the counters of each loop. One that is new since the previous sample has started at zero.
func (a *loopAlarm) addSample(now time.Time, loops []node.LoopCounters) {
	previous, elapsed := a.loops, now.Sub(a.sampledAt)
	a.loops, a.sampledAt = loops, now
	if previous == nil {
		return
	}
	var busyTime time.Duration
	for index, loop := range loops {
		if index < len(previous) {
			loop.BusyTime -= previous[index].BusyTime
		}
		busyTime = max(busyTime, loop.BusyTime)
	}
	switch utilization := min(1, busyTime.Seconds()/elapsed.Seconds()); {
	case utilization > api.MaxLoopUtilization:
		a.active.Store(&api.Alarm{Kind: api.AlarmNodeBusy, Message: fmt.Sprintf(
			"its busiest event loop was busy for %.0f%% of %v; move streams off it, or give it more cores", 100*utilization, elapsed.Round(time.Second))})
	case utilization < clearUtilization:
		a.active.Store(nil)
	}
}

func (a *loopAlarm) listAlarms() []api.Alarm {
	if active := a.active.Load(); active != nil {
		return []api.Alarm{*active}
	}
	return nil
}
