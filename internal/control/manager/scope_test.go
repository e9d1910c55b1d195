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
	"github.com/palomar-broadcast/treecast/internal/must"
)

func (f fixture) withScope(name string, limits api.TokenScope) fixture {
	f.token = must.Get(f.Client.CreateToken(f.test.Context(), api.TokenSpec{Name: name, Role: api.RoleOperator, Scope: &limits})).Secret
	return f
}

// hiddenTexts are those of startAffiliate that the token must never read.
var hiddenTexts = []string{"rival", "west", "studio", "192.0.2.77", "192.0.2.88", `"admin"`}

// startAffiliate returns an admin, and the affiliate at the site east, which is entitled to the stream feed.
func startAffiliate(t *testing.T, limits api.TokenScope) (admin, affiliate fixture) {
	admin = startFixture(t, 1)
	affiliate = admin.withScope("affiliate", limits)
	feed := newStreamSpec("east", "west")
	feed.Input, feed.Labels = "udp://192.0.2.77:5000", map[string]string{"tier": "national"}
	feed.Outputs = map[string]api.URLList{"east": {"udp://192.0.2.1:6000"}, "west": {"udp://192.0.2.88:6000"}}
	admin.createActiveStream("feed", feed)
	rival := newStreamSpec("west")
	rival.Labels, rival.EndAt = map[string]string{"owner": "rival"}, time.Now().Add(time.Hour)
	admin.createActiveStream("rival", rival)
	return admin, affiliate
}

func TestScopedTokenSeesNothingElseOnAnyRoute(t *testing.T) {
	for _, limits := range []api.TokenScope{{Sites: []string{"east"}}, {Sites: []string{"east"}, Streams: []string{"tier=national"}}} {
		t.Run(limits.String(), func(t *testing.T) {
			admin, affiliate := startAffiliate(t, limits)
			admin.expectResponse("PATCH /v1/streams/feed", `{"suspend_receivers": ["west"]}`, http.StatusOK)
			admin.expectResponse("PUT /v1/streams/rival-2", `{"source": "studio", "receivers": ["west"], "rate_mbps": 500}`, http.StatusConflict)
			admin.Stop("west")
			admin.waitForResponse("GET /v1/alarms", `"target":"west"`)
			admin.waitForResponse("GET /v1/history", `"id":"rival"`)
			checkedOperations := affiliate.checkScopedRequests()
			affiliate.checkOtherOperationsAreRefused(checkedOperations)
		})
	}
}

