package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestDrainsOfOneTargetCoexist(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	first, second := c.now.Add(24*time.Hour), c.now.Add(48*time.Hour)
	for _, step := range []struct {
		request       admission.Request
		expectedCount int
		isDrained     bool
	}{
		{admission.Drain{Target: "t1", StartAt: second, EndAt: second.Add(time.Hour)}, 1, false},
		{admission.Drain{Target: "t1"}, 2, true},
		{admission.Drain{Target: "t1", StartAt: first, EndAt: first.Add(2 * time.Hour)}, 3, true},
		{admission.Drain{Target: "t1", StartAt: first, EndAt: first.Add(time.Hour)}, 3, true},
		{admission.Drain{Target: "t1", EndAt: first}, 4, true},
		{admission.Drain{Target: "t1", EndAt: first}, 4, true},
		{admission.Undrain{Target: "t1"}, 3, true},
		{admission.Undrain{Target: "t1"}, 2, false},
	} {
		c.mustSubmit(step.request)
		if c.runFor(2 * time.Second); len(c.ListDrains()) != step.expectedCount || c.getDrain("t1").Drained != step.isDrained {
			t.Fatalf("the drains are %+v after %+v", c.ListDrains(), step)
		}
	}
	c.expectProblem(admission.Undrain{Target: "t1"}, api.ProblemInvalid)
	c.expectProblem(admission.Undrain{Target: "t1", StartAt: new(first.Add(time.Minute))}, api.ProblemNotFound)
	if c.jumpTo(first); !c.IsDrained("t1") {
		t.Error("the relay is not drained in its first window")
	}
	if c.jumpTo(first.Add(time.Hour)); c.IsDrained("t1") || !c.getDrain("t1").StartAt.Equal(second) {
		t.Errorf("the drains are %+v after the first window, expected the second", c.ListDrains())
	}
	if c.mustSubmit(admission.Undrain{Target: "t1", StartAt: &second}); len(c.ListDrains()) > 0 {
		t.Errorf("the drains are %+v, expected none", c.ListDrains())
	}
}

func TestSecondDrainNeedsClusterVersion2(t *testing.T) {
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0)}
	c.replaceLeader()
	if err := c.Apply(c.Position(), &state.Command{Topology: new(newTransitTopology(100)), ClusterVersion: 1}); err != nil {
		t.Fatal(err)
	}
	c.mustSubmit(admission.Drain{Target: "t1", StartAt: c.now.Add(time.Hour)})
	if err := c.submitRequest(admission.Drain{Target: "t1"}); !strings.Contains(fmt.Sprint(err), "raise-version") {
		t.Errorf("a second drain returned %v, expected a refusal that names raise-version", err)
	}
	if command := must.Get(admission.Execute(c.newInput(), admission.Undrain{Target: "t1"})).Command; !command.UndrainStartAt.IsZero() || len(c.ListDrains()) > 0 {
		t.Errorf("the undrain is %+v and leaves %+v, expected a command of cluster version 1 that leaves none", command, c.ListDrains())
	}
}

func TestBookingShowsItsExposureInAMaintenanceWindow(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	book := func(id string, start time.Duration) {
		spec := newSpec(2, "west", "east")
		spec.StartAt, spec.EndAt = c.now.Add(start), c.now.Add(start+time.Hour)
		c.mustSubmit(admission.CreateStream{ID: id, Spec: spec})
	}
	book("earlier", 25*time.Hour)
	c.mustSubmit(admission.Drain{Target: "east:e1", StartAt: c.now.Add(24 * time.Hour), EndAt: c.now.Add(28 * time.Hour)})
	book("later", 25*time.Hour)
	book("outside", 30*time.Hour)
	c.runFor(4 * time.Second)
	expectIDs(t, "exposure outside the window", c.getStream("outside").ExposedFailures)
	for _, id := range []string{"earlier", "later"} {
		if expectIDs(t, "exposure of "+id, c.getStream(id).ExposedFailures, "e2", "east:e2"); len(c.getStream(id).Warnings) != 1 {
			t.Errorf("the warnings of %s are %q, expected one for the window", id, c.getStream(id).Warnings)
		}
	}
}

// A link's report counts the time from an EventDrained to the next EventUndrained as maintenance.
func TestUndrainedEventNeedsTheEndOfEveryDrainInForce(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	startAt, endAt := c.now.Add(24*time.Hour), c.now.Add(time.Hour)
	c.mustSubmit(admission.Drain{Target: "t1"})
	c.mustSubmit(admission.Drain{Target: "t1", EndAt: endAt})
	c.mustSubmit(admission.Drain{Target: "t1", StartAt: startAt})
	c.mustSubmit(admission.Undrain{Target: "t1", StartAt: &startAt})
	c.jumpTo(endAt)
	if undrained, removed := c.listEventSubjects(api.EventUndrained), c.listEventSubjects(api.EventDrainRemoved); len(undrained) > 0 || len(removed) != 2 {
		t.Errorf("while one drain remains, %v are undrained and %v have lost a drain; expected none, and t1 twice", undrained, removed)
	}
	if c.mustSubmit(admission.Undrain{Target: "t1"}); len(c.listEventSubjects(api.EventUndrained)) != 1 {
		t.Error("the end of the last drain has no undrained event")
	}
}

func TestWindowPreviewIncludesTheWindowsInForceAtItsStart(t *testing.T) {
	for name, test := range map[string]struct {
		otherStart, otherEnd time.Duration
		blockedIDs           []string
	}{
		"same time": {24 * time.Hour, 26 * time.Hour, []string{"s"}},
		"overlap":   {23 * time.Hour, 25 * time.Hour, []string{"s"}},
		"before":    {22 * time.Hour, 24 * time.Hour, nil},
		"after":     {26 * time.Hour, 28 * time.Hour, nil},
	} {
		c := newTransitCluster(t)
		c.mustSubmit(admission.Drain{Target: "e1", AllowExposed: true, StartAt: c.now.Add(test.otherStart), EndAt: c.now.Add(test.otherEnd)})
		window := admission.Drain{Target: "e2", AllowExposed: true, StartAt: c.now.Add(24 * time.Hour), EndAt: c.now.Add(26 * time.Hour)}
		preview := must.Get(admission.PreviewDrain(c.newInput(), window))
		if expectIDs(t, name+": blocked streams", preview.BlockedStreams, test.blockedIDs...); preview.SafeToPowerOff != (test.blockedIDs == nil) {
			t.Errorf("%s: the preview is %+v", name, preview)
		}
	}
}
