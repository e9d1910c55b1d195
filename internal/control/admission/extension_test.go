package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func (c *cluster) newExtension(end time.Duration) admission.UpdateStream {
	return admission.UpdateStream{ID: "news", Patch: api.StreamPatch{EndAt: c.now.Add(end)}, Preempt: true}
}

// expectPreemptAt requires that stream id is not stopped, and yields to displacer just before that starts.
func (c *cluster) expectPreemptAt(id, displacerID string, startAt time.Time) {
	c.t.Helper()
	if stream := c.getStream(id); stream.State == api.StreamPreempted || stream.PreemptedBy != displacerID || startAt.Sub(stream.PreemptAt) != 7*time.Second {
		c.t.Errorf("stream %s is %s and yields to %q at %v, expected %s 7 s before %v", id, stream.State, stream.PreemptedBy, stream.PreemptAt, displacerID, startAt)
	}
	c.requireNoOverbooking()
}

func TestRefusedExtensionChangesNothing(t *testing.T) {
	for name, links := range map[string]string{"after a pre-emption": "", "after a move": " S:c,12,9 c:R,12,9 a:c b:c"} {
		c := newCluster(t, topologytest.BuildTopology(t, "S:a,12 S:b,12 a:R b:R a:b a:B,2 b:B,2"+links))
		c.createPreemptible("promo", 4, 0)
		c.mustSubmit(c.newUrgentRequest(4, 0, time.Hour))
		c.mustSubmit(c.newBooking("show", 4, 2*time.Hour, 3*time.Hour))
		if links != "" {
			c.mustSubmit(admission.Drain{Target: c.getStream("news").Plan.Primary["R"], StartAt: c.now.Add(4 * time.Hour), EndAt: c.now.Add(5 * time.Hour)})
		}
		c.runFor(3 * time.Second)
		request, position := c.newExtension(6*time.Hour), c.Position()
		request.Patch.AddReceivers = []string{"B"}
		if c.expectProblem(request, api.ProblemRefused); c.Position() != position {
			t.Errorf("%s: the refused request committed %d commands", name, c.Position().Index-position.Index)
		}
	}
}

func TestExtensionStopsItsVictimOnlyAtTheConflict(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("promo", 4, 0)
	c.mustSubmit(c.newUrgentRequest(4, 0, time.Hour))
	show := c.newBooking("show", 4, 5*time.Hour, 7*time.Hour)
	c.mustSubmit(show)
	c.mustSubmit(c.newExtension(6 * time.Hour))
	c.expectPreemptAt("promo", "news", show.Spec.StartAt)
}

func TestExtensionPreemptsOnlyForItsNewRate(t *testing.T) {
	for _, test := range []struct {
		oldMbps, newMbps, showMbps float64
		expected                   []string
	}{{5, 2, 3, nil}, {2, 5, 4, []string{"fast"}}} {
		c := newFullCluster(t)
		c.createPreemptible("slow", 1, 0)
		c.createPreemptible("fast", 4, 0)
		c.mustSubmit(c.newUrgentRequest(test.oldMbps, 0, time.Hour))
		c.mustSubmit(c.newBooking("show", test.showMbps, 2*time.Hour, 3*time.Hour))
		request := c.newExtension(4 * time.Hour)
		request.Patch.RateMbps, request.IfMatch = &test.newMbps, c.getStream("news").ETag
		c.mustSubmit(request)
		expectIDs(t, "victims", c.listEventSubjects(api.EventStreamPreempted), test.expected...)
		if news := c.getStream("news"); news.RateMbps != test.newMbps || !news.EndAt.Equal(request.Patch.EndAt) {
			t.Errorf("the stream has %v Mbit/s until %v, expected the whole patch", news.RateMbps, news.EndAt)
		}
		c.runStep() // The oracle counts a generation's own rate until it is retired.
		c.requireNoOverbooking()
	}
}

func TestVictimFollowsAPostponedBooking(t *testing.T) {
	for _, victimStart := range []time.Duration{0, 150 * time.Minute} {
		c := newFullCluster(t)
		promo := c.newBooking("promo", 6, victimStart, 0)
		promo.Spec.Preemptible = true
		c.mustSubmit(promo)
		c.mustSubmit(c.newUrgentRequest(6, 2*time.Hour, 3*time.Hour))
		request := c.newExtension(25 * time.Hour)
		request.Patch.StartAt = c.now.Add(24 * time.Hour)
		c.mustSubmit(request)
		c.runFor(2 * time.Second)
		c.expectPreemptAt("promo", "news", request.Patch.StartAt)
	}
}

