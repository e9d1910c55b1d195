package test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// startManagerProxy forwards TCP connections to destination until ctx ends, and returns its own address.
func startManagerProxy(ctx context.Context, t *testing.T, destination string) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			context.AfterFunc(ctx, func() { accepted.Close() })
			if dialed, err := new(net.Dialer).DialContext(ctx, "tcp", destination); err == nil {
				context.AfterFunc(ctx, func() { dialed.Close() })
				go func() { _, _ = io.Copy(accepted, dialed) }()
				go func() { _, _ = io.Copy(dialed, accepted) }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestRelayThatCannotReachTheManagersKeepsForwarding(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	relay := flow.Stream.Plan.Backup["east"]

	proxyContext, closeProxies := context.WithCancel(t.Context())
	defer closeProxies()
	data, err := os.ReadFile(config.GetNodeFile(cluster.Directory, relay))
	settings := string(data)
	for _, url := range cluster.Config.API {
		address := strings.TrimPrefix(url, "https://")
		settings = strings.ReplaceAll(settings, address, startManagerProxy(proxyContext, t, address))
	}
	if err := errors.Join(err, os.WriteFile(config.GetNodeFile(cluster.Directory, relay), []byte(settings), 0o600)); err != nil {
		t.Fatal(err)
	}
	cluster.ApplyFault("restart", relay, "--disk", "empty")
	harness.WaitUntil(t, "the relay is back", func() bool { return countLinkChanges(cluster, "east", relay, "up") > 1 })
	waitForPrimaryPaths(t, cluster, flow)

	closeProxies()
	flow.WaitForDelivery(admission.ReportTimeout)
	requireDelivery(t, flow, "no manager is reachable")
	nodes, err := cluster.Client.ListNodes(t.Context())
	if !slices.ContainsFunc(nodes, func(node api.Node) bool {
		return node.ID == relay && node.State != api.HealthDown && time.Since(node.LastReportAt) > admission.ReportTimeout
	}) {
		t.Errorf("expected %s to be silent but not down: %+v, error %v", relay, nodes, err)
	}

	cluster.ApplyFault("kill", flow.Stream.Plan.Primary["east"])
	requireDelivery(t, flow, "failover to that relay")
	flow.StopAndVerify()
}
