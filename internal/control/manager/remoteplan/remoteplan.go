// Package remoteplan lets a busy leader have its followers plan new streams and bypasses. A follower plans on its own state,
// which may be some requests old. The leader keeps a plan only if it is valid and fits its ledger, and derives the exposures
// from the plan itself. So no guarantee depends on a follower. See journal/managers-at-growth.md.
package remoteplan

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

const (
	// Path is where a replica must serve its Handler to the other managers, and to no one else.
	Path = "/replica/v1/plan"

	// callTimeout bounds what a follower that has stopped costs a request.
	callTimeout = time.Second
)

// NewHandler returns the handler of Path. It leaves a quarter of the cores to the follower's other work.
// buildInput must wait until its state has reached the position, or its context ends.
func NewHandler(buildInput func(context.Context, nodeapi.Position) admission.Input) http.Handler {
	workers := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)*3/4)))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var received admission.SuggestionRequest
		if err := json.NewDecoder(request.Body).Decode(&received); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		// A plan that starts later might be finished after the leader has left.
		ctx, cancel := context.WithTimeout(request.Context(), callTimeout/2)
		defer cancel()
		if err := workers.Acquire(ctx, 1); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer workers.Release(1)
		suggestion, err := received.Suggest(buildInput(ctx, received.Position))
		if err != nil {
			http.Error(response, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		_ = json.NewEncoder(response).Encode(suggestion) // A write fails only if the leader has left.
	})
}

// Client asks the followers for plans. It is safe for concurrent use.
type Client struct {
	httpClient *http.Client
	queue      callQueue
}

// NewClient returns a Client that calls the results of listFollowers, which are the other members that are up.
// It assumes that they have as many cores as this replica, and gives each two calls for each core, because half of them are in transit.
func NewClient(httpClient *http.Client, listFollowers func() []api.TopologyManager) *Client {
	return &Client{httpClient, callQueue{listFollowers: listFollowers, maxCallCount: 2 * runtime.GOMAXPROCS(0), callCounts: map[string]int{}}}
}

// SuggestPlan returns a follower's answer to planRequest.
func (c *Client) SuggestPlan(ctx context.Context, planRequest admission.SuggestionRequest) (*admission.PlanSuggestion, error) {
	address, err := c.queue.beginCall(ctx)
	if err != nil {
		return nil, err
	}
	defer c.queue.endCall(address)
	body, err := json.Marshal(planRequest)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: %s", request.URL, response.Status)
	}
	suggestion := new(admission.PlanSuggestion)
	if err := json.NewDecoder(response.Body).Decode(suggestion); err != nil {
		return nil, fmt.Errorf("decode the plan from %s: %w", address, err)
	}
	return suggestion, nil
}
