package manager_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestStreamLifecycle(t *testing.T) {
	f := startFixture(t, 1)
	f.expectResponse("GET /v1/streams", "", http.StatusOK, `{"streams":[]}`)
	f.expectResponse("PUT /v1/streams/news?dry_run=true", streamJSON, http.StatusOK, `"primary":{`)
	f.expectProblem("GET /v1/streams/news", "", api.ProblemNotFound, "news")

	f.expectResponse("PUT /v1/streams/news", streamJSON, http.StatusCreated, `"state":"installing"`, `"mode":"reliable"`, `"exposed_failures":[]`)
	f.expectResponse("PUT /v1/streams/news", streamJSON, http.StatusOK, `"allow_exposed":false`, `"burst_ms":1000`)
	f.expectProblem("PUT /v1/streams/news", strings.Replace(streamJSON, "10", "11", 1), api.ProblemConflict)
	f.waitUntilActive("news")

	patch := `{"add_receivers": ["west"], "labels": {"a": "1", "b": "2"}, "outputs": {"west": "udp://127.0.0.1:6000"}}`
	f.expectResponse("PATCH /v1/streams/news", patch, http.StatusOK, `["east","west"]`, `"outputs":{"west":"udp://127.0.0.1:6000"}`)
	f.expectResponse("PATCH /v1/streams/news", `{"labels": {"a": null}, "outputs": {"west": null}}`, http.StatusOK, `"labels":{"b":"2"}`)
	if stream := f.waitUntilActive("news"); len(stream.Outputs) > 0 {
		t.Errorf("outputs are %v after their removal", stream.Outputs)
	}

	f.expectResponse("DELETE /v1/streams/news?dry_run=true", "", http.StatusOK, `"id":"news"`)
	f.expectResponse("DELETE /v1/streams/news", "", http.StatusOK, `"id":"news"`)
	f.expectProblem("DELETE /v1/streams/news", "", api.ProblemNotFound)
	f.WaitUntil("the deleted stream is released", func() bool {
		return !slices.ContainsFunc(must.Get(f.Client.ListNodes(t.Context())), func(node api.Node) bool { return node.ReservedBps != 0 || node.StreamCount != 0 })
	})
}

func TestInvalidRequestsNameTheirCause(t *testing.T) {
	f := startFixture(t, 1)
	addField := func(field string) string { return strings.Replace(streamJSON, "}", ", "+field+"}", 1) }
	const create = "PUT /v1/streams/x"
	tests := []struct {
		requestLine, body string
		expectedType      api.ProblemType
		expectedFragment  string
	}{
		{create, "", api.ProblemMalformed, "body is required"},
		{create, `{"rate_mbps": 80, ` + streamJSON[1:], api.ProblemMalformed, `duplicate key \"rate_mbps\"`},
		{create, `{"RATE_MBPS": 80, ` + streamJSON[1:], api.ProblemInvalid, `duplicate key \"rate_mbps\"`},
		{create + "?dry_run=false&dry_run=true", streamJSON, api.ProblemInvalid, "dry_run has 2 values"},
		{"GET /v1/streams?site=eastt", "", api.ProblemInvalid, "the nearest site is"},
		{create, streamJSON[:30], api.ProblemMalformed, "unexpected end"},
		{create, "[]", api.ProblemInvalid, "expected object"},
		{create, `{"source": "studio", "receivers": ["east"]}`, api.ProblemInvalid, "rate_mbps"},
		{create, addField(`"protektion": "hitless"`), api.ProblemInvalid, "protektion"},
		{create, addField(`"burst_ms": "long"`), api.ProblemInvalid, `burst_ms is \"long\"`},
		{create, addField(`"mode": "fast"`), api.ProblemInvalid, "fast"},
		{create, addField(`"outputs": {"east": 7}`), api.ProblemInvalid, "outputs.east is 7"},
		{create, strings.Replace(streamJSON, "east", "north", 1), api.ProblemInvalid, "north"},
		{create, strings.Replace(streamJSON, "10", "-5", 1), api.ProblemInvalid, "-5"},
		{create, streamJSON + strings.Repeat(" ", 1<<20), api.ProblemTooLarge, "1048576"},
		{create + "?dryrun=true", streamJSON, api.ProblemInvalid, "dryrun"},
		{create + "?dry_run", streamJSON, api.ProblemInvalid, "dry_run"},
		{create + "?dry_run=true;", streamJSON, api.ProblemMalformed, "query"},
		{create + "?stale=true", streamJSON, api.ProblemInvalid, "stale"},
		{"PUT /v1/streams/a%2Fb", streamJSON, api.ProblemInvalid, "a/b"},
		{"GET /v1/streams?state=fine", "", api.ProblemInvalid, "fine"},
		{"GET /dashboard/v1/schedule?from=9999-12-31T00:00:00Z&hours=8784", "", api.ProblemInvalid, "query.from is 9999"},
		{create, addField(`"start_at": "9999-12-31T23:59:59Z"`), api.ProblemInvalid, "start_at is 9999"},
		{"PUT /v1/nodes/r1/drain?start_at=9999-12-31T23:59:59Z", "", api.ProblemInvalid, "start_at is 9999"},
		{"POST /v1/streams/x", streamJSON, api.ProblemMethodNotAllowed, "PUT"},
		{"GET /v2/streams", "", api.ProblemNotFound, "/v2/streams"},
		{"PUT /v1/managers/a", `{"id": "b", "address": ""}`, api.ProblemInvalid, "in the path"},
	}
	for _, test := range tests {
		f.expectProblem(test.requestLine, test.body, test.expectedType, test.expectedFragment)
	}
	f.expectResponse("GET /v1/streams", "", http.StatusOK, `{"streams":[]}`)
}

