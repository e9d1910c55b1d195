package manager_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

type plainRequest struct{ line, body string }

// reversibleChange has an effect again after undo. call makes the same change as request.
type reversibleChange struct {
	request, undo plainRequest
	call          func(context.Context, *client.Client) (any, error)
}

// prepareChanges returns one change of each kind. They are independent of each other.
func (f fixture) prepareChanges() []reversibleChange {
	suspension := plainRequest{"PATCH /v1/streams/match", `{"suspend_receivers": ["east"]}`}
	tokenCreation := plainRequest{"POST /v1/tokens", `{"name": "wall", "role": "viewer"}`}
	const derating = `{"capacity_mbps": 500}`
	original := must.Get(f.Client.GetTopology(f.test.Context()))
	original.Version = 0
	enlarged := original
	enlarged.Links = slices.Clone(original.Links)
	enlarged.Links[0].CapacityMbps++
	startAt := time.Now().Add(24 * time.Hour).UTC().Truncate(time.Second)
	window := "/drain?start_at=" + startAt.Format(time.RFC3339)
	changes := []reversibleChange{
		{plainRequest{"PUT /v1/streams/new", streamJSON}, plainRequest{line: "DELETE /v1/streams/new"},
			func(ctx context.Context, c *client.Client) (any, error) {
				return c.CreateStream(ctx, "new", newStreamSpec("east"))
			}},
		{plainRequest{line: "DELETE /v1/streams/old"}, plainRequest{"PUT /v1/streams/old", streamJSON},
			func(ctx context.Context, c *client.Client) (any, error) { return c.DeleteStream(ctx, "old") }},
		{plainRequest{line: "DELETE /v1/streams?label=cup"}, plainRequest{"PUT /v1/streams/final", `{"labels": {"cup": "1"},` + streamJSON[1:]},
			func(ctx context.Context, c *client.Client) (any, error) { return c.DeleteStreams(ctx, "cup") }},
		{plainRequest{suspension.line, `{"resume_receivers": ["east"]}`}, suspension,
			func(ctx context.Context, c *client.Client) (any, error) {
				return c.UpdateStream(ctx, "match", api.StreamPatch{ResumeReceivers: []string{"east"}})
			}},
		{plainRequest{line: "PUT /v1/nodes/r1" + window}, plainRequest{line: "DELETE /v1/nodes/r1" + window},
			func(ctx context.Context, c *client.Client) (any, error) {
				return c.StartDrain(ctx, "r1", client.DrainOptions{StartAt: startAt})
			}},
		{plainRequest{line: "DELETE /v1/nodes/r2" + window}, plainRequest{line: "PUT /v1/nodes/r2" + window},
			func(ctx context.Context, c *client.Client) (any, error) { return c.EndDrainAt(ctx, "r2", startAt) }},
		{plainRequest{"PUT /v1/links/r1:r3/derating", derating}, plainRequest{line: "DELETE /v1/links/r1:r3/derating"},
			func(ctx context.Context, c *client.Client) (any, error) {
				return c.DerateLink(ctx, "r1:r3", api.DeratingSpec{CapacityMbps: 500})
			}},
		{plainRequest{line: "DELETE /v1/links/r2:r4/derating"}, plainRequest{"PUT /v1/links/r2:r4/derating", derating},
			func(ctx context.Context, c *client.Client) (any, error) { return c.EndDerating(ctx, "r2:r4") }},
		{plainRequest{line: "DELETE /v1/tokens/wall"}, tokenCreation,
			func(ctx context.Context, c *client.Client) (any, error) { return c.RevokeToken(ctx, "wall") }},
		{plainRequest{tokenCreation.line, `{"name": "desk", "role": "viewer"}`}, plainRequest{line: "DELETE /v1/tokens/desk"},
			func(ctx context.Context, c *client.Client) (any, error) {
				return c.CreateToken(ctx, api.TokenSpec{Name: "desk", Role: api.RoleViewer})
			}},
		{plainRequest{"PUT /v1/topology", string(must.Get(json.Marshal(enlarged)))}, plainRequest{"PUT /v1/topology", string(must.Get(json.Marshal(original)))},
			func(ctx context.Context, c *client.Client) (any, error) { return c.ApplyTopology(ctx, enlarged) }},
	}
	f.completeRequest(plainRequest{"PUT /v1/streams/match", streamJSON})
	f.undoChanges(changes)
	return changes
}

