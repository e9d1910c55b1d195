package doctor

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// fixture is a cluster directory whose nodes are servers on loopback.
type fixture struct {
	directory string
	servers   map[string]*httptest.Server
	options   Options
}

// newFixture returns a fixture whose options select relay nyc.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{directory: t.TempDir(), servers: map[string]*httptest.Server{}}
	createServer := func(id string) (address string) {
		f.servers[id] = httptest.NewUnstartedServer(nil)
		f.servers[id].Config.ErrorLog = log.New(io.Discard, "", 0)
		t.Cleanup(f.servers[id].Close)
		return f.servers[id].Listener.Addr().String()
	}
	network := api.Topology{
		Managers: []api.TopologyManager{{ID: "manager-1", Address: createServer("manager-1"), RaftAddress: createServer("raft")}},
		Relays:   []api.TopologyNode{{ID: "nyc", Address: createServer("nyc")}},
		Sites:    []api.TopologyNode{{ID: "bos-1", Address: createServer("bos-1")}},
		Links:    []api.TopologyLink{{A: "bos-1", B: "nyc", CapacityMbps: 100, DelayMs: 1}},
	}
	if _, err := config.WriteBundles(f.directory, network); err != nil {
		t.Fatal(err)
	}
	graph, err := topology.NewGraph(network)
	if err != nil {
		t.Fatal(err)
	}
	f.options = Options{NodeFile: config.GetNodeFile(f.directory, "nyc"), Graph: graph}
	return f
}

// startServer serves the address of node id with the certificate of certificateID.
func (f *fixture) startServer(t *testing.T, id, certificateID string) {
	t.Helper()
	node, err := config.LoadNode(config.GetNodeFile(f.directory, certificateID))
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := node.LoadCredentials()
	if err != nil {
		t.Fatal(err)
	}
	f.servers[id].TLS = credentials.NewOptionalClientTLSConfig()
	f.servers[id].StartTLS()
}

func (f *fixture) getRelayFile(name string) string {
	return filepath.Join(config.GetBundleDirectory(f.directory, "nyc"), name)
}

// checkFindings requires, for each of expected, a finding whose detail contains the expected one.
func checkFindings(t *testing.T, findings []Finding, expected ...Finding) {
	t.Helper()
	for _, pattern := range expected {
		if !slices.ContainsFunc(findings, func(finding Finding) bool {
			return finding.Check == pattern.Check && finding.Result == pattern.Result && strings.Contains(finding.Detail, pattern.Detail)
		}) {
			t.Errorf("findings are %v, expected %v", findings, pattern)
		}
	}
}

func TestRunningNodePasses(t *testing.T) {
	f := newFixture(t)
	f.startServer(t, "nyc", "nyc")
	f.startServer(t, "manager-1", "manager-1")
	checkFindings(t, RunChecks(t.Context(), f.options),
		Finding{"UDP offload", Passed, ""},
		Finding{"private key", Passed, ""},
		Finding{"certificate", Passed, "valid until"},
		Finding{"ports", Passed, "nyc is running"},
		Finding{"connection to manager-1", Passed, "authenticated"},
		Finding{"MTU to bos-1", Passed, "the route has MTU"},
	)
}

func TestMisconfiguredHostFails(t *testing.T) {
	f := newFixture(t)
	f.startServer(t, "nyc", "bos-1")
	f.startServer(t, "manager-1", "bos-1")
	f.options.DataDirectory = f.getRelayFile(config.CAFileName)
	if err := os.Chmod(f.getRelayFile(config.KeyFileName), 0o644); err != nil {
		t.Fatal(err)
	}
	checkFindings(t, RunChecks(t.Context(), f.options),
		Finding{"data directory", Failed, "not a directory"},
		Finding{"private key", Failed, "mode 0644"},
		Finding{"tcp port", Failed, "address already in use"},
		Finding{"connection to manager-1", Warning, "certificate"},
	)
}

func TestIncompleteBundleFails(t *testing.T) {
	for check, name := range map[string]string{"configuration": config.NodeFileName, "certificate": config.CertificateFileName} {
		f := newFixture(t)
		if err := os.Remove(f.getRelayFile(name)); err != nil {
			t.Fatal(err)
		}
		checkFindings(t, RunChecks(t.Context(), f.options), Finding{check, Failed, name})
	}
}

