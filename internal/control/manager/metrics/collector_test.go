package metrics

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestAlarmSeriesDoNotGrowWithTheReceivers(t *testing.T) {
	var alarms []api.Alarm
	for number := range 1000 {
		alarms = append(alarms, api.Alarm{Kind: api.AlarmOutputFailed, Stream: "wide", Target: fmt.Sprint("site-", number)})
	}
	expected := []string{"output-failed news east", "output-failed wide "}
	alarms = append(alarms, api.Alarm{Kind: api.AlarmOutputFailed, Stream: "news", Target: "east"})
	for number := range maxTargetCount + 1 {
		alarms = append(alarms, api.Alarm{Kind: api.AlarmNodeDown, Target: fmt.Sprint("relay-", number)})
		expected = append(expected, fmt.Sprint("node-down  relay-", number))
	}
	gauges := gaugeWriter{}
	gauges.writeAlarms(alarms)
	var actual []string
	for _, series := range gauges["alarm"].GetMetric() {
		labels := series.GetLabel()
		actual = append(actual, labels[0].GetValue()+" "+labels[2].GetValue()+" "+labels[3].GetValue())
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Errorf("the series are %q, expected %q", actual, expected)
	}
}
