package admission_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestPredictionNamesRestoredDarkAndPreemptedStreams(t *testing.T) {
	receivers := []api.WhatIfReceivers{{Stream: "urgent", Receivers: []string{"R"}}}
	none := []api.WhatIfReceivers{}
	for name, test := range map[string]struct {
		ids                    string
		isPreemptible          bool
		restored, dark         []api.WhatIfReceivers
		interrupted, preempted []string
	}{
		"one failure":    {ids: "a", restored: none, dark: none},
		"no capacity":    {ids: "a,b", restored: none, dark: receivers, interrupted: []string{"urgent"}},
		"pre-emption":    {ids: "a, b,a", isPreemptible: true, restored: receivers, dark: none, interrupted: []string{"urgent"}, preempted: []string{"filler"}},
		"no path":        {ids: "a,b,R:d", isPreemptible: true, restored: none, dark: receivers, interrupted: []string{"urgent"}},
		"a dead gateway": {ids: "S", restored: none, dark: receivers, interrupted: []string{"urgent"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newThinLinkCluster(t, test.isPreemptible)
			c.createActiveStream("urgent", newUrgentSpec())
			prediction := must.Get(admission.PredictFailures(c.newInput(), test.ids))
			if !reflect.DeepEqual(prediction.Restored, test.restored) || !reflect.DeepEqual(prediction.Dark, test.dark) {
				t.Errorf("restored %v and dark %v, expected %v and %v", prediction.Restored, prediction.Dark, test.restored, test.dark)
			}
			expectIDs(t, "interrupted streams", prediction.InterruptedStreams, test.interrupted...)
			expectIDs(t, "pre-empted streams", prediction.PreemptedStreams, test.preempted...)
			c.expectGenerations("filler", api.StreamActive, 1)
		})
	}
}

func TestPredictionRejectsInvalidIDs(t *testing.T) {
	c := newThinLinkCluster(t, false)
	for ids, expected := range map[string]api.ProblemType{
		"a,x": api.ProblemNotFound, "a,": api.ProblemNotFound, strings.Repeat("a,", 64) + "b": api.ProblemInvalid,
	} {
		if _, err := admission.PredictFailures(c.newInput(), ids); !api.IsProblem(err, expected) {
			t.Errorf("the prediction of %q returned %v, expected %s", ids, err, expected)
		}
	}
}

func TestPredictionMatchesTheReconciler(t *testing.T) {
	c, busiest := startPeak(t, workload.SmallTopology, workload.SmallPeak, 1)
	initial, restoredCount := c.Clone(), 0
	for relay := range topology.NodeIndex(c.Graph().RelayCount()) {
		c.State = initial.Clone()
		c.replaceLeader()
		c.down = []string{busiest, c.Graph().NodeID(relay)}
		prediction := must.Get(admission.PredictFailures(c.newInput(), strings.Join(c.down, ",")))
		c.runFor(time.Second)
		dark := map[string][]string{}
		for _, receivers := range prediction.Dark {
			dark[receivers.Stream] = receivers.Receivers
		}
		for _, stream := range c.ListStreams() {
			expectIDs(t, prediction.Failure+": dark receivers of "+stream.ID, c.listCutOffIDs(stream.ID), dark[stream.ID]...)
		}
		restoredCount += len(prediction.Restored)
	}
	if restoredCount == 0 {
		t.Error("no stream was restored, so the test checks nothing")
	}
}
