package manager_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestRolesLimitOperations(t *testing.T) {
	admin := startFixture(t, 1)
	viewer, operator := admin, admin
	viewer.token = must.Get(admin.Client.CreateToken(t.Context(), api.TokenSpec{Name: "wall", Role: api.RoleViewer})).Secret
	operator.token = must.Get(admin.Client.CreateToken(t.Context(), api.TokenSpec{Name: "desk", Role: api.RoleOperator})).Secret

	viewer.expectResponse("GET /v1/streams", "", http.StatusOK)
	viewer.expectResponse("GET /metrics", "", http.StatusOK)
	for _, requestLine := range []string{"PUT /v1/streams/x", "PATCH /v1/streams/x", "DELETE /v1/streams/x", "PUT /v1/nodes/r1/drain"} {
		viewer.expectProblem(requestLine, "", api.ProblemForbidden, "needs operator")
	}
	operator.expectResponse("PUT /v1/streams/x", streamJSON, http.StatusCreated)
	for _, requestLine := range []string{"POST /v1/tokens", "GET /v1/backup", "PUT /v1/topology", "DELETE /v1/managers/manager-1"} {
		operator.expectProblem(requestLine, "", api.ProblemForbidden, "needs admin")
	}
	viewer.expectResponse("GET /v1/events", "", http.StatusOK, `"kind":"stream-created","actor":"desk"`)

	if body := admin.expectResponse("GET /v1/tokens", "", http.StatusOK, "desk").body; strings.Contains(body, operator.token) {
		t.Errorf("token list reveals a secret: %s", body)
	}
	admin.expectResponse("DELETE /v1/tokens/desk", "", http.StatusOK)
	operator.expectProblem("GET /v1/streams", "", api.ProblemUnauthenticated)
	operator.expectProblem("GET /v1/streams?stale=true", "", api.ProblemUnauthenticated)
	admin.expectProblem("DELETE /v1/tokens/admin", "", api.ProblemRefused, "last admin token")
}

func TestAnonymousClientGetsOnlyPublicPaths(t *testing.T) {
	f := startFixture(t, 1)
	f.token = ""
	for _, path := range []string{"/", "/static/js/main.js", api.HealthPath, api.ReadinessPath} {
		f.expectResponse("GET "+path, "", http.StatusOK)
	}
	document := f.expectResponse("GET "+api.OpenAPIPath, "", http.StatusOK, `"operationId":"create-stream"`, `"#/components/schemas/Problem"`)
	if strings.Contains(document.body, "ErrorModel") {
		t.Error("the OpenAPI document names an error type that the API does not send")
	}
	for _, requestLine := range []string{"GET /v1/status", "GET /metrics", "POST " + nodeapi.WatchPath, "POST " + nodeapi.ReportPath} {
		f.expectProblem(requestLine, "{}", api.ProblemUnauthenticated)
	}
}

// headerTransport adds one header to each request.
type headerTransport struct {
	http.RoundTripper
	name, value string
}

func (h headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set(h.name, h.value)
	return h.RoundTripper.RoundTrip(request)
}

func TestNodeCredentialsActOnlyAsThatNode(t *testing.T) {
	admin := startFixture(t, 1)
	admin.expectProblem("POST "+nodeapi.WatchPath, "{}", api.ProblemUnauthenticated)

	relay := admin
	relay.httpClient, relay.token = admin.NewNodeClient("r1"), ""
	relay.expectProblem("GET /v1/streams", "", api.ProblemUnauthenticated)
	relay.expectProblem("POST "+nodeapi.ReportPath, "{", api.ProblemMalformed)
	relay.expectProblem("POST "+nodeapi.WatchPath, `{"position": {"epoch": 99}}`, api.ProblemNoQuorum, "behind")

	relay.httpClient.Transport = headerTransport{relay.httpClient.Transport, "Treecast-Forwarded-Node", "r2"}
	relay.expectResponse("POST "+nodeapi.ReportPath, `{"measurements": {"sent_bps": {"studio": 777}}}`, http.StatusOK)
	for _, node := range must.Get(admin.Client.ListNodes(t.Context())) {
		if (node.MeasuredBps == 777) != (node.ID == "r1") {
			t.Errorf("after a report with the certificate of r1, %s has measured_bps %d", node.ID, node.MeasuredBps)
		}
	}

	admin.expectResponse("PUT /v1/nodes/r1/revocation", "", http.StatusOK, `"id":"r1"`, `"revoked":true`)
	relay.expectProblem("POST "+nodeapi.WatchPath, "{}", api.ProblemForbidden, "revoked")
	relay.expectProblem("POST "+nodeapi.ReportPath, "{}", api.ProblemForbidden, "revoked")
	admin.waitForResponse("GET /metrics", "treecast_manager_watches 6")
}

// The other replicas may have elected a leader that has created the token.
func TestLeaderWithoutQuorumDoesNotRejectAnUnknownToken(t *testing.T) {
	f := startFixture(t, 3)
	f.managerID, f.token = f.GetStatus().Leader, "unknown"
	f.expectProblem("GET /v1/streams", "", api.ProblemUnauthenticated)
	for managerID := range f.Config.API {
		if managerID != f.managerID {
			f.Stop(managerID)
		}
	}
	f.expectProblem("GET /v1/streams", "", api.ProblemNoQuorum)
}
