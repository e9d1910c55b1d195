package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
)

func TestAStandbyFeedHidesTheRoundTripOfALongDetour(t *testing.T) {
	t.Parallel()
	const delayMs = 40
	for name, test := range map[string]struct {
		slowdown       Slowdown
		minGap, maxGap time.Duration
		isShortOfCPU   bool
	}{
		"idle backup": {maxGap: 35 * time.Millisecond},
		// An overloaded relay drops the feed. The detour must then cost the detection time and its round trip, and not also the feed's backlog.
		"overloaded backup":                {Slowdown{StopTime: 16 * time.Millisecond, RunTime: Period}, 2 * delayMs * time.Millisecond, 240 * time.Millisecond, false},
		"backup that is short of CPU time": {isShortOfCPU: true, minGap: 2 * delayMs * time.Millisecond, maxGap: 240 * time.Millisecond},
	} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 8}, delayMs)
		network.SetSlowdown("b1", test.slowdown)
		network.getNode("b1").engine.SetShortOfCPU(test.isShortOfCPU)
		network.Run(2 * time.Second)
		var classes []scheduler.Class
		network.getNode("b1").engine.VisitBranches(func(branch forwarding.BranchStatus) { classes = append(classes, branch.Class) })
		if test.slowdown == (Slowdown{}) && !slices.Equal(classes, []scheduler.Class{scheduler.Standby}) {
			t.Errorf("b1 sends in classes %v, expected one standby feed", classes)
		}
		network.TakeExtremes()
		network.Kill("a1")
		network.Run(time.Second)
		if gap := network.TakeExtremes().Gap; gap < test.minGap || gap > test.maxGap {
			t.Errorf("%s: the gap is %v, expected from %v to %v", name, gap, test.minGap, test.maxGap)
		}
		checkPromises(t, network)
	}
}

func TestAFeedThatWasNeverSentDoesNotDelayItsDetour(t *testing.T) {
	t.Parallel()
	const delayMs, maxGap = 40, 130 * time.Millisecond
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, delayMs)
	network.getNode("b1").engine.SetShortOfCPU(true)
	network.Run(100 * time.Millisecond)
	spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 50, MaxDelayMs: new(delayMs + 3.0)}
	submitRequest(t, network, admission.CreateStream{ID: "later", Spec: spec})
	waitUntilActive(t, network)
	network.Run(time.Second)
	network.TakeExtremes()
	network.Kill("a1")
	network.Run(time.Second)
	if gap := network.TakeExtremes().Gap; gap > maxGap {
		t.Errorf("the gap is %v, expected at most %v", gap, maxGap)
	}
	checkPromises(t, network)
}
