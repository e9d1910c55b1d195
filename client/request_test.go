package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

// fakeReplica is an HTTPS server with a node certificate.
type fakeReplica struct {
	// handler is nil for a replica that closes each connection before the handshake.
	handler http.HandlerFunc
	// isRelay gives the server a relay's certificate.
	isRelay bool
	// isPaused makes the server discard what it writes.
	isPaused     atomic.Bool
	requestCount atomic.Int64
	net.Listener
}

func (r *fakeReplica) Accept() (net.Conn, error) {
	connection, err := r.Listener.Accept()
	if err == nil && r.handler == nil {
		connection.Close()
	}
	return pausableConnection{connection, &r.isPaused}, err
}

type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c pausableConnection) Write(data []byte) (int, error) {
	if c.isPaused.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func startReplicas(t *testing.T, replicas ...*fakeReplica) *client.Client {
	t.Helper()
	authority := pkitest.NewAuthority(t)
	cluster := api.ClusterConfig{API: map[string]string{}, CAFile: authority.CAFile, TokenFile: filepath.Join(t.TempDir(), "token")}
	for index, replica := range replicas {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			replica.requestCount.Add(1)
			if header := request.Header.Get("Authorization"); header != "Bearer secret" {
				t.Errorf("Authorization is %q", header)
			}
			replica.handler(response, request)
		}))
		role := pki.RoleManager
		if replica.isRelay {
			role = pki.RoleRelay
		}
		server.TLS = authority.IssueCredentials("server", role).NewOptionalClientTLSConfig()
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		replica.Listener, server.Listener, server.EnableHTTP2 = server.Listener, replica, true
		server.StartTLS()
		t.Cleanup(server.Close)
		cluster.API[strconv.Itoa(index)] = server.URL
	}
	if err := os.WriteFile(cluster.TokenFile, []byte("secret\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	apiClient, err := client.New(cluster)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(apiClient.Close)
	return apiClient.WithRetryTimeout(time.Minute)
}

// respondWith returns a handler that sends document, with its status if it is a problem.
func respondWith(document any) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if problem, ok := document.(*api.Problem); ok {
			response.WriteHeader(problem.Status)
		}
		_ = json.NewEncoder(response).Encode(document)
	}
}

func respondWithProblem(problemType api.ProblemType) http.HandlerFunc {
	return respondWith(api.NewProblem(problemType, "detail"))
}

func abortResponse(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestChangeOutcome(t *testing.T) {
	success, refusal := respondWith(api.Stream{ID: "s"}), respondWithProblem(api.ProblemRefused)
	notFound := respondWithProblem(api.ProblemNotFound)
	tests := []struct {
		name            string
		first, second   http.HandlerFunc
		expectedProblem api.ProblemType
		expectedUnknown bool
	}{
		{"dead replica", nil, success, "", false},
		{"no quorum", respondWithProblem(api.ProblemNoQuorum), success, "", false},
		{"rate limit", respondWithProblem(api.ProblemRateLimited), success, "", false},
		{"lost response", abortResponse, success, "", false},
		{"refusal is final", refusal, success, api.ProblemRefused, false},
		{"refusal after a dead replica", nil, refusal, api.ProblemRefused, false},
		{"refusal after a lost response", abortResponse, refusal, api.ProblemRefused, true},
		{"refusal after an unknown outcome", respondWithProblem(api.ProblemUnknownOutcome), refusal, api.ProblemRefused, true},
		{"absent stream", nil, notFound, api.ProblemNotFound, false},
		{"absent stream after a lost response", abortResponse, notFound, "", false},
		{"redirect", http.RedirectHandler("/other", http.StatusTemporaryRedirect).ServeHTTP, success, "about:blank", false},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			stream, err := startReplicas(t, &fakeReplica{handler: test.first}, &fakeReplica{handler: test.second}).DeleteStream(t.Context(), "s")
			if test.expectedProblem == "" && (err != nil || stream.ID != "s") {
				t.Fatalf("result is %q, %v, expected stream s", stream.ID, err)
			}
			if test.expectedProblem != "" && (!api.IsProblem(err, test.expectedProblem) || errors.Is(err, client.ErrOutcomeUnknown) != test.expectedUnknown) {
				t.Errorf("error is %v, expected %s with unknown outcome %v", err, test.expectedProblem, test.expectedUnknown)
			}
		})
	}
}

func TestClientLeavesPausedReplicaAndStaysOnTheNext(t *testing.T) {
	first, second := &fakeReplica{handler: respondWith(api.Status{Replica: "first"})}, &fakeReplica{handler: respondWith(api.Status{Replica: "second"})}
	apiClient := startReplicas(t, first, second)
	for index, expected := range []string{"first", "second", "second"} {
		first.isPaused.Store(index == 1)
		if status, err := apiClient.GetStatus(t.Context()); status.Replica != expected {
			t.Fatalf("request %d: replica is %q with error %v, expected %q", index, status.Replica, err, expected)
		}
	}
}

func TestTokenIsSentOnlyToManagers(t *testing.T) {
	relay := &fakeReplica{handler: respondWith(api.Status{}), isRelay: true}
	_, err := startReplicas(t, relay).GetStatus(t.Context())
	if err == nil || !strings.Contains(err.Error(), "certificate") || relay.requestCount.Load() != 0 {
		t.Errorf("error is %v after %d requests, expected a certificate error and no request", err, relay.requestCount.Load())
	}
}