func TestSuspensionWithTooManySelectorsIsRefused(t *testing.T) {
	f := startFixture(t, 1)
	f.expectResponse("PUT /v1/streams/news", streamJSON, http.StatusCreated)
	f.expectProblem("PATCH /v1/streams/news", `{"suspend_receivers": [`+strings.Repeat(`"east", `, 2000)+`"east"]}`, api.ProblemInvalid, "suspend_receivers", "2001")
}

func TestResponsesOmitPassphrases(t *testing.T) {
	f := startFixture(t, 1)
	const passphrase = "correct-horse-battery"
	const url = `"srt://127.0.0.1:9000?mode=listener&passphrase=` + passphrase + `"`
	valid := strings.Replace(streamJSON, "}", `, "input": `+url+`, "outputs": {"east": `+url+`}}`, 1)
	requests := [][2]string{
		{"PUT /v1/streams/x", valid[:len(valid)-1]},
		{"PUT /v1/streams/x", strings.Replace(valid, "input", "inptu", 1)},
		{"PUT /v1/streams/x", strings.Replace(valid, "input", "labels", 1)},
		{"PUT /v1/streams/x", valid},
		{"PUT /v1/streams/y", valid},
		{"GET /v1/streams"}, {"GET /v1/events"}, {"GET /metrics"},
	}
	for _, request := range requests {
		if body := f.sendRequest(request[0], request[1]).body; strings.Contains(body, passphrase) {
			t.Errorf("%s reveals the passphrase: %s", request, body)
		}
	}
	f.expectResponse("GET /v1/streams/x", "", http.StatusOK, "srt://")
}

func TestViewerSeesNoStreamID(t *testing.T) {
	admin := startFixture(t, 1)
	viewer := admin
	viewer.token = must.Get(admin.Client.CreateToken(t.Context(), api.TokenSpec{Name: "wall", Role: api.RoleViewer})).Secret
	const urls = `, "input": "srt://:9000?streamid=cam1", "outputs": {"east": "srt://192.0.2.1:9000?streamid=publish:live:studio:topsecret"}}`
	admin.expectResponse("PUT /v1/streams/x", strings.Replace(streamJSON, "}", urls, 1), http.StatusCreated)
	for _, requestLine := range []string{"GET /v1/streams/x", "GET /v1/streams?stale=true"} {
		adminBody := admin.expectResponse(requestLine, "", http.StatusOK, "streamid=cam1").body
		viewerBody := viewer.expectResponse(requestLine, "", http.StatusOK, "srt://:9000?streamid=REDACTED").body
		if strings.Contains(viewerBody, "cam1") || strings.Contains(adminBody+viewerBody, "topsecret") {
			t.Errorf("%s reveals a stream id: the admin gets %s, the viewer %s", requestLine, adminBody, viewerBody)
		}
	}
}

