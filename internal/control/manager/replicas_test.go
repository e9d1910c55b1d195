package manager_test

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

// createThroughReplica repeats a create after 503, as a client must, because a loaded host can cause an election.
func (f fixture) createThroughReplica(managerID, streamID string) {
	f.test.Helper()
	f.managerID = managerID
	var answer response
	f.WaitUntil(managerID+" gives a final response", func() bool {
		answer = f.sendRequest("PUT /v1/streams/"+streamID, streamJSON)
		return answer.status != http.StatusServiceUnavailable
	})
	if answer.status != http.StatusCreated && answer.status != http.StatusOK {
		f.test.Fatalf("%s answered %d: %s", managerID, answer.status, answer.body)
	}
}

func TestEachReplicaAdmitsBeforeAndAfterLeaderFailure(t *testing.T) {
	f := startFixture(t, 3)
	for managerID := range f.Config.API {
		f.createThroughReplica(managerID, "before-"+managerID)
	}
	leaderID := f.GetStatus().Leader
	f.Stop(leaderID)
	for managerID := range f.Config.API {
		if managerID != leaderID {
			f.createThroughReplica(managerID, "after-"+managerID)
		}
	}
	f.WaitUntil("all five streams are active", func() bool {
		status := f.GetStatus()
		return status.StreamCount == 5 && status.InstallingStreamCount == 0
	})
}

func TestReplicaWithoutQuorumServesOnlyStaleReads(t *testing.T) {
	f := startFixture(t, 3)
	f.createActiveStream("news", newStreamSpec("east"))
	f.waitForResponse("GET /v1/streams?stale=true", `"id":"news"`)
	f.Stop("manager-2")
	f.Stop("manager-3")
	f.waitForResponse("GET /v1/status?stale=true", `"leader":""`)
	f.waitForResponse("GET /metrics", "treecast_manager_is_leader 0")

	f.expectProblem("PUT /v1/streams/late", streamJSON, api.ProblemNoQuorum)
	f.expectProblem("GET /v1/streams/news", "", api.ProblemNoQuorum)
	f.expectProblem("GET "+api.ReadinessPath, "", api.ProblemNoQuorum)
	f.expectResponse("GET /v1/streams/news?stale=true", "", http.StatusOK)
	f.expectResponse("GET /metrics", "", http.StatusOK, "treecast_manager_has_leader 0")

	// A restarted replica cannot know that its disk is current (I6).
	f.Stop("manager-1")
	f.StartManager("manager-1")
	f.waitForResponse("GET "+api.HealthPath, "ok\n")
	f.expectProblem("GET /v1/streams/news?stale=true", "", api.ProblemNoQuorum, "caught up")

	for _, managerID := range slices.Sorted(maps.Keys(f.Config.API))[1:] {
		f.StartManager(managerID)
	}
	if status := f.GetStatus(); status.StreamCount != 1 {
		t.Errorf("%d streams exist after the restart of every manager, expected 1", status.StreamCount)
	}
}