// checkScopedRequests returns the method and the path template of each operation that it has called.
func (f fixture) checkScopedRequests() (operations []string) {
	const ok, forbidden = http.StatusOK, http.StatusForbidden
	for _, c := range []struct {
		requestLine, body string
		status            int
		fragment          string
	}{
		{"GET /v1/streams", "", ok, `"receivers":["east"]`},
		{"GET /v1/streams?summary=true&stale=true", "", ok, `"id":"feed"`},
		{"GET /v1/streams/feed", "", ok, "udp://192.0.2.1:6000"},
		{"PUT /v1/streams/feed", `{"source": "east", "receivers": ["east"], "rate_mbps": 1, "labels": {"tier": "national"}}`, http.StatusConflict, "in use"},
		{"PATCH /v1/streams/feed?dry_run=true", `{"outputs": {"east": "udp://192.0.2.1:6002"}}`, ok, "6002"},
		{"PATCH /v1/streams/feed", `{"outputs": {"east": "udp://192.0.2.1:6002"}}`, ok, "6002"},
		{"DELETE /v1/streams/feed", "", forbidden, "other sites"},
		{"DELETE /v1/streams?label=owner", "", ok, `"streams":[]`},
		{"DELETE /v1/streams?label=tier", "", forbidden, "other sites"},
		{"PATCH /v1/streams?label=tier", `{"outputs": {"east": "udp://192.0.2.1:6004"}}`, ok, "6004"},
		{"PATCH /v1/streams?label=tier", `{"rate_mbps": 1}`, forbidden, "cannot change more"},
		{"PATCH /v1/streams?label=owner", `{"add_receivers": ["east"]}`, http.StatusNotFound, "no stream has the label"},
		{"GET /v1/lineup", "", ok, `"streams":[]`},
		{"POST /v1/lineup?prune=true&label=owner", `{"streams": []}`, ok, `"changes":[],"unchanged_count":0`},
		{"POST /v1/lineup?prune=true&label=tier", `{"streams": []}`, forbidden, "other sites"},
		{"POST /v1/lineup", `{"streams": [{"id": "feed", "source": "east", "receivers": ["east"], "rate_mbps": 1, "labels": {"tier": "national"}}]}`, http.StatusConflict, "in use"},
		{"POST /v1/streams/feed/take", `{"receivers": ["east"]}`, http.StatusUnprocessableEntity, "no other stream than feed"},
		{"POST /v1/streams/feed/release", `{}`, ok, `"takes":[]`},
		{"GET /v1/outputs", "", ok, `"site":"east"`},
		{"POST /v1/streams/feed/tickets", `{"direction": "receive"}`, ok, `"site":"east"`},
		{"POST /v1/streams/feed/tickets", `{"direction": "send"}`, forbidden, "cannot send"},
		{"GET /v1/streams/feed/history", "", ok, `"id":"feed"`},
		{"GET /v1/history", "", ok, `"id":"feed"`},
		{"GET /v1/events", "", ok, `"actor":"affiliate","subject":"feed","message":"changed the outputs"`},
		{"GET /v1/events?after=0", "", ok, `"kind":"stream-created","actor":"(hidden)","subject":"feed"`},
		{"GET /v1/events?since=2000-01-01T00:00:00Z", "", ok, `"subject":"feed"`},
		{"GET /v1/events?stream=rival", "", ok, `"events":[]`},
		{"GET /v1/events?target=west", "", ok, `"events":[]`},
		{"GET /v1/alarms", "", ok, `"alarms":[`},
		{"GET /v1/status", "", ok, `"stream_count":1,`},
		{"GET /v1/nodes", "", ok, `"id":"east"`},
		{"GET /v1/links", "", ok, `"id":"east:r3"`},
		{"GET /v1/topology", "", ok, `"id":"east"`},
		{"GET /metrics", "", ok, `treecast_stream_receivers{stream="feed"} 1`},
		{"GET /dashboard/v1/overview?limit=10", "", ok, `"receiver_count":1`},
		{"GET /dashboard/v1/overview?limit=10&search=west", "", ok, `"match_count":0`},
		{"GET /dashboard/v1/streams/feed", "", ok, `"id":"feed"`},
		{"GET /dashboard/v1/schedule", "", ok, `"booking_count":0`},
	} {
		body := f.expectResponse(c.requestLine, c.body, c.status, c.fragment).body
		for _, text := range append([]string{"audience"}, hiddenTexts...) {
			if strings.Contains(body, text) {
				f.test.Errorf("%s reveals %s: %s", c.requestLine, text, body)
			}
		}
		operation, _, _ := strings.Cut(strings.Replace(c.requestLine, "/feed", "/{id}", 1), "?")
		operations = append(operations, operation)
	}
	return operations
}

func (f fixture) checkOtherOperationsAreRefused(checkedOperations []string) {
	var document struct{ Paths map[string]map[string]any }
	if err := json.Unmarshal([]byte(f.sendRequest("GET "+api.OpenAPIPath, "").body), &document); err != nil || len(document.Paths) == 0 {
		f.test.Fatalf("the OpenAPI document has no paths: %v", err)
	}
	for path, methods := range document.Paths {
		for method := range methods {
			if operation := strings.ToUpper(method) + " " + path; !slices.Contains(checkedOperations, operation) {
				f.expectProblem(strings.Replace(operation, "{id}", "east", 1), "", api.ProblemForbidden, "token affiliate has")
			}
		}
	}
}

