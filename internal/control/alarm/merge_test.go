package alarm

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestAlarmsDoNotGrowWithTheReceivers(t *testing.T) {
	for siteCount, expectedCount := range map[int]int{MaxTargetCount: MaxTargetCount, MaxTargetCount + 1: 1, 900: 1} {
		var alarms []api.Alarm
		for number := range siteCount {
			site := fmt.Sprint("site-", number)
			alarms = append(alarms, api.Alarm{Kind: api.AlarmOutputFailed, Stream: "news", Target: site, Message: "no route"})
			alarms = append(alarms, api.Alarm{Kind: api.AlarmNodeDown, Target: site})
		}
		alarms[2].Severity = api.SeverityCritical
		merged := MergeTargets(append(alarms, api.Alarm{Kind: api.AlarmOutputFailed, Stream: "sport", Target: "site-0"}))
		if len(merged) != expectedCount+siteCount+1 {
			t.Errorf("%d sites have %d alarms, expected %d of news, one of each node and one of sport", siteCount, len(merged), expectedCount)
		}
		first := merged[0]
		isSummary := first.Target == "" && len(first.Sites) == siteCount && first.Severity == api.SeverityCritical && strings.HasSuffix(first.Message, "at site-1, no route")
		if isSummary != (expectedCount == 1) {
			t.Errorf("with %d sites, the first alarm is %+v", siteCount, first)
		}
	}
}
