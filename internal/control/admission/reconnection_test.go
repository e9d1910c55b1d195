package admission_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newThinLinkCluster returns a cluster in which the link c:d of 30 Mbit/s is the only path from S to R without a and b.
// The stream "filler" goes from T to U, and cannot avoid that link.
func newThinLinkCluster(t *testing.T, isFillerPreemptible bool) *cluster {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c R:a R:b R:d c:d,30,20 T:c U:d"))
	filler := newSpec(20, "T", "U")
	filler.AllowExposed = true
	filler.Preemptible = isFillerPreemptible
	c.createActiveStream("filler", filler)
	return c
}

func newUrgentSpec() api.StreamSpec {
	spec := newSpec(20, "S", "R")
	spec.Priority = 100
	return spec
}

func (c *cluster) listCutOffIDs(id string) []string {
	return c.ListUnreachedReceivers(c.FindStream(id).SelectInstalled(), c.Outage())
}

func TestCutOffStreamDisplacesAPreemptibleOne(t *testing.T) {
	c := newThinLinkCluster(t, true)
	c.createActiveStream("urgent", newUrgentSpec())
	c.down = []string{"a", "b"}
	c.runUntil(time.Second, "the outage", func() bool { return !c.Outage().IsEmpty() })
	c.runUntil(time.Second, "a path to R", func() bool { return len(c.listCutOffIDs("urgent")) == 0 })
	c.runFor(time.Minute)
	if filler := c.getStream("filler"); filler.State != api.StreamPreempted || filler.PreemptedBy != "urgent" {
		t.Errorf("filler is %s by %q, expected its pre-emption by urgent", filler.State, filler.PreemptedBy)
	}
	expectIDs(t, "cut-off receivers", c.listCutOffIDs("urgent"))
	c.down = nil
	c.runUntil(10*time.Second, "the return of filler", func() bool { return c.getStream("filler").State == api.StreamActive })
}

func TestCutOffStreamDisplacesOnlyPreemptibleStreamsOfLowerPriority(t *testing.T) {
	for name, test := range map[string]struct {
		isPreemptible bool
		priority      int
	}{"not preemptible": {false, 100}, "same priority": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			c, spec := newThinLinkCluster(t, test.isPreemptible), newUrgentSpec()
			spec.Priority = test.priority
			c.createActiveStream("urgent", spec)
			c.down = []string{"a", "b"}
			c.runFor(10 * time.Second)
			expectIDs(t, "cut-off receivers", c.listCutOffIDs("urgent"), "R")
			c.expectGenerations("filler", api.StreamActive, 1)
			c.mustSubmit(admission.DeleteStream{ID: "filler"})
			c.runUntil(20*time.Second, "a path to R", func() bool { return len(c.listCutOffIDs("urgent")) == 0 })
		})
	}
}

func TestCreateDuringAnOutageGetsAPathOrARefusal(t *testing.T) {
	c := newThinLinkCluster(t, true)
	c.down = []string{"a", "b"}
	c.runFor(time.Second)
	create := admission.CreateStream{ID: "urgent", Spec: newUrgentSpec()}
	if refusal := c.expectProblem(create, api.ProblemRefused).Refusal; refusal.Link != "c:d" || !slices.Equal(refusal.BlockingStreams, []string{"filler"}) {
		t.Errorf("the refusal is %+v, expected the link c:d and the stream filler", refusal)
	}
	create.Preempt = true
	c.mustSubmit(create)
	expectIDs(t, "cut-off receivers", c.listCutOffIDs("urgent"))
	expectIDs(t, "victims", admission.ListVictimIDs(c.State, "urgent"), "filler")
}

func TestRefusedCreateDuringAnOutageDisplacesNothing(t *testing.T) {
	c := newThinLinkCluster(t, true)
	c.down = []string{"a", "b"}
	c.runFor(time.Second)
	create := admission.CreateStream{ID: "urgent", Spec: newUrgentSpec(), Preempt: true}
	create.Spec.RateMbps = 40
	c.expectProblem(create, api.ProblemRefused)
	c.expectGenerations("filler", api.StreamActive, 1)
}

func TestScarceCapacityReconnectsTheHighestPriority(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c R:a R:b R:d c:d,30,20"))
	c.createActiveStream("filler", newSpec(20, "S", "R"))
	c.createActiveStream("urgent", newUrgentSpec())
	c.down = []string{"a", "b"}
	c.runFor(time.Second)
	expectIDs(t, "cut-off receivers of urgent", c.listCutOffIDs("urgent"))
	expectIDs(t, "cut-off receivers of filler", c.listCutOffIDs("filler"), "R")
}

func TestShortfallCountsAStreamOnceThatTwoFailuresDetour(t *testing.T) {
	// The failure of a and that of b each detour the stream "filler" over c:d.
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c R:a R:b R:d c:d,30,20 T:a T:c a:b U:b U:d b:d"))
	c.createActiveStream("filler", newSpec(20, "T", "U"))
	c.createActiveStream("urgent", newUrgentSpec())
	c.down = []string{"a", "b"}
	c.runFor(10 * time.Second)
	link, _ := c.Graph().FindLink("c:d")
	missingBps := 2*plan.ComputeReservedBps(20e6) - c.Ledger().ReservableBps(link.Arcs()[0])
	expected := fmt.Sprintf("link c:d lacks %v Mbit/s", topology.ConvertBpsToMbps(missingBps))
	if warnings := strings.Join(c.getStream("urgent").Warnings, "; "); !strings.Contains(warnings, expected) {
		t.Errorf("the warnings are %q, expected %q", warnings, expected)
	}
}

func TestBypassThatNoNodeHasCoversNothing(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.createActiveStream("news", newSpec(1, "west", "east"))
	c.down = []string{c.getPrimaryTransit("news")}
	c.runFor(time.Second)
	expected, installed := c.getStream("news").ExposedFailures, c.Position()
	c.editReport = func(_ string, report *nodeapi.Report) bool {
		report.Installed = installed
		return true
	}
	c.runUntil(5*time.Second, "a bypass", func() bool { return len(c.FindStream("news").Generations) == 2 })
	expectIDs(t, "exposed failures", c.getStream("news").ExposedFailures, expected...)
	c.editReport = nil
	c.runFor(time.Second)
	if actual := c.getStream("news").ExposedFailures; len(actual) >= len(expected) {
		t.Errorf("the exposed failures are %v after the installation, expected fewer than %v", actual, expected)
	}
}
