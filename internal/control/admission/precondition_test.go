package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// stageConcurrently decides requests on one state, and returns the result of staging them in a group, which must equal that of one at a time.
func (c *cluster) stageConcurrently(requests ...admission.Request) error {
	c.t.Helper()
	var commands []*state.Command
	var sequentialErr error
	staged := c.Clone()
	for _, request := range requests {
		command := must.Get(admission.Decide(c.newInput(), request)).Command
		commands, sequentialErr = append(commands, command), errors.Join(sequentialErr, staged.Stage(command))
	}
	err := c.Clone().Stage(commands...)
	if (err == nil) != (sequentialErr == nil) {
		c.t.Errorf("Stage returned %v for the group, and %v for one command at a time", err, sequentialErr)
	}
	return err
}

func TestConcurrentCommandsKeepTheInvariants(t *testing.T) {
	network := newTransitTopology(100)
	network.Links = append(network.Links, api.TopologyLink{A: "t1", B: "t2", CapacityMbps: 1, DelayMs: 100})
	c, spec := newCluster(t, network), newSpec(1, "west", "east")
	spec.StartAt, spec.EndAt = c.now.Add(2*time.Hour), c.now.Add(3*time.Hour)
	c.mustSubmit(admission.CreateStream{ID: "booked", Spec: spec})
	create := admission.CreateStream{ID: "new", Spec: spec}
	const first, second, third = "udp://192.0.2.1:5000", "udp://192.0.2.1:5002", "udp://192.0.2.1:5004"
	for name, test := range map[string]struct {
		earlier, later admission.Request
		isConflict     bool
	}{
		"one input":       {newURLRequest("a", "west", first, "east", second), newURLRequest("b", "west", first, "east", third), true},
		"one output":      {newURLRequest("a", "west", first, "east", third), newURLRequest("b", "west", second, "east", third), true},
		"loop":            {newURLRequest("a", "west", first, "east", second), newURLRequest("b", "east", second, "west", first), true},
		"other addresses": {newURLRequest("a", "west", first, "east", second), newURLRequest("b", "west", second, "east", third), false},
		"drained relay":   {admission.Drain{Target: "e1"}, create, true},
		"unused link":     {admission.Drain{Target: "t1:t2"}, create, false},
		"revoked site":    {admission.RevokeNode{ID: "east", Signer: newSigner(t)}, create, true},
		"extension into a window": {
			admission.Drain{Target: "e1", StartAt: c.now.Add(4 * time.Hour), EndAt: c.now.Add(5 * time.Hour)},
			admission.UpdateStream{ID: "booked", Patch: api.StreamPatch{OpenEnded: true}}, true,
		},
	} {
		if err := c.stageConcurrently(test.earlier, test.later); errors.Is(err, state.ErrConflict) != test.isConflict {
			t.Errorf("%s: Stage returned %v, expected a conflict: %v", name, err, test.isConflict)
		}
	}
}