func TestConcurrentCreatesNeverOverbook(t *testing.T) { checkConcurrentCreates(t, startFixture(t, 1)) }

func TestConcurrentCreatesNeverOverbookWithThePlansOfFollowers(t *testing.T) {
	checkConcurrentCreates(t, startFixture(t, 3))
}

func checkConcurrentCreates(t *testing.T, f fixture) {
	const streamCount, attemptsPerStream, fittingCount = 20, 2, 8
	statuses := make([]int, streamCount*attemptsPerStream)
	var requests sync.WaitGroup
	for index := range statuses {
		requests.Go(func() {
			// A slow host refuses some requests as overloaded, without any effect. Each round answers at least one.
			for range statuses {
				answer := f.sendRequest(fmt.Sprintf("PUT /v1/streams/s%d", index/attemptsPerStream), streamJSON)
				if statuses[index] = answer.status; !strings.Contains(answer.body, string(api.ProblemOverloaded)) {
					return
				}
			}
		})
	}
	requests.Wait()

	outcomeCounts := map[string]int{}
	for attempts := range slices.Chunk(statuses, attemptsPerStream) {
		slices.Sort(attempts)
		outcomeCounts[fmt.Sprint(attempts)]++
	}
	if outcomeCounts["[200 201]"] != fittingCount || outcomeCounts["[409 409]"] != streamCount-fittingCount {
		t.Errorf("statuses by stream are %v, expected %d admitted once and the others refused", outcomeCounts, fittingCount)
	}
	if count := f.GetStatus().StreamCount; count != fittingCount {
		t.Errorf("%d streams exist, expected %d", count, fittingCount)
	}
	refusal := f.expectProblem("PUT /v1/streams/last", streamJSON, api.ProblemRefused).Refusal
	if refusal == nil || !strings.HasPrefix(refusal.Link, "studio:") || refusal.ShortfallBps <= 0 {
		t.Errorf("refusal is %+v, expected an access link of studio and a shortfall", refusal)
	}
	f.expectResponse("GET /v1/events?limit=1", "", http.StatusOK, `"kind":"stream-refused","actor":"admin","subject":"last"`)
}

func TestStreamListShowsAndFiltersOnAirStatus(t *testing.T) {
	f := startFixture(t, 1)
	final := newStreamSpec("east")
	final.Labels = map[string]string{"event": "final,2027", "camera": "1"}
	f.createActiveStream("final", final)
	f.createActiveStream("news", newStreamSpec("west"))
	f.SetMeasurements("studio", func(numbers []uint32) *nodeapi.Measurements {
		input := api.InputStatus{State: api.EndpointOnAir, ExcessBps: 1, Warning: "sender exceeds its rate"}
		return &nodeapi.Measurements{SentBps: map[string]int64{"r1": 12345}, Inputs: map[uint32]api.InputStatus{slices.Min(numbers): input}}
	})
	f.SetMeasurements("east", func(numbers []uint32) *nodeapi.Measurements {
		return &nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{numbers[0]: {State: api.EndpointOnAir}}}
	})
	f.waitForResponse("GET /v1/streams/final", `"warnings":["sender exceeds its rate"]`)
	f.waitForResponse("GET /v1/streams/final", `"receiver_status":{"east":{"state":"on-air"`)
	f.expectResponse("GET /v1/links", "", http.StatusOK, `"measured_bps":12345`)
	f.expectResponse("GET /metrics", "", http.StatusOK, "treecast_streams_over_rate 1", `treecast_stream_inputs{state="on-air"} 1`,
		`treecast_streams{state="active"} 2`, `treecast_manager_requests_total{code="201",operation="create-stream"} 2`)
	if body := f.expectResponse("GET /v1/streams?summary=true", "", http.StatusOK, `"on_air_receiver_count":1`).body; strings.Contains(body, `"plan"`) {
		t.Errorf("summary holds a plan: %s", body)
	}

	expectedIDs := map[string][]string{
		"":                                      {"final", "news"},
		"label=camera":                          {"final"},
		"label=event=final,2027&label=camera=1": {"final"},
		"label=event&label=camera=2":            nil,
		"site=west":                             {"news"},
		"site=studio&state=active":              {"final", "news"},
		"state=installing":                      nil,
		"state=on-air":                          {"final"},
		"limit=1":                               {"final"},
		"limit=1&after=final":                   {"news"},
		"limit=1&site=west":                     {"news"},
		"after=news":                            nil,
	}
	f.expectProblem("GET /v1/streams?label=event!=game-7", "", api.ProblemInvalid, "cannot negate")
	f.expectProblem("DELETE /v1/streams?label=event!=game-7", "", api.ProblemInvalid, "cannot negate")
	for query, expected := range expectedIDs {
		var list api.StreamList
		err := json.Unmarshal([]byte(f.expectResponse("GET /v1/streams?"+query, "", http.StatusOK).body), &list)
		if err != nil || !slices.EqualFunc(list.Streams, expected, func(stream api.Stream, id string) bool { return stream.ID == id }) {
			t.Errorf("query %q lists %+v, expected %v: %v", query, list.Streams, expected, err)
		}
	}
}

