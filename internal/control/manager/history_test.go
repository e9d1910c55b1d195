package manager_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestHistorySurvivesTheLossOfEachCopyInTurn(t *testing.T) {
	f := startFixture(t, 3)
	f.createActiveStream("news", newStreamSpec("east"))
	f.waitForResponse("GET /v1/history", `"id":"news"`)
	if _, err := f.Client.DeleteStream(t.Context(), "news"); err != nil {
		t.Fatal(err)
	}
	if err := f.Client.WaitUntilReleased(t.Context(), "news"); err != nil {
		t.Fatal(err)
	}
	for f.managerID = range f.Config.API {
		f.Stop(f.managerID)
		if err := os.RemoveAll(f.LoadNode(f.managerID).DataDirectory); err != nil {
			t.Fatal(err)
		}
		f.StartManager(f.managerID)
		f.WaitUntil("every manager is in contact with "+f.managerID, func() bool {
			answer := f.sendRequest("GET /v1/status?stale=true", "")
			return strings.Count(answer.body, `"state":"up"`) == len(f.Config.API)
		})
		f.waitForResponse("GET "+api.ReadinessPath, "ok\n")
	}
	f.expectResponse("GET /v1/streams/news/history?stale=true", "", http.StatusOK)
}

// The archive commits at most every 250 ms, so the manager stops before it has stored the last stream's version.
func TestNextLeaderStoresTheVersionsThatItsPredecessorLost(t *testing.T) {
	f := startFixture(t, 1)
	ids := []string{"first", "second", "third"}
	for _, id := range ids {
		f.createActiveStream(id, newStreamSpec("east"))
		if _, err := f.Client.DeleteStream(t.Context(), id); err != nil {
			t.Fatal(err)
		}
	}
	f.Stop(f.managerID)
	f.StartManager(f.managerID)
	for _, id := range ids {
		f.waitForResponse("GET /v1/streams/"+id+"/history", `"id":"`+id+`"`)
	}
}