// completeRequest repeats request after 503. It accepts the problems that the repetition of a successful request gets.
func (f fixture) completeRequest(request plainRequest) (answer response) {
	f.WaitUntil(request.line+" has a final response", func() bool {
		answer = f.sendRequest(request.line, request.body)
		return answer.status != http.StatusServiceUnavailable
	})
	if answer.status/100 != 2 && answer.status != http.StatusNotFound && !strings.Contains(answer.body, string(api.ProblemConflict)) {
		f.test.Errorf("%s: status is %d, expected a success: %s", request.line, answer.status, answer.body)
	}
	return answer
}

func (f fixture) undoChanges(changes []reversibleChange) {
	for _, change := range changes {
		f.completeRequest(change.undo)
	}
}

func (f fixture) expectNoChange(action func()) {
	f.test.Helper()
	last := must.Get(f.Client.ListEvents(f.test.Context(), 1))[0]
	action()
	for _, event := range must.Get(f.Client.ListEventsAfter(f.test.Context(), last.Sequence, 0)) {
		if event.Actor != "" {
			f.test.Errorf("an attempt has caused the event %s of %s, expected no effect", event.Kind, event.Subject)
		}
	}
}

func (f fixture) findFollower() string {
	leaderID := f.GetStatus().Leader
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.Config.API)), func(id string) bool { return id == leaderID })[0]
}

// replaceLeader stops the leader, unless an election has made it the manager that f uses.
func (f fixture) replaceLeader() {
	if leaderID := f.GetStatus().Leader; leaderID != f.managerID {
		f.Stop(leaderID)
	}
}

func (f fixture) releaseAttempts(proxy *holdingProxy) {
	f.test.Helper()
	f.expectNoChange(func() {
		close(proxy.released)
		f.WaitUntil("the held attempts are answered", func() bool { return proxy.heldCount.Load() == 0 })
	})
}

func (f fixture) connectThroughProxy(proxy *holdingProxy) *client.Client {
	proxied := f.Config
	proxied.API = map[string]string{"proxy": "https://" + proxy.startListener(f.test.Context(), "127.0.0.1:0", f.LoadNode(f.managerID).ListenAddress)}
	apiClient := must.Get(client.New(proxied)).WithRetryTimeout(time.Minute)
	f.test.Cleanup(apiClient.Close)
	must.Get(apiClient.GetStatus(f.test.Context()))
	return apiClient
}

func TestHeldAttemptOfClientHasNoEffect(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			f, proxy := startFixture(t, 3), newHoldingProxy()
			f.managerID = f.findFollower()
			changes, apiClient := f.prepareChanges(), f.connectThroughProxy(proxy)

			proxy.isHolding.Store(true)
			var calls sync.WaitGroup
			for _, change := range changes {
				calls.Go(func() {
					if _, err := change.call(t.Context(), apiClient); err != nil && !api.IsProblem(err, api.ProblemConflict) {
						t.Errorf("%s: %v", change.request.line, err)
					}
				})
			}
			calls.Wait()
			if f.undoChanges(changes); changesLeader {
				f.replaceLeader()
			}
			f.releaseAttempts(proxy)
		})
	}
}

