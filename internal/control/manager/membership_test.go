package manager_test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestReportAvoidsReplicaWithoutLeader(t *testing.T) {
	f := startFixture(t, 3)
	f.waitForResponse("GET "+api.ReadinessPath, "ok\n")
	must.Get(f.Client.RemoveManager(t.Context(), f.managerID))
	f.waitForResponse("GET "+api.ReadinessPath, "no contact")
	f.createActiveStream("news", newStreamSpec("east"))

	var isStale bool
	apiClient := must.Get(client.New(f.Config)).WithStaleAnswerCallback(func() { isStale = true })
	defer apiClient.Close()
	var err error
	// During an election among the other two, every answer is stale.
	f.WaitUntil("an answer is not stale", func() bool {
		isStale = false
		_, err = apiClient.GetStreamHistory(t.Context(), "news", client.HistoryFilter{})
		return !isStale
	})
	if err != nil {
		t.Errorf("the report has the error %v, expected the leader's answer", err)
	}
}

func TestRemovedLeaderIsAddedAtOnce(t *testing.T) {
	f := startFixture(t, 5)
	status := f.GetStatus()
	index := slices.IndexFunc(status.Managers, func(member api.TopologyManager) bool { return member.ID == status.Leader })
	removed, unresponsive := status.Managers[index], status.Managers[(index+1)%len(status.Managers)]
	// The next leader waits for the report of this manager before it completes the removal.
	f.Stop(unresponsive.ID)
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", unresponsive.Address))
	defer listener.Close()
	followerID, followerOnly := status.Managers[(index+2)%len(status.Managers)].ID, f.Config
	followerOnly.API = map[string]string{followerID: f.Config.API[followerID]}
	f.Client = must.Get(client.New(followerOnly)).WithRetryTimeout(time.Minute)
	defer f.Client.Close()

	must.Get(f.Client.RemoveManager(t.Context(), removed.ID))
	must.Get(f.Client.AddManager(t.Context(), removed))
	var kinds []api.EventKind
	for _, event := range must.Get(f.Client.ListEvents(t.Context(), 100)) {
		if event.Kind == api.EventManagerRemoved || event.Kind == api.EventManagerAdded {
			kinds = append(kinds, event.Kind)
		}
	}
	if len(kinds) == 0 || kinds[0] != api.EventManagerRemoved {
		t.Errorf("the events of %s are %q, expected its removal to be complete before its addition", removed.ID, kinds)
	}
	f.createThroughReplica(removed.ID, "news")
}

func TestMistypedManagerIsRefused(t *testing.T) {
	f := startFixture(t, 3)
	members := f.GetStatus().Managers
	members[0].Address = members[1].Address
	if _, err := f.Client.AddManager(t.Context(), members[0]); !api.IsProblem(err, api.ProblemInvalid) || !strings.Contains(err.Error(), "API address") {
		t.Errorf("adding a manager with the API address of another has the error %v", err)
	}
	if _, err := f.Client.RevokeManager(t.Context(), "manager-22"); !api.IsProblem(err, api.ProblemNotFound) {
		t.Errorf("revoking a misspelt id has the error %v, expected %s", err, api.ProblemNotFound)
	}
	must.Get(f.Client.RevokeUnknownManager(t.Context(), "manager-22"))
}
