package admission_test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestVersionsThatARestoreHasUndoneNeverMatchAgain(t *testing.T) {
	c := newTransitCluster(t)
	makeChanges := func(priority int) (string, api.Topology) {
		network := c.ExportTopology()
		network.Links[0].CapacityMbps += float64(priority)
		c.mustSubmit(admission.ApplyTopology{Topology: network})
		c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Priority: &priority}})
		return c.FindStream("s").FormatETag(), c.ExportTopology()
	}
	backup := c.Clone()
	staleETag, staleTopology := makeChanges(1)
	c.State = backup
	c.mustSubmit(admission.BeginEpoch{Epoch: 1, Signer: newSigner(t)})
	makeChanges(2)
	if err := c.submitRequest(admission.ApplyTopology{Topology: staleTopology}); !api.IsProblem(err, api.ProblemStaleVersion) {
		t.Errorf("a topology of version %d has the error %v, expected a stale version", staleTopology.Version, err)
	}
	if err := c.submitRequest(admission.DeleteStream{ID: "s", IfMatch: staleETag}); !api.IsProblem(err, api.ProblemPrecondition) {
		t.Errorf("a deletion with If-Match %s has the error %v, expected a failed precondition", staleETag, err)
	}
}