// Most of these changes cannot be undone, so a retry would hide the effect of the held attempt.
func TestHeldAdministrativeChangeIsRejectedAsExpired(t *testing.T) {
	f, ctx := startFixture(t, 3), t.Context()
	f.managerID = f.findFollower()
	status := f.GetStatus()
	other := status.Managers[slices.IndexFunc(status.Managers, func(member api.TopologyManager) bool { return member.ID != f.managerID && member.ID != status.Leader })]
	calls := map[string]func(*client.Client) (any, error){
		"revoke-node":           func(c *client.Client) (any, error) { return c.RevokeNode(ctx, "r1") },
		"add-manager":           func(c *client.Client) (any, error) { return c.AddManager(ctx, other) },
		"remove-manager":        func(c *client.Client) (any, error) { return c.RemoveManager(ctx, other.ID) },
		"revoke-manager":        func(c *client.Client) (any, error) { return c.RevokeManager(ctx, other.ID) },
		"raise-cluster-version": func(c *client.Client) (any, error) { return c.RaiseClusterVersion(ctx, status.ClusterVersion) },
	}
	var attempts sync.WaitGroup
	for operation, call := range calls {
		attempts.Go(func() {
			proxy := newHoldingProxy()
			apiClient := f.connectThroughProxy(proxy).WithRetryTimeout(0)
			proxy.isHolding.Store(true)
			if _, err := call(apiClient); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("%s returned %v, expected an unknown outcome", operation, err)
			}
			f.releaseAttempts(proxy)
		})
	}
	attempts.Wait()
	for operation := range calls {
		label := fmt.Sprintf(`",operation=%q`, operation)
		f.waitForResponse("GET /metrics", label)
		// The code is 503 if the proxy closes the connection before the leader answers.
		if metrics := f.sendRequest("GET /metrics", "").body; !strings.Contains(metrics, `code="428`+label) && !strings.Contains(metrics, `code="503`+label) {
			t.Errorf("the held attempt of %s was not rejected as expired", operation)
		}
	}
}

// forceElection restarts both followers. Unlike replaceLeader, it keeps the connections to the leader open.
func (f fixture) forceElection() {
	f.managerID = f.GetStatus().Leader
	followerIDs := slices.DeleteFunc(slices.Collect(maps.Keys(f.Config.API)), func(id string) bool { return id == f.managerID })
	for _, id := range followerIDs {
		f.Stop(id)
	}
	f.WaitUntil("the leader has stepped down", func() bool { return f.sendRequest("GET /readyz", "").status == http.StatusServiceUnavailable })
	for _, id := range followerIDs {
		f.StartManager(id)
	}
	f.WaitUntil("each manager has a leader", func() bool {
		return !slices.ContainsFunc(followerIDs, func(id string) bool {
			f.managerID = id
			return f.sendRequest("GET /readyz", "").status != http.StatusOK
		})
	})
}

func TestHeldAttemptOfFollowerHasNoEffect(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			proxy := newHoldingProxy()
			f := startFixtureWithOptions(t, managertest.Options{ManagerCount: 3, RunManager: proxy.runManager})
			f.managerID = f.findFollower()
			changes := f.prepareChanges()

			proxy.isHolding.Store(true)
			var attempts sync.WaitGroup
			for _, change := range changes {
				attempts.Go(func() { f.sendRequest(change.request.line, change.request.body) })
			}
			attempts.Wait()
			for _, change := range changes {
				f.completeRequest(change.request)
			}
			if f.undoChanges(changes); changesLeader {
				f.forceElection()
			}
			f.releaseAttempts(proxy)
		})
	}
}

func TestRetryWithIdempotencyKeyHasNoSecondEffect(t *testing.T) {
	f := startFixture(t, 3)
	f.managerID = f.findFollower()
	changes, keyed := f.prepareChanges(), f.withHeader(http.Header{api.HeaderIdempotencyKey: {"key"}})
	for _, change := range changes {
		keyed.completeRequest(change.request)
	}
	f.undoChanges(changes)
	f.replaceLeader()
	f.expectNoChange(func() {
		for _, change := range changes {
			if answer := keyed.completeRequest(change.request); strings.Contains(change.request.line, "label") && !strings.Contains(answer.body, `"final"`) {
				t.Errorf("the repeated deletion by label returns %s, expected the stream that its first attempt deleted", answer.body)
			}
		}
	})
}

func TestBlockedReadsOfAFollowerBlockNoChange(t *testing.T) {
	proxy := newHoldingProxy()
	f := startFixtureWithOptions(t, managertest.Options{ManagerCount: 3, RunManager: proxy.runManager})
	f.managerID = f.findFollower()
	readClockID := func() string {
		clockID, _, _ := strings.Cut(f.completeRequest(plainRequest{line: "GET /v1/status"}).header.Get(fence.TimeHeader), ":")
		return clockID
	}
	clockID := readClockID()
	proxy.isHolding.Store(true) // This blocks the connections that reads and reports have opened.
	if answer := f.sendRequest("PUT /v1/streams/news", streamJSON); answer.header.Get(fence.TimeHeader) == "" && readClockID() == clockID {
		t.Errorf("the create has not reached the leader, which has not changed: %s", answer.body)
	}
}
