package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestFailedWaitReportsCommittedChange(t *testing.T) {
	// The client does not retry this problem, so the test needs no timeout.
	readProblem := api.NewProblem(api.ProblemUnauthenticated, "the token is revoked")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var document any = api.StreamDeletion{Streams: []api.Stream{{ID: "news"}}}
		if request.Method == http.MethodGet {
			document = readProblem
			response.WriteHeader(readProblem.Status)
		}
		_ = json.NewEncoder(response).Encode(document)
	}))
	authority := pkitest.NewAuthority(t)
	server.TLS = authority.IssueCredentials("manager-1", pki.RoleManager).NewOptionalClientTLSConfig()
	server.StartTLS()
	defer server.Close()
	t.Chdir(t.TempDir())
	createTextFile(t, "token", "secret")
	if err := config.WriteCluster("cluster.json", api.ClusterConfig{API: map[string]string{"manager-1": server.URL}, CAFile: authority.CAFile, TokenFile: "token"}); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{
		"stream delete news", "stream delete --label event", "stream update news --rate-mbps 2", "node drain r1", "link derate r1:r2 --capacity-mbps 5",
	} {
		output := runCommandCases(t, []commandCase{{command + " --wait --json --config cluster.json", 1, "the change is committed"}})
		if !strings.Contains(output, string(api.ProblemUnknownOutcome)) {
			t.Errorf("%s: standard output is %q, expected the type %s", command, output, api.ProblemUnknownOutcome)
		}
	}
}

func TestEmptyFlagLiftsNoRestriction(t *testing.T) {
	runCommandCases(t, []commandCase{
		{"stream delete news --if-match=", 2, "--if-match is empty"},
		{"status --token-file=", 2, "--token-file is empty"},
	})
}
