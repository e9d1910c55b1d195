package daemon

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

func TestAlarmFollowsTheBusiestLoop(t *testing.T) {
	var alarm loopAlarm
	now, loops := time.Unix(1e9, 0), []node.LoopCounters{{BusyTime: time.Hour}}
	alarm.addSample(now, loops)
	for index, step := range []struct {
		percents []int
		// expected is a part of the message, or empty for no alarm.
		expected string
	}{
		{[]int{69}, ""},
		{[]int{10, 71}, "71% of 5s"},
		{[]int{65, 10}, "71% of 5s"},
		{[]int{59, 59}, ""},
		{[]int{65, 65}, ""},
		{[]int{10, 99}, "99% of 5s"},
	} {
		next := make([]node.LoopCounters, len(step.percents))
		copy(next, loops)
		for shard, percent := range step.percents {
			next[shard].BusyTime += loadPeriod / 100 * time.Duration(percent)
		}
		now, loops = now.Add(loadPeriod), next
		alarm.addSample(now, loops)
		alarms := alarm.listAlarms()
		if (len(alarms) == 0) != (step.expected == "") || (len(alarms) > 0 && !strings.Contains(alarms[0].Message, step.expected)) {
			t.Errorf("step %d with %v%% gives %v, expected %q", index, step.percents, alarms, step.expected)
		}
	}
}
