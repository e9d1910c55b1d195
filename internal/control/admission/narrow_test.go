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
