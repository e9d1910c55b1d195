package tablesync

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestOnlyAnAgreedTimeStepsTheClock(t *testing.T) {
	origin := time.Unix(1_800_000_000, 0)
	for isAgreed, expected := range map[bool]time.Duration{false: 0, true: time.Hour} {
		var clock managerClock
		clock.addWatchSample(0, &nodeapi.WatchUpdate{UnixNano: origin.UnixNano()})
		clock.addWatchSample(0, &nodeapi.WatchUpdate{UnixNano: origin.Add(time.Hour).UnixNano(), IsTimeAgreed: isAgreed})
		if step := clock.getTime(0).Sub(origin); step != expected {
			t.Errorf("with IsTimeAgreed %v, the clock has stepped by %v, expected %v", isAgreed, step, expected)
		}
	}
}
