package manager_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/cli"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestRemovedManagerIsRevoked(t *testing.T) {
	for name, isLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 3)
			status := f.GetStatus()
			index := slices.IndexFunc(status.Managers, func(member api.TopologyManager) bool { return (member.ID == status.Leader) == isLeader })
			removed := status.Managers[index]
			f.managerID = status.Managers[(index+1)%len(status.Managers)].ID
			holder := f
			holder.httpClient = f.NewNodeClient(removed.ID)
			holder.expectResponse("GET "+nodeapi.CredentialsPath, "", http.StatusOK)

			must.Get(f.Client.RemoveManager(t.Context(), removed.ID))
			holder.waitForResponse("GET "+nodeapi.CredentialsPath, "needs a valid certificate")
			f.waitForResponse("GET /v1/events", `"kind":"manager-removed","actor":"admin","subject":"`+removed.ID)
			must.Get(f.Client.RemoveManager(t.Context(), removed.ID))
			must.Get(f.Client.RevokeManager(t.Context(), removed.ID))
			if _, err := f.Client.AddManager(t.Context(), removed); !api.IsProblem(err, api.ProblemInvalid) || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("adding %s again has error %v", removed.ID, err)
			}
			if _, err := f.Client.RemoveManager(t.Context(), "manager-22"); !api.IsProblem(err, api.ProblemNotFound) {
				t.Errorf("removing a misspelt id has error %v", err)
			}
		})
	}
}

func TestReplicaWithOldDiskLearnsOfReadmissionWithoutLeader(t *testing.T) {
	f := startFixture(t, 5)
	status := f.GetStatus()
	followers := slices.DeleteFunc(status.Managers, func(member api.TopologyManager) bool { return member.ID == status.Leader })
	readmitted, outdatedID := followers[0], followers[1].ID
	holder := f
	holder.httpClient, holder.managerID = f.NewNodeClient(readmitted.ID), outdatedID

	must.Get(f.Client.RemoveManager(t.Context(), readmitted.ID))
	// A later entry makes the replica store that the revocation is committed.
	must.Get(f.Client.CreateToken(t.Context(), api.TokenSpec{Name: "later", Role: api.RoleViewer}))
	holder.waitForResponse("GET /v1/tokens?stale=true", "later")
	f.Stop(outdatedID)
	must.Get(f.Client.AddManager(t.Context(), readmitted))
	for _, member := range followers {
		f.Stop(member.ID)
	}
	f.managerID = status.Leader
	f.waitForResponse("GET /v1/status?stale=true", `"leader":""`)

	// The replica accepts the certificate, although its own state still has only the removal.
	f.StartManager(outdatedID)
	holder.waitForResponse("GET "+nodeapi.CredentialsPath, `"membership_changes":{"`+readmitted.ID+`":1}`)
}

// The nodes of this cluster serve no nodeapi.CredentialsPath, so only their reports can return the revocations.
func TestRevocationsOfUnreachableNodesSurviveRestore(t *testing.T) {
	f := startFixture(t, 1)
	contractor := f
	contractor.token = must.Get(f.Client.CreateToken(t.Context(), api.TokenSpec{Name: "contractor", Role: api.RoleViewer})).Secret
	backupFile := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(backupFile, must.Get(f.Client.GetBackup(t.Context())), 0o600); err != nil {
		t.Fatal(err)
	}
	must.Get(f.Client.RevokeToken(t.Context(), "contractor"))
	must.Get(f.Client.RevokeNode(t.Context(), "r1"))
	lastSequence := strconv.FormatUint(must.Get(f.Client.ListEvents(t.Context(), 1))[0].Sequence, 10)

	for _, id := range []string{"manager-1", "r1", "r2", "r3", "r4", "studio", "west"} {
		f.Stop(id)
	}
	nodeFile := filepath.Join(filepath.Dir(f.LoadNode("manager-1").KeyFile), config.NodeFileName)
	if status := cli.Execute(t.Context(), []string{"restore", "--config", nodeFile, backupFile}, nil, t.Output(), t.Output()); status != 0 {
		t.Fatalf("restore has exit status %d", status)
	}
	f.StartManager("manager-1")
	contractor.waitForResponse("GET /v1/status", "unknown or revoked")
	f.expectResponse("GET /v1/nodes", "", http.StatusOK, `"revoked":true`)

	// A reader that continues from before the restore gets every event since.
	f.expectResponse("GET /v1/events?after="+lastSequence, "", http.StatusOK, "cluster-restored", "leader-elected", "node-revoked", "token-revoked")
	f.expectProblem("GET /v1/events?after=9000000000000", "", api.ProblemStaleVersion)
}
