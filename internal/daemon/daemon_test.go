package daemon

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const testTimeout = 30 * time.Second

// findFreeAddress uses a loopback address from which no connection starts, so the port stays free.
func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.77.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// startDaemon runs a node whose only manager is down.
func startDaemon(t *testing.T, credentials *pki.Credentials) (*config.Node, *node.Node) {
	t.Helper()
	settings := &config.Node{
		ID: credentials.ID, Role: credentials.Role, ListenAddress: findFreeAddress(t), MetricsAddress: findFreeAddress(t),
		Managers: []api.TopologyManager{{Address: findFreeAddress(t)}}, DataDirectory: t.TempDir(),
	}
	started := make(chan *node.Node, 1)
	var group sync.WaitGroup
	group.Go(func() {
		defer close(started)
		if err := Run(t.Context(), Options{
			Config: settings, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
			Period: node.MaxPeriod, OnStart: func(running *node.Node) { started <- running },
		}); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(group.Wait)
	running := <-started
	if running == nil {
		t.FailNow()
	}
	return settings, running
}

// waitForResponse repeats a GET until it has expectedStatus, and returns its body.
func waitForResponse(t *testing.T, tlsConfig *tls.Config, url string, expectedStatus int) string {
	t.Helper()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, http.NoBody)
		if response, err := client.Do(request); err == nil {
			body, _ := io.ReadAll(response.Body)
			if _ = response.Body.Close(); response.StatusCode == expectedStatus {
				return string(body)
			}
		}
	}
	t.Fatalf("%s never had status %d", url, expectedStatus)
	return ""
}

func installLink(t *testing.T, running *node.Node, peer *config.Node) {
	t.Helper()
	links := []nodeapi.Link{{Peer: peer.ID, Address: peer.ListenAddress, CapacityBps: 1e9, MTU: 1500}}
	if err := running.Apply(t.Context(), &nodeapi.Update{Position: nodeapi.Position{Index: 5}, Snapshot: true, Links: links}); err != nil {
		t.Fatal(err)
	}
}

func TestHealthReadinessAndMetricsWithoutAManager(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	relaySettings, relay := startDaemon(t, authority.IssueCredentials("nyc", pki.RoleRelay))
	siteSettings, site := startDaemon(t, authority.IssueCredentials("nyc-1", pki.RoleGateway))
	baseURL := "http://" + relaySettings.MetricsAddress
	expectUnready := func(reason string) {
		if body := waitForResponse(t, nil, baseURL+api.ReadinessPath, http.StatusServiceUnavailable); !strings.Contains(body, reason) {
			t.Errorf("readiness = %q, expected %q", body, reason)
		}
	}
	waitForResponse(t, nil, baseURL+api.HealthPath, http.StatusOK)
	expectUnready("no table")
	installLink(t, relay, siteSettings)
	expectUnready("no link is up: starting")
	installLink(t, site, relaySettings)
	waitForResponse(t, nil, baseURL+api.ReadinessPath, http.StatusOK)

	metrics := waitForResponse(t, nil, baseURL+api.MetricsPath, http.StatusOK)
	for _, expected := range []string{
		"treecast_node_manager_connected 0", "treecast_node_installed_index 5", `treecast_node_link_up{peer="nyc-1"}`,
		`treecast_node_dropped_datagrams_total{reason="malformed"} 0`, "treecast_certificate_expiry_timestamp_seconds",
	} {
		if !strings.Contains(metrics, "\n"+expected) {
			t.Errorf("metrics lack %s", expected)
		}
	}
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("metrics break Prometheus conventions: %v, %v", problems, err)
	}
}

func TestOnlyManagersReachTheWitness(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	settings, _ := startDaemon(t, authority.IssueCredentials("nyc", pki.RoleRelay))
	url, serverName := "https://"+settings.ListenAddress+witness.Path, pki.FormatServerName("nyc")
	waitForResponse(t, pki.NewAnonymousTLSConfig(authority.Roots, serverName), url, http.StatusForbidden)
	for role, expectedStatus := range map[pki.Role]int{
		pki.RoleRelay:   http.StatusForbidden,
		pki.RoleGateway: http.StatusForbidden,
		pki.RoleManager: http.StatusBadRequest, // the witness itself rejects the empty request
	} {
		waitForResponse(t, authority.IssueCredentials("client", role).NewClientTLSConfig(serverName), url, expectedStatus)
	}
}