func TestVictimOfACancelledPreemptionYieldsOnlyToTheLaterOne(t *testing.T) {
	for _, isDeleted := range []bool{true, false} {
		c := newFullCluster(t)
		c.createPreemptible("promo", 6, 0)
		tomorrow := c.newUrgentRequest(6, 24*time.Hour, 25*time.Hour)
		tomorrow.ID = "tomorrow"
		if c.mustSubmit(tomorrow); isDeleted {
			c.mustSubmit(c.newUrgentRequest(6, time.Minute, time.Hour))
			c.mustSubmit(admission.DeleteStream{ID: "news"})
		} else {
			must.Get(admission.Execute(c.newInput(), c.newUrgentRequest(6, 0, time.Hour)))
			c.replaceLeader()
		}
		c.runFor(8 * time.Second)
		c.expectPreemptAt("promo", "tomorrow", tomorrow.Spec.StartAt)
	}
}

func TestVictimOnAirMovesToAPathThatHasBecomeFree(t *testing.T) {
	const links = "S:a,12 S:b,12 a:R b:R a:b"
	c := newCluster(t, topologytest.BuildTopology(t, links))
	c.createPreemptible("promo", 6, 0)
	c.mustSubmit(c.newUrgentRequest(6, 2*time.Hour, 3*time.Hour))
	c.mustSubmit(admission.ApplyTopology{Topology: topologytest.BuildTopology(t, links+" S:c S:d c:R d:R c:d b:c")})
	c.runFor(5 * time.Second)
	expectIDs(t, "restored streams", c.listEventSubjects(api.EventStreamRestored), "promo")
}

func TestPatchOfOnlyTheOutputTemplateIsStored(t *testing.T) {
	const template = "udp://{site}.example:5000"
	c, spec := newFullCluster(t), newSpec(1, "S", "R")
	spec.Outputs = map[string]api.URLList{"R": {"udp://R.example:5000"}}
	c.createActiveStream("feed", spec)
	if c.mustSubmit(admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{OutputTemplate: template}}); c.FindStream("feed").OutputTemplate != template {
		t.Errorf("the template is %q, expected %q", c.FindStream("feed").OutputTemplate, template)
	}
}

func TestExtensionWithALowerRateIsOneCommand(t *testing.T) {
	for _, isOpenEnded := range []bool{false, true} {
		c := newFullCluster(t)
		c.createActiveStream("news", c.newBooking("news", 8, 0, time.Hour).Spec)
		c.mustSubmit(c.newBooking("show", 7, 2*time.Hour, 3*time.Hour))
		request := c.newExtension(4 * time.Hour)
		if request.Patch.RateMbps = new(2.0); isOpenEnded {
			request.Patch.EndAt, request.Patch.OpenEnded = time.Time{}, true
		}
		c.freezeTables("S", "a", "b")
		must.Get(admission.Execute(c.newInput(), request))
		c.checkSnapshotLedger()
		c.restartFromSnapshot()
		if news := c.getStream("news"); news.RateMbps != 2 || !news.EndAt.Equal(request.Patch.EndAt) {
			t.Fatalf("the stream has %v Mbit/s until %v, expected the whole patch", news.RateMbps, news.EndAt)
		}

		// Until the nodes have the change, the old rate is reserved until the old end, and the new rate after it.
		c.expectProblem(c.newBooking("early", 3, 0, time.Hour), api.ProblemRefused)
		c.expectProblem(c.newBooking("late", 2, 2*time.Hour, 3*time.Hour), api.ProblemRefused)
		c.expectProblem(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{RateMbps: new(4.0)}}, api.ProblemRefused)
		c.mustSubmit(c.newBooking("late", 1, 2*time.Hour, 3*time.Hour))
		c.freezeTables()
		c.mustSubmit(c.newBooking("early", 8, 0, time.Hour))
		c.requireNoOverbooking()
		c.deleteAllAndExpectNothingLeft()
	}
}

