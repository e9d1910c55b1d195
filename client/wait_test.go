package client_test

import (
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

func TestWaitUntilUpIgnoresReportsFromBeforeTheCall(t *testing.T) {
	const staleStatusCount = 3
	var statusCount atomic.Int64
	apiClient := startReplicas(t, &fakeReplica{handler: func(response http.ResponseWriter, request *http.Request) {
		var document any
		switch path.Base(request.URL.Path) {
		case "links":
			document = api.LinkList{Links: []api.Link{{ID: "chi:nyc", State: api.HealthUp}}}
		case "nodes":
			document = api.NodeList{}
		case "status":
			document = api.Status{}
			if statusCount.Add(1) <= staleStatusCount {
				document = api.Status{OldestReportAgeMs: time.Hour.Milliseconds()}
			}
		}
		respondWith(document)(response, request)
	}})
	if err := apiClient.WaitUntilUp(t.Context(), "chi:nyc"); err != nil || statusCount.Load() != staleStatusCount+1 {
		t.Errorf("WaitUntilUp returned %v after %d statuses, expected nil after %d", err, statusCount.Load(), staleStatusCount+1)
	}
}