func TestStreamListSelectsAPeriod(t *testing.T) {
	f, booked := startFixture(t, 1), newStreamSpec("east")
	f.createActiveStream("permanent", booked)
	booked.StartAt = time.Now().Add(24 * time.Hour)
	booked.EndAt = booked.StartAt.Add(time.Hour)
	must.Get(f.Client.CreateStream(t.Context(), "booked", booked))
	for _, test := range []struct {
		filter        client.StreamFilter
		expectedCount int
	}{
		{client.StreamFilter{To: booked.StartAt.Add(-time.Second)}, 1},
		{client.StreamFilter{From: booked.EndAt.Add(time.Second)}, 1},
		{client.StreamFilter{From: booked.StartAt.Add(time.Minute), To: booked.StartAt.Add(2 * time.Minute)}, 2},
	} {
		if streams := must.Get(f.Client.ListStreams(t.Context(), test.filter)); len(streams) != test.expectedCount || streams[len(streams)-1].ID != "permanent" {
			t.Errorf("filter %+v lists %+v, expected %d streams", test.filter, streams, test.expectedCount)
		}
	}
}

func TestAnswerListsOnlyTheVictimsOfItsRequest(t *testing.T) {
	f, spec := startFixture(t, 1), newStreamSpec("east")
	spec.RateMbps, spec.Preemptible = 35, true
	for index, id := range []string{"first", "second"} {
		spec.Priority = index
		f.createActiveStream(id, spec)
	}
	spec.Priority = 5
	preempting := f.Client.WithPreemption()
	expectVictims := func(step string, stream api.Stream, expected ...string) {
		t.Helper()
		if !slices.Equal(stream.PreemptedStreams, expected) {
			t.Errorf("%s: preempted_streams is %v, expected %v", step, stream.PreemptedStreams, expected)
		}
	}
	expectVictims("create", must.Get(preempting.CreateStream(t.Context(), "news", spec)), "first")
	expectVictims("repeated create", must.Get(preempting.CreateStream(t.Context(), "news", spec)), "first")
	f.waitUntilActive("news")
	expectVictims("dry run", must.Get(preempting.WithDryRun().UpdateStream(t.Context(), "news", api.StreamPatch{RateMbps: new(70.0)})), "second")
	expectVictims("higher rate", must.Get(preempting.UpdateStream(t.Context(), "news", api.StreamPatch{RateMbps: new(70.0)})), "second")
	for _, step := range []string{"lower priority", "repeated lower priority"} {
		expectVictims(step, must.Get(preempting.UpdateStream(t.Context(), "news", api.StreamPatch{Priority: new(0)})))
	}
}