func TestCertificateValidity(t *testing.T) {
	path := newFixture(t).getRelayFile(config.CertificateFileName)
	checkFindings(t, []Finding{checkValidity(path, time.Now().AddDate(0, 0, 340)), checkValidity(path, time.Now().AddDate(0, 0, -2))},
		Finding{"certificate", Warning, "treecast renew"},
		Finding{"certificate", Failed, "clock"},
	)
}

func TestPrefaulting(t *testing.T) {
	returnError := func(err error) func([]byte, int) error { return func([]byte, int) error { return err } }
	checkFindings(t, []Finding{checkPrefaulting(returnError(syscall.EINVAL)), checkPrefaulting(returnError(nil))},
		Finding{"memory prefaulting", Warning, "Linux 5.14"},
		Finding{"memory prefaulting", Passed, "available"},
	)
}

func TestBufferLimit(t *testing.T) {
	sysctls := fstest.MapFS{"rmem_max": {Data: []byte("212992\n")}, "wmem_max": {Data: []byte("268435456\n")}}
	checkFindings(t, []Finding{checkBufferLimit(sysctls, "rmem_max"), checkBufferLimit(sysctls, "wmem_max")},
		Finding{"net.core.rmem_max", Warning, "sysctl -w net.core.rmem_max="},
		Finding{"net.core.wmem_max", Passed, "268435456"},
	)
}

func TestBoundUDPPortFails(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	checkFindings(t, []Finding{checkBind("udp", socket.LocalAddr().String())}, Finding{"udp port", Failed, "address already in use"})
}

func TestAddressMismatchIsNamed(t *testing.T) {
	for _, test := range []struct {
		listenAddress, linkAddress string
		expected                   Result
		expectedDetail             string
	}{
		{"127.0.0.1:7402", "", Passed, "127.0.0.1:7402"},
		{":7402", "127.0.0.1:7402", Passed, "127.0.0.1:7402"},
		{"127.0.0.1:7500", "", Warning, "only behind NAT"},
		{"127.0.0.1:7402", "127.0.0.2:7402", Failed, "listen_address is 127.0.0.1:7402"},
		{":7402", "127.0.0.1:7500", Failed, "listen_address is :7402"},
		{":7402", "198.51.100.77:7402", Failed, "not an address of this host"},
		{":7402", "127.0.0.2:7402", Warning, "has the source 127.0.0.1"},
	} {
		graph := must.Get(topology.NewGraph(api.Topology{
			Relays: []api.TopologyNode{{ID: "nyc", Address: "127.0.0.1:7402"}}, Sites: []api.TopologyNode{{ID: "bos", Address: "127.0.0.1:7403"}},
			Links: []api.TopologyLink{{A: "nyc", B: "bos", CapacityMbps: 100, AAddress: test.linkAddress}},
		}))
		checkFindings(t, checkLinks(graph, &config.Node{ID: "nyc", ListenAddress: test.listenAddress}), Finding{"address on nyc:bos", test.expected, test.expectedDetail})
	}
}

func TestLoopbackAddressIsNamedOnlyIfThePeerIsRemote(t *testing.T) {
	if detail := describeLoopback(net.IPv4(192, 0, 2, 1), ":7402", "", "localhost:7402"); !strings.Contains(detail, "loopback address 127.0.0.1") {
		t.Errorf("the detail is %q, expected the resolved address", detail)
	}
	if detail := describeLoopback(net.IPv4(127, 0, 0, 1), "localhost:7402"); detail != "" {
		t.Errorf("the detail is %q for a peer on this host, expected none", detail)
	}
}

func TestRejectedCredentialsFailUnlessManagerAddCanReadmitThem(t *testing.T) {
	f := newFixture(t)
	f.servers["bos-1"].Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		must.Get(io.WriteString(writer, `{"detail": "the credentials are revoked"}`))
	})
	f.startServer(t, "bos-1", "bos-1")
	for id, expected := range map[string]Result{"nyc": Failed, "manager-1": Warning} {
		node := must.Get(config.LoadNode(config.GetNodeFile(f.directory, id)))
		node.Managers = []api.TopologyManager{{ID: "bos-1", Address: f.servers["bos-1"].Listener.Addr().String()}}
		checkFindings(t, checkManagers(t.Context(), node, must.Get(node.LoadCredentials())), Finding{"connection to bos-1", expected, "revoked"})
	}
}
