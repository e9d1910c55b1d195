package admission_test

import (
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// runUntilSecondBatch submits random requests until one needs two batches of moves.
// It returns after the first batch has settled, with the rest of the request and a stream of the second batch.
func (c *cluster) runUntilSecondBatch() (remainder admission.Request, streamID string) {
	c.t.Helper()
	c.options.DisableRateSearch = true
	random := rand.New(rand.NewPCG(5, 4))
	for range 3000 {
		first, err := admission.Execute(c.newInput(), drawRequest(random, c.State))
		c.runFor(2 * stepInterval)
		if err != nil || first.Retry == nil {
			continue
		}
		if second, _ := admission.Decide(c.newInput(), first.Retry); second.Retry != nil {
			return first.Retry, second.Await[0]
		}
		c.mustSubmit(first.Retry)
		c.runFor(2 * stepInterval)
	}
	c.t.Fatal("no request needed two batches of moves")
	return nil, ""
}

func TestChainedMovesAdmitTheRequest(t *testing.T) {
	c := newSmallCluster(t)
	remainder, streamID := c.runUntilSecondBatch()
	before := c.FindStream(streamID).Base().Plan
	c.options.DisableDefragmentation = true // The remaining moves must be enough without a new search.
	c.mustSubmit(remainder)
	if c.FindStream(streamID).Base().Plan.Equal(before) {
		t.Errorf("stream %s of the second batch kept its plan", streamID)
	}
}

func TestChainedMoveOfAChangedStreamIsDropped(t *testing.T) {
	for name, newChange := range map[string]func(id string) admission.Request{
		"delete": func(id string) admission.Request { return admission.DeleteStream{ID: id} },
		"update": func(id string) admission.Request {
			return admission.UpdateStream{ID: id, Patch: api.StreamPatch{RateMbps: new(1.0)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSmallCluster(t)
			remainder, streamID := c.runUntilSecondBatch()
			c.mustSubmit(newChange(streamID))
			// The state machine would reject the stale move with an error that is no refusal.
			if err := c.submitRequest(remainder); err != nil && !api.IsProblem(err, api.ProblemRefused) {
				t.Errorf("the request failed after a change of stream %s: %v", streamID, err)
			}
		})
	}
}