func TestExtensionNeedsNoCapacityForARemovedReceiver(t *testing.T) {
	for _, preempts := range []bool{true, false} {
		c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:c,12 b:d,12 c:R d:R a:b a:B b:B"))
		news, show := c.newUrgentRequest(6, 0, time.Hour), c.newBooking("show", 6, 2*time.Hour, 3*time.Hour)
		news.Spec.Receivers, show.Spec.Preemptible = []string{"R", "B"}, true
		c.createActiveStream("news", news.Spec)
		c.mustSubmit(show)
		request := c.newExtension(4 * time.Hour)
		request.Patch.RemoveReceivers, request.Preempt = []string{"R"}, preempts
		c.freezeTables("S", "a", "b")
		c.mustSubmit(request)
		expectIDs(t, "victims", c.listEventSubjects(api.EventStreamPreempted))

		// If the managers die now, the old generation runs until the new end. It must not reach the links of show.
		c.expectGenerations("news", api.StreamInstalling, 1, 2)
		c.checkSnapshotLedger()
		c.restartFromSnapshot()
		for _, id := range []string{"S", "a", "b", "c", "d", "B"} {
			for _, entry := range c.BuildTable(id).Streams {
				if old := entry.Routes[0]; old.Generation != 1 || strings.ContainsAny(fmt.Sprint(old.PrimaryChildren, old.BackupChildren), "cdR") {
					t.Errorf("node %s has the route %+v, expected one of generation 1 that serves only B", id, old)
				}
			}
		}
		c.expectProblem(c.newBooking("early", 6, 0, time.Hour), api.ProblemRefused)
		c.freezeTables()
		c.mustSubmit(c.newBooking("early", 6, 0, time.Hour))
		c.requireNoOverbooking()
		c.deleteAllAndExpectNothingLeft()
	}
}

func TestExtensionThatConflictsElsewhereNeedsNoCapacityForARemovedReceiver(t *testing.T) {
	for addedLinks, expectedVictims := range map[string][]string{"": {"other"}, "S:e e:B a:e": nil} {
		c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:R,12 b:R,12 a:b a:B,12 b:B,12"))
		news, show, other := c.newUrgentRequest(6, 0, time.Hour), c.newBooking("show", 6, 2*time.Hour, 3*time.Hour), c.newBooking("other", 6, 2*time.Hour, 3*time.Hour)
		news.Spec.Receivers, other.Spec.Receivers, show.Spec.Preemptible, other.Spec.Preemptible = []string{"R", "B"}, []string{"B"}, true, true
		c.createActiveStream("news", news.Spec)
		c.mustSubmit(show)
		c.mustSubmit(other)
		c.mustSubmit(admission.ApplyTopology{Topology: topologytest.BuildTopology(t, "S:a S:b a:R,12 b:R,12 a:b a:B,12 b:B,12 "+addedLinks)})
		request := c.newExtension(4 * time.Hour)
		request.Patch.RemoveReceivers = []string{"R"}
		c.mustSubmit(request)
		expectIDs(t, "victims", c.listEventSubjects(api.EventStreamPreempted), expectedVictims...)
		c.runFor(5 * time.Second)
		c.requireNoOverbooking()
	}
}

func TestClaimOfAnExtensionKeepsItsVictimsFromReturning(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:R,12 b:R,12 a:b"))
	news, show := c.newUrgentRequest(6, 0, time.Hour), c.newBooking("show", 6, 2*time.Hour, 3*time.Hour)
	show.Spec.Preemptible = true
	c.createActiveStream("news", news.Spec)
	c.mustSubmit(show)
	decision, preempted := must.Get(admission.Decide(c.newInput(), c.newExtension(4*time.Hour))), c.Clone()
	if err := preempted.Apply(c.Position(), decision.Command); err != nil || decision.Claim == nil || preempted.FindStream("show").PreemptedBy != "news" {
		t.Fatalf("got %+v and %v, expected a pre-emption with a claim", decision, err)
	}
	claims := []*admission.Claim{decision.Claim}
	if !admission.ViolatesClaims(claims, preempted, c.State, nil) || admission.ViolatesClaims(claims, preempted, preempted, nil) {
		t.Error("only the state in which show has its capacity again must violate the claim")
	}
}
