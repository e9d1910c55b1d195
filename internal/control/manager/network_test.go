package manager_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestNodeFailureAndRecoveryAreReported(t *testing.T) {
	f := startFixture(t, 1)
	created := f.createActiveStream("news", newStreamSpec("east"))
	relay := created.Plan.Primary["east"]
	f.expectResponse("GET /v1/what-if/"+relay, "", http.StatusOK, `"detoured_streams":["news"]`, `"interrupted_streams":[]`)

	f.Stop(relay)
	f.waitForResponse("GET /v1/events", `"kind":"failover","subject":"`+relay)
	if status := f.GetStatus(); status.Relays.Down != 1 || status.ExposedStreamCount != 1 {
		t.Errorf("status is %+v, expected one relay down and one exposed stream", status)
	}
	f.StartNode(relay)
	f.waitForResponse("GET /v1/events", `"kind":"node-up","subject":"`+relay)
	f.waitForResponse("GET /v1/streams/news", `"exposed_failures":[]`)

	f.Stop("studio")
	f.waitForResponse("GET /v1/streams/news", `"input_status":{"state":"lost"`)
}

func TestDrainEndsSafeToPowerOff(t *testing.T) {
	f := startFixture(t, 1)
	f.createActiveStream("news", newStreamSpec("east"))
	f.expectResponse("PUT /v1/nodes/r3/drain?dry_run=true", "", http.StatusOK, `"drained":false`, `"exposed_streams":["news"]`)
	f.expectResponse("GET /v1/nodes/r3/drain", "", http.StatusOK, `"drained":false`)
	f.expectResponse("PUT /v1/nodes/r3/drain?allow_exposed=true", "", http.StatusOK, `"drained":true`, `"safe_to_power_off":false`)
	f.waitForResponse("GET /v1/nodes/r3/drain", `"safe_to_power_off":true`)
	f.expectResponse("DELETE /v1/nodes/r3/drain", "", http.StatusOK, `"drained":false`)

	f.expectResponse("PUT /v1/links/r2:west/drain", "", http.StatusOK, `"target":"west:r2"`, `"safe_to_power_off":true`)
	f.expectResponse("GET /v1/links", "", http.StatusOK, `"drained":true`)
	f.expectProblem("PUT /v1/links/r1:r4/drain", "", api.ProblemNotFound, "r1:r4")
}

func TestTopologyChangeChecksVersionAndReservations(t *testing.T) {
	f := startFixture(t, 1)
	f.createActiveStream("news", newStreamSpec("east"))
	exported := must.Get(f.Client.GetTopology(t.Context()))
	accessLink := &exported.Links[slices.IndexFunc(exported.Links, func(link api.TopologyLink) bool { return link.A == "studio" })]

	accessLink.CapacityMbps = 5
	if _, err := f.Client.ApplyTopology(t.Context(), exported); !api.IsProblem(err, api.ProblemRefused) {
		t.Errorf("a capacity below the reservations gives %v, expected a refusal", err)
	}
	accessLink.CapacityMbps = 200
	preview := must.Get(f.Client.WithDryRun().ApplyTopology(t.Context(), exported))
	applied := must.Get(f.Client.ApplyTopology(t.Context(), exported))
	for _, diff := range []api.TopologyDiff{preview, applied} {
		if diff.Version != exported.Version+1 || !slices.Equal(diff.ChangedLinks, []string{"studio:r1"}) {
			t.Errorf("diff is %+v, expected the next version with studio:r1 changed", diff)
		}
	}
	accessLink.CapacityMbps = 300
	if _, err := f.Client.ApplyTopology(t.Context(), exported); !api.IsProblem(err, api.ProblemStaleVersion) {
		t.Errorf("a stale version gives %v", err)
	}
}

func TestEventListWaitsForNextEvent(t *testing.T) {
	f := startFixture(t, 1)
	f.waitForResponse("GET /v1/events", string(api.EventLeaderElected))
	last := must.Get(f.Client.ListEvents(t.Context(), 1))[0]
	followed := make(chan []api.Event, 1)
	go func() { followed <- must.Get(f.Client.ListEventsAfter(t.Context(), last.Sequence, time.Minute)) }()
	f.createActiveStream("news", newStreamSpec("east"))
	if events := <-followed; len(events) != 1 || events[0].Sequence != last.Sequence+1 || events[0].Subject != "news" {
		t.Errorf("events after %d are %+v, expected the creation of news", last.Sequence, events)
	}
	f.expectResponse("GET /v1/events?after=0&limit=1", "", http.StatusOK, `"sequence":1,`)
}
