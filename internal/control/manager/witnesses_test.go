package manager_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

var meshRelayIDs = []string{"r1", "r2", "r3", "r4"}

// startWitnessFixture returns a cluster in which the four relays are most of the witnesses.
func startWitnessFixture(t *testing.T) fixture {
	f := startFixtureWithOptions(t, managertest.Options{ManagerCount: 3, HasRelayWitnesses: true})
	// Adding a member again changes nothing, but returns only after a selection of the witnesses.
	must.Get(f.Client.AddManager(t.Context(), f.GetStatus().Managers[0]))
	return f
}

func TestRevokingEveryRelayWitnessKeepsTheQuorum(t *testing.T) {
	f := startWitnessFixture(t)
	var requests sync.WaitGroup
	for _, id := range meshRelayIDs {
		requests.Go(func() {
			if _, err := f.Client.RevokeNode(t.Context(), id); err != nil {
				t.Errorf("revoke %s: %v", id, err)
			}
		})
	}
	requests.Wait()
	if _, err := f.Client.CreateToken(t.Context(), api.TokenSpec{Name: "later", Role: api.RoleViewer}); err != nil {
		t.Errorf("a request after the revocations failed: %v", err)
	}
}

func TestDrainedRelaysCanStopTogether(t *testing.T) {
	f := startWitnessFixture(t)
	for _, id := range meshRelayIDs {
		f.waitForResponse("PUT /v1/nodes/"+id+"/drain", `"drained":true`)
	}
	for _, id := range meshRelayIDs {
		f.Stop(id)
	}
	if _, err := f.Client.CreateToken(t.Context(), api.TokenSpec{Name: "later", Role: api.RoleViewer}); err != nil {
		t.Errorf("a request after the drained relays stopped failed: %v", err)
	}
}

func TestRelayIsNotAddedAsAManager(t *testing.T) {
	f := startWitnessFixture(t)
	body := fmt.Sprintf(`{"id": "r1", "address": %[1]q, "raft_address": %[1]q}`, f.LoadNode("r1").ListenAddress)
	f.expectProblem("PUT /v1/managers/r1", body, api.ProblemInvalid, "r1 is a relay")
	f.expectResponse("DELETE /v1/managers/r1", "", http.StatusNotFound)
}
