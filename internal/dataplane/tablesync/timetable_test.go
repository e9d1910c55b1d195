package tablesync

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestNodesStartAndEndABookingInTheManagersTime(t *testing.T) {
	n := newNetwork(t, 1)
	// The managers' time is decades from the wall clock of the test.
	origin, originAt, source := time.Unix(1e9, 0), n.now, n.getNode("studio")
	spec := api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, StartAt: origin.Add(20 * time.Second), EndAt: origin.Add(30 * time.Second)}
	must.Get(admission.Execute(admission.Input{State: n.state, Now: origin}, admission.CreateStream{ID: "match", Spec: spec}))
	for _, node := range n.nodes {
		update := node.buildWatchUpdate()
		if update.UnixNano = origin.UnixNano(); node.ApplyWatchUpdate(n.now, update) != nil {
			t.Fatalf("%s rejected the update", node.id)
		}
	}
	expectPhase := func(offset time.Duration, expected string) {
		t.Helper()
		n.run(originAt.Add(offset).Sub(n.now))
		entry, isInstalled := source.table.streams[1]
		actual := map[[3]bool]string{{}: "absent", {true, true}: "setup", {true}: "on air", {true, false, true}: "draining"}[[3]bool{isInstalled, entry.IsScheduled, entry.IsDeleted}]
		if actual != expected {
			t.Fatalf("after %v the source's entry is %q, expected %q", offset, actual, expected)
		}
	}
	const tolerance = 5 * tickInterval
	expectPhase(time.Second, "absent")
	expectPhase(20*time.Second-tolerance, "setup")
	expectPhase(20*time.Second+tolerance, "on air")

	source.restart(source.ListTables())
	expectPhase(22*time.Second, "absent")
	source.setLinks(true)
	expectPhase(22*time.Second+tolerance, "on air")
	expectPhase(30*time.Second-tolerance, "on air")
	expectPhase(30*time.Second+tolerance, "draining")
	expectPhase(39*time.Second, "absent")
}

func TestClockResistsLateAndForgedSamples(t *testing.T) {
	var clock managerClock
	origin, now := time.Unix(1e9, 0), monotime.Time(time.Hour)
	clock.addManagerSample(now, origin.UnixNano())
	now = now.Add(time.Minute)
	clock.addManagerSample(now, origin.Add(time.Second).UnixNano()) // It waited in a buffer during a pause.
	now = now.Add(time.Minute)
	for range 100 {
		clock.addNeighborSample(now, &status{UnixNano: origin.Add(time.Hour).UnixNano()})
	}
	if clockError := clock.getTime(now).Sub(origin.Add(2 * time.Minute)); clockError != maxCorrection {
		t.Errorf("the clock is %v ahead, expected one correction of %v", clockError, maxCorrection)
	}
}
