package manager_test

import (
	"crypto/tls"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/cli"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func runNewEpoch(t *testing.T, nodeFile string) (status int, stderr string) {
	var output strings.Builder
	status = cli.Execute(t.Context(), []string{"manager", "new-epoch", "--config", nodeFile}, nil, io.Discard, &output)
	return status, output.String()
}

func TestNewEpochReplacesACorruptLog(t *testing.T) {
	f := startFixture(t, 3)
	members := f.GetStatus().Managers
	for _, member := range members {
		f.Stop(member.ID)
	}
	if err := os.WriteFile(filepath.Join(f.LoadNode("manager-2").DataDirectory, "raft", "log.db"), make([]byte, 1<<16), 0o600); err != nil {
		t.Fatal(err)
	}
	if status, stderr := runNewEpoch(t, f.getNodeFile("manager-1")); status != 0 {
		t.Fatalf("new-epoch exited with %d: %s", status, stderr)
	}
	for _, member := range members {
		f.StartManager(member.ID)
	}
	f.waitForResponse("GET /v1/status", `"epoch":1`)
}

func TestRecoveryInThePackageLayoutNeedsTheDataDirectory(t *testing.T) {
	f := startFixture(t, 1)
	nodeFile := f.getNodeFile("manager-1")
	text := strings.Replace(string(must.Get(os.ReadFile(nodeFile))), `"data"`, `"`+t.TempDir()+`/etc/treecast/manager/data"`, 1)
	if err := os.WriteFile(nodeFile, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if status, stderr := runNewEpoch(t, nodeFile); status != 2 || !strings.Contains(stderr, "--data-dir is required") {
		t.Errorf("new-epoch exited with %d and %q, expected a usage error", status, stderr)
	}
}

func (f fixture) getNodeFile(id string) string {
	return filepath.Join(filepath.Dir(f.LoadNode(id).KeyFile), config.NodeFileName)
}

func TestRestoreKeepsTheRevocationsOfAReadmittedManager(t *testing.T) {
	authority, recovered := pkitest.NewAuthority(t), store.New()
	relay, readmitted := authority.IssueCredentials("r1", pki.RoleRelay), authority.IssueCredentials("manager-3", pki.RoleManager)
	relay.AddRevocations(must.Get(readmitted.SignRevocations(nodeapi.Revocations{Tokens: []string{"guest"}, MembershipChanges: map[string]uint64{"manager-3": 2}})))
	server := httptest.NewUnstartedServer(relay.NewReportHandler())
	server.Listener = tls.NewListener(server.Listener, relay.NewOptionalClientTLSConfig())
	server.Start()
	defer server.Close()
	network := must.Get(topology.Parse("mesh", []byte(meshTopology)))
	network.Relays[0].Address = server.Listener.Addr().String()
	removal := &state.CredentialChange{Revocations: &nodeapi.Revocations{MembershipChanges: map[string]uint64{"manager-3": 1}}}
	must.Get(recovered.Apply(nodeapi.Position{Index: 1}, must.Get(state.EncodeCommands([]*state.Command{{Topology: &network, Credentials: removal}}))))

	_, err := manager.PrepareEpoch(t.Context(), recovered, authority.IssueCredentials("manager-1", pki.RoleManager), []api.TopologyManager{{ID: "manager-3"}}, 1)
	if list := recovered.Load().GetRevocations(); err != nil || !list.HasToken("guest") {
		t.Errorf("PrepareEpoch returned %v with the revoked tokens %q, expected the relay's", err, list.Tokens)
	}
}
