package view

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestOneAlarmNamesARelayThatStarvesItsChildren(t *testing.T) {
	driver := must.Get(admission.NewDriver(topologytest.BuildTopology(t, "S:a S:b a:R b:R a:Q b:Q"), admission.Options{}))
	var monitor admission.Monitor
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		childID          string
		keys             []string
		expectedChildren string
	}{
		{"R", []string{"S", "unknown"}, ""}, // neither is a neighbour
		{"R", []string{"a"}, "R"},
		{"Q", []string{"a"}, "R, Q"},
		{"R", nil, "Q"},
		{"Q", nil, ""},
	} {
		monitor.RecordReport(now, step.childID, nodeapi.Report{StarvingParents: step.keys})
		alarms := slices.DeleteFunc(New(now, driver.State(), &monitor).ListAlarms(Managers{}), func(alarm api.Alarm) bool {
			return alarm.Kind != api.AlarmNodeNotForwarding
		})
		isNamed := len(alarms) == 1 && alarms[0].Target == "a" && strings.Contains(alarms[0].Message, " to "+step.expectedChildren+", although")
		if (step.expectedChildren == "" && len(alarms) > 0) || (step.expectedChildren != "" && !isNamed) {
			t.Errorf("after %s has reported %q, the alarms are %+v, expected the children %q", step.childID, step.keys, alarms, step.expectedChildren)
		}
	}
}