func TestHiddenStreamOrSiteGetsTheAnswerOfAnAbsentOne(t *testing.T) {
	_, affiliate := startAffiliate(t, api.TokenScope{Sites: []string{"east"}})
	for _, c := range []struct{ requestLine, body, hiddenID string }{
		{"GET /v1/streams/ID", "", "rival"},
		{"PATCH /v1/streams/ID", `{"add_receivers": ["east"]}`, "rival"},
		{"DELETE /v1/streams/ID", "", "rival"},
		{"POST /v1/streams/ID/tickets", `{"direction": "receive"}`, "rival"},
		{"GET /v1/streams/ID/history", "", "rival"},
		{"GET /dashboard/v1/streams/ID", "", "rival"},
		{"POST /v1/streams/ID/take", `{"receivers": ["east"]}`, "rival"},
		{"POST /v1/streams/ID/release", `{}`, "rival"},
		{"POST /v1/streams/feed/take", `{"receivers": ["east"], "from": "ID"}`, "rival"},
		{"POST /v1/streams/feed/take", `{"receivers": ["ID"]}`, "west"},
		{"POST /v1/streams/feed/release", `{"receivers": ["ID"]}`, "west"},
		{"GET /v1/outputs?site=ID", "", "west"},
		{"GET /v1/streams?site=ID", "", "west"},
		{"GET /v1/history?site=ID", "", "west"},
		{"GET /v1/streams/feed/history?site=ID", "", "west"},
		{"PATCH /v1/streams/feed", `{"remove_receivers": ["ID"]}`, "west"},
		{"PATCH /v1/streams/feed", `{"suspend_receivers": ["ID"]}`, "west"},
		{"POST /v1/streams/feed/tickets", `{"direction": "receive", "site": "ID"}`, "west"},
	} {
		sendWithID := func(id string) response {
			return affiliate.sendRequest(strings.ReplaceAll(c.requestLine, "ID", id), strings.ReplaceAll(c.body, "ID", id))
		}
		hidden, absent := sendWithID(c.hiddenID), sendWithID("absent")
		if hidden.status < http.StatusBadRequest || hidden.body != strings.ReplaceAll(absent.body, "absent", c.hiddenID) {
			t.Errorf("%s %s: %s gets %s, but an absent id %s", c.requestLine, c.body, c.hiddenID, hidden.body, absent.body)
		}
	}
}

func TestAffiliateTakesAndReleasesOnlyItsOwnSite(t *testing.T) {
	admin, affiliate := startAffiliate(t, api.TokenScope{Sites: []string{"east"}, Streams: []string{"tier=national"}})
	game := newStreamSpec("west")
	game.Labels = map[string]string{"tier": "national"}
	admin.createActiveStream("game", game)
	admin.expectResponse("POST /v1/streams/game/take", `{"receivers": ["west"]}`, http.StatusOK)
	affiliate.expectResponse("POST /v1/streams/game/take", `{"receivers": ["east"]}`, http.StatusOK, `"from":"feed"`)
	affiliate.expectResponse("GET /v1/streams/game", "", http.StatusOK, `"taken_sites":["east"]`)
	affiliate.expectResponse("POST /v1/streams/game/release", `{}`, http.StatusOK, `"site":"east"`)
	admin.expectResponse("GET /v1/outputs?site=west", "", http.StatusOK, `"carries":"game"`)
	admin.expectResponse("GET /v1/outputs?site=east", "", http.StatusOK, `"carries":"feed"`)

	admin.expectResponse("POST /v1/streams/rival/take", `{"receivers": ["east"]}`, http.StatusOK)
	affiliate.expectResponse("POST /v1/streams/game/take", `{"receivers": ["east"]}`, http.StatusForbidden, "outside the token's scope")
	for _, requestLine := range []string{"GET /v1/outputs", "GET /v1/streams", "GET /v1/events", "GET /dashboard/v1/streams/feed"} {
		body := affiliate.expectResponse(requestLine, "", http.StatusOK).body
		if slices.ContainsFunc(hiddenTexts, func(text string) bool { return strings.Contains(body, text) }) {
			t.Errorf("%s reveals one of %q: %s", requestLine, hiddenTexts, body)
		}
	}
}