func TestZeroRetryTimeoutMakesOneAttempt(t *testing.T) {
	replica := &fakeReplica{handler: respondWithProblem(api.ProblemNoQuorum)}
	_, err := startReplicas(t, replica).WithRetryTimeout(0).GetStatus(t.Context())
	if !api.IsProblem(err, api.ProblemNoQuorum) || replica.requestCount.Load() != 1 {
		t.Errorf("error is %v after %d requests, expected no quorum after 1", err, replica.requestCount.Load())
	}
}

func TestDryRunAndStaleApplyToTheirOwnMethods(t *testing.T) {
	echoTarget := func(response http.ResponseWriter, request *http.Request) {
		respondWith(api.Stream{ID: request.RequestURI})(response, request)
	}
	apiClient := startReplicas(t, &fakeReplica{handler: echoTarget}).WithDryRun().WithStaleReads()
	if stream, err := apiClient.GetStream(t.Context(), "a/b"); stream.ID != "/v1/streams/a%2Fb?stale=true" {
		t.Errorf("target of a read is %q with error %v", stream.ID, err)
	}
	if stream, err := apiClient.DeleteStream(t.Context(), "a"); stream.ID != "/v1/streams/a?dry_run=true" {
		t.Errorf("target of a change is %q with error %v", stream.ID, err)
	}
}

func TestCanceledWaitNamesThePendingCondition(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replica := &fakeReplica{}
	replica.handler = func(response http.ResponseWriter, request *http.Request) {
		if replica.requestCount.Load() == 3 {
			cancel()
		}
		respondWith(api.Stream{State: api.StreamInstalling})(response, request)
	}
	_, err := startReplicas(t, replica).WaitUntilActive(ctx, "s")
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "stream s is admitted but still installing") {
		t.Errorf("error is %v", err)
	}
}

func TestNewRejectsPlainHTTP(t *testing.T) {
	_, err := client.New(api.ClusterConfig{API: map[string]string{"manager-1": "http://manager.example"}})
	if err == nil || !strings.Contains(err.Error(), `manager-1 is "http://manager.example"`) {
		t.Errorf("error is %v", err)
	}
}

func TestNoQuorumAfterLostResponseIsAnUnknownOutcome(t *testing.T) {
	replica := &fakeReplica{}
	replica.handler = func(response http.ResponseWriter, request *http.Request) {
		if replica.requestCount.Load() == 1 {
			abortResponse(response, request)
		}
		respondWithProblem(api.ProblemNoQuorum)(response, request)
	}
	_, err := startReplicas(t, replica).WithRetryTimeout(300*time.Millisecond).DeleteStream(t.Context(), "s")
	if api.IsProblem(err, api.ProblemNoQuorum) || !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error is %#v, expected an unknown outcome", err)
	}
}

func TestWaitForEventsDoesNotUseUpRetryTimeout(t *testing.T) {
	const retryTimeout = 100 * time.Millisecond
	failing := &fakeReplica{handler: func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(retryTimeout)
		abortResponse(response, request)
	}}
	apiClient := startReplicas(t, failing, &fakeReplica{handler: respondWith(api.EventList{})}).WithRetryTimeout(retryTimeout)
	if _, err := apiClient.ListEventsAfter(t.Context(), 1, time.Minute); err != nil {
		t.Errorf("error is %v, expected the answer of the second replica", err)
	}
}

func TestAttemptsOfOneChangeShareAKey(t *testing.T) {
	keys := make(chan string, 3)
	apiClient := startReplicas(t, &fakeReplica{handler: func(response http.ResponseWriter, request *http.Request) {
		if keys <- request.Header.Get(api.HeaderIdempotencyKey); len(keys) == 1 {
			abortResponse(response, request)
		}
		respondWith(api.Stream{})(response, request)
	}})
	for range 2 {
		if _, err := apiClient.DeleteStream(t.Context(), "s"); err != nil {
			t.Fatal(err)
		}
	}
	if first, retry, next := <-keys, <-keys, <-keys; first != retry || first == next {
		t.Errorf("the keys are %q, %q and %q, expected only the first two to be equal", first, retry, next)
	}
}

func TestInterruptedRetryKeepsTheLastProblem(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var changeCount atomic.Int64
	replica := &fakeReplica{handler: func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			return
		}
		if changeCount.Add(1) > 1 {
			cancel()
			<-request.Context().Done()
		}
		problem := api.NewProblem(api.ProblemUnknownOutcome, "east is late")
		response.WriteHeader(problem.Status)
		_ = json.NewEncoder(response).Encode(problem)
	}}
	_, err := startReplicas(t, replica).DeleteStream(ctx, "match")
	if !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "east is late") {
		t.Errorf("the error is %v, expected the cancellation, an unknown outcome and the late node", err)
	}
}

func TestPlanningOfALineupDoesNotUseUpRetryTimeout(t *testing.T) {
	const retryTimeout = 100 * time.Millisecond
	slow := &fakeReplica{handler: func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(retryTimeout)
		respondWith(api.NewProblem(api.ProblemUnknownOutcome, "the nodes are late"))(response, request)
	}}
	apiClient := startReplicas(t, slow, &fakeReplica{handler: respondWith(api.LineupDiff{})}).WithRetryTimeout(retryTimeout)
	if _, err := apiClient.ApplyLineup(t.Context(), api.Lineup{}, client.ApplyOptions{}); err != nil {
		t.Errorf("ApplyLineup returned %v, expected the answer of the second replica", err)
	}
}
