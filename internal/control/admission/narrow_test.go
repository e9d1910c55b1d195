package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// The wide stream fits only if both others take their primary path over t3, wherever they start.
func TestDefragmentationSucceedsFromEveryStart(t *testing.T) {
	for index := range 10 {
		c := newCluster(t, parseTopology(t, []byte(topologytest.NarrowYAML)))
		newCreate := func(id string, rateMbps float64) admission.CreateStream {
			return admission.CreateStream{ID: fmt.Sprint(id, index), Spec: api.StreamSpec{Source: "west", Receivers: []string{"east"}, RateMbps: rateMbps}}
		}
		c.mustSubmit(newCreate("first", 2))
		c.mustSubmit(newCreate("second", 2))
		for range 2 {
			c.mustSubmit(admission.Drain{Target: "t3"})
			c.replanConcurrently(t)
			c.runFor(8 * time.Second)
			c.mustSubmit(admission.Undrain{Target: "t3"})
			c.runFor(5 * time.Second)
			c.mustSubmit(newCreate("wide", 9))
			c.mustSubmit(admission.DeleteStream{ID: fmt.Sprint("wide", index)})
		}
	}
}

// replanConcurrently decides every stream's move on the same state, as a leader's parallel planners do.
func (c *cluster) replanConcurrently(t *testing.T) {
	t.Helper()
	var decisions []admission.Decision
	for _, stream := range c.ListStreams() {
		if decision, _ := admission.Decide(admission.Input{State: c.State}, admission.ReplanStream{ID: stream.ID}); decision.Command != nil {
			decisions = append(decisions, decision)
		}
	}
	for _, decision := range decisions {
		position := c.Position()
		position.Index++
		if err := c.Apply(position, decision.Command); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDefragmentationMovesStreamsThatADrainHasExposed(t *testing.T) {
	network := parseTopology(t, []byte(topologytest.NarrowYAML))
	network.Sites = append(network.Sites, api.TopologyNode{ID: "north"})
	for _, home := range []string{"t1", "t2"} {
		network.Links = append(network.Links, api.TopologyLink{A: "north", B: home, CapacityMbps: 100, DelayMs: 1})
	}
	c := newCluster(t, network)
	c.mustSubmit(admission.Drain{Target: "t3"})
	c.createActiveStream("first", newSpec(2, "west", "east", "north"))
	c.createActiveStream("second", newSpec(2, "west", "east", "north"))
	c.mustSubmit(admission.Drain{Target: "north:t2", AllowExposed: true})
	c.runFor(10 * time.Second)
	c.mustSubmit(admission.Undrain{Target: "t3"})
	c.runFor(10 * time.Second)

	c.createActiveStream("wide", newSpec(9, "west", "east"))
	expectIDs(t, "moved streams", c.listEventSubjects(api.EventStreamReplanned), "first", "second")
	for _, id := range []string{"first", "second"} {
		expectIDs(t, "exposed failures of "+id, c.getStream(id).ExposedFailures, "t1", "north:t1")
	}
}

// The closest plan for the wide stream has shortfalls at both sites. The stream is refused if the
// next plan avoids the first shortfall, or all of them, instead of the one that no move could clear.
func TestDefragmentationSucceedsAcrossTwoFullCuts(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, `a:b a:c b:c North:a North:b North:c
		West:a,12 West:b,12 West:c,12 East:a,12 East:b,15 East:c,6`))
	c.createActiveStream("from-west", newSpec(3, "West", "North"))
	c.createActiveStream("to-east", newSpec(4, "North", "East"))

	c.createActiveStream("wide", newSpec(9, "West", "East"))
	expectIDs(t, "moved streams", c.listEventSubjects(api.EventStreamReplanned), "from-west", "to-east")
}