func TestNewStreamDoesNotInheritThePastOfItsID(t *testing.T) {
	admin, _ := startAffiliate(t, api.TokenScope{Sites: []string{"east"}})
	admin.waitForResponse("GET /v1/history", `"id":"rival"`)
	admin.expectResponse("DELETE /v1/streams/rival", "", http.StatusOK)
	partner := admin.withScope("partner", api.TokenScope{Streams: []string{"owner=partner"}})
	partner.expectResponse("PUT /v1/streams/rival", `{"source": "studio", "receivers": ["east"], "rate_mbps": 1, "labels": {"owner": "partner"}}`, http.StatusCreated)
	partner.waitForResponse("GET /v1/history", `"id":"rival"`)
	admin.expectResponse("DELETE /v1/streams/rival", "", http.StatusOK)
	for _, requestLine := range []string{"GET /v1/history", "GET /v1/streams/rival/history?from=2000-01-01T00:00:00Z"} {
		admin.expectResponse(requestLine, "", http.StatusOK, "west")
		if body := partner.expectResponse(requestLine, "", http.StatusOK, "owner").body; strings.Contains(body, "west") {
			t.Errorf("%s has the earlier stream: %s", requestLine, body)
		}
	}
	for _, requestLine := range []string{"GET /v1/events", "GET /v1/events?stream=rival"} {
		body := partner.sendRequest(requestLine, "").body
		if strings.Count(body, "stream-created") != 1 || strings.Count(body, "stream-deleted") != 1 || !strings.Contains(body, "1 Mbit/s from studio to east") {
			t.Errorf("%s must have the creation and the deletion of only the later stream: %s", requestLine, body)
		}
	}
}

func TestFollowerOfEventsWaitsThroughHiddenOnes(t *testing.T) {
	admin, affiliate := startAffiliate(t, api.TokenScope{Sites: []string{"east"}})
	newest := must.Get(admin.Client.ListEvents(t.Context(), 1))[0].Sequence
	admin.expectResponse("DELETE /v1/streams/rival", "", http.StatusOK)
	var follower sync.WaitGroup
	follower.Go(func() {
		affiliate.expectResponse(fmt.Sprint("GET /v1/events?wait_s=30&after=", newest), "", http.StatusOK, `"kind":"stream-deleted"`, `"filtered":true`)
	})
	admin.expectResponse("PATCH /v1/streams/feed", `{"remove_receivers": ["west"]}`, http.StatusOK)
	admin.expectResponse("DELETE /v1/streams/feed", "", http.StatusOK)
	follower.Wait()
}

func TestConcurrentRequestsStayWithinMaxMbps(t *testing.T) {
	for _, limits := range []api.TokenScope{{MaxMbps: new(5.0)}, {Streams: []string{"own-*"}, MaxMbps: new(5.0)}} {
		t.Run(limits.String(), func(t *testing.T) {
			admin := startFixture(t, 1)
			admin.createActiveStream("other", newStreamSpec("west"))
			partner, statuses := admin.withScope("partner", limits), make([]int, 40)
			var requests sync.WaitGroup
			for index := range statuses {
				requests.Go(func() {
					statuses[index] = partner.sendRequest(fmt.Sprint("PUT /v1/streams/own-", index), `{"source": "studio", "receivers": ["east"], "rate_mbps": 1}`).status
				})
			}
			requests.Wait()
			slices.Sort(statuses)
			if expected := slices.Concat(slices.Repeat([]int{http.StatusCreated}, 5), slices.Repeat([]int{http.StatusForbidden}, 35)); !slices.Equal(statuses, expected) {
				t.Errorf("the statuses are %v, expected %v", statuses, expected)
			}
		})
	}
}
