// Package deployment_test runs the commands of docs/operating/deployment.md on hosts that are
// Linux namespaces, with no emulator.
package deployment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	scrapeManager = `curl -fsS --noproxy '*' --cacert cluster/ca.crt -H "Authorization: Bearer $(<viewer.token)" https://%s/metrics`
	scrapeGateway = `curl -fsS --noproxy '*' http://192.0.2.31:7410/metrics`
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func TestDeploymentPage(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		runIsolated(t)
		return
	}
	n := newNetwork(t)
	n.runSection("Describe the network")
	deployment := must.Get(topology.Load(filepath.Join(n.directory, "topology.yaml")))
	for _, node := range slices.Concat(deployment.Relays, deployment.Sites) {
		n.startHost(node.ID, node.Address)
	}
	startManagerHosts(n, deployment.Managers)
	n.runSection("Start the nodes")
	n.runSection("Create a stream")
	n.runScript(`treecast stream create return --source affiliate --receivers studio --rate-mbps 2 --protection hitless --label a=b
		treecast token create prometheus > viewer.token`)
	video := startVideoFlow(t, "192.0.2.31:5000", "192.0.2.100:6000", "-b:v 2M")
	video.waitForDelivery()

	relay := listStreams(n)[0].Plan.Primary["affiliate"]
	n.runScript("ssh root@" + relay + " systemctl kill --signal=KILL treecast@relay")
	harness.WaitUntil(t, "the relay is down", func() bool { return strings.Contains(n.runScript("treecast status"), "3 up, 1 down") })
	video.waitForDelivery()
	n.runScript("ssh root@" + relay + " systemctl start treecast@relay")

	n.runSection("Restart every node in turn")
	checkRenewal(n)
	checkRotation(n)
	checkManagerRevocation(n)
	remainingManagers := deployment.Managers[:2]
	checkRestore(n, remainingManagers)
	checkAlertMetricsExist(n, remainingManagers)
	video.waitForDelivery()
	video.stopAndVerify()
	checkDoctorFindsSmallMTU(n)
}

func startManagerHosts(n *network, managers []api.TopologyManager) {
	for _, manager := range managers {
		n.startHost(manager.ID, manager.Address)
	}
}

func listStreams(n *network) []api.Stream {
	return decodeOutput[api.StreamList](n, "treecast stream list --json").Streams
}

func checkRenewal(n *network) {
	const readExpiry = scrapeGateway + " | grep ^treecast_certificate_expiry"
	oldExpiry := n.runScript(readExpiry)
	n.runSection("Renew certificates")
	harness.WaitUntil(n.t, "the gateway uses its new certificate", func() bool { return n.runScript(readExpiry) != oldExpiry })
}

// expectManagerAccess connects to a manager, a relay and a gateway with the manager's key in bundleDirectory.
func expectManagerAccess(n *network, bundleDirectory string, isExpected bool) {
	n.t.Helper()
	const request = `curl -s -o /dev/null -w '%%{http_code}' --noproxy '*' --cacert cluster/ca.crt --cert %[1]s/node.crt --key %[1]s/node.key \
		--connect-to ::%[2]s https://%[3]s || true`
	for id, address := range map[string]string{"manager-1": "192.0.2.11:7400", "nyc": "192.0.2.21:7402", "studio": "192.0.2.31:7402"} {
		harness.WaitUntil(n.t, fmt.Sprintf("access to %s with %s is %v", id, bundleDirectory, isExpected), func() bool {
			status := n.runScript(fmt.Sprintf(request, bundleDirectory, address, pki.FormatServerName(id)+nodeapi.CredentialsPath))
			return (status == "200") == isExpected
		})
	}
}

func checkRotation(n *network) {
	n.runScript("cp -r cluster previous")
	expectManagerAccess(n, "previous/nodes/manager-3", true)
	n.runSection("Replace the certificate authority")
	expectManagerAccess(n, "previous/nodes/manager-3", false)
}

func checkManagerRevocation(n *network) {
	expectManagerAccess(n, "cluster/nodes/manager-3", true)
	n.runSection("Revoke a manager")
	expectManagerAccess(n, "cluster/nodes/manager-3", false)
	expectManagerAccess(n, "cluster/nodes/manager-2", true)
}

func checkRestore(n *network, managers []api.TopologyManager) {
	expected := listStreams(n)
	n.runScript("treecast token create contractor > contractor.token")
	n.runSection("Back up the managers")
	n.runScript(`treecast events --follow --timeout 5m > events.log 2>&1 &
		treecast token revoke contractor
		for number in 1 2 3 4 5 6 7 8; do treecast token create undone-$number; done`)
	waitForEvent(n, "undone-8")
	startManagerHosts(n, managers)
	checkRestartWithoutManagers(n)
	n.runSection("Restore into new managers")
	expectManagerAccess(n, "cluster/nodes/manager-3", false)
	if output := n.runScript("! treecast status --token-file contractor.token"); !strings.Contains(output, "revoked") {
		n.t.Errorf("a token that was revoked after the backup fails with %q", output)
	}
	hasEqualSpec := func(a, b api.Stream) bool { return a.ID == b.ID && reflect.DeepEqual(a.StreamSpec, b.StreamSpec) }
	if actual := listStreams(n); len(actual) != 2 || !slices.EqualFunc(actual, expected, hasEqualSpec) {
		n.t.Errorf("restored streams are %+v, expected %+v", actual, expected)
	}
	// A new stream becomes active only if the running nodes follow the restored managers.
	n.runScript("treecast stream create sport --source studio --receivers affiliate --rate-mbps 4 --wait")
	waitForEvent(n, "sport")
}

// checkRestartWithoutManagers shows that the saved tables and new link handshakes work with the replaced keys.
func checkRestartWithoutManagers(n *network) {
	n.runScript("ssh root@nyc systemctl restart treecast@relay")
	harness.WaitUntil(n.t, "the relay is ready", func() bool {
		return n.runScript("curl -s --noproxy '*' http://192.0.2.21:7410/readyz || true") == "ok\n"
	})
}

func waitForEvent(n *network, subject string) {
	harness.WaitUntil(n.t, "events --follow prints "+subject, func() bool { return strings.Contains(n.runScript("cat events.log"), subject) })
}

func checkAlertMetricsExist(n *network, managers []api.TopologyManager) {
	var metrics strings.Builder
	for _, manager := range managers {
		metrics.WriteString(n.runScript(fmt.Sprintf(scrapeManager, manager.Address)))
	}
	rules := must.Get(os.ReadFile(filepath.Join(n.checkout, "packaging/prometheus/alerts.yml")))
	for _, name := range regexp.MustCompile(`treecast_\w+`).FindAllString(string(rules), -1) {
		// A healthy cluster has no treecast_alarm. TestPrometheusAlertNamesTheStream checks that one.
		if name != "treecast_alarm" && !strings.Contains(metrics.String(), "# TYPE "+name+" ") {
			n.t.Errorf("an alert rule uses %s, which no manager exports", name)
		}
	}
}

func checkDoctorFindsSmallMTU(n *network) {
	output := n.runScript(`ssh root@nyc "cat > /etc/treecast/topology.yaml && ip route add 192.0.2.22 dev eth0 mtu 1400" < topology.yaml
		! run_as_node nyc relay "doctor --topology /etc/treecast/topology.yaml"`)
	if !strings.Contains(output, "the route has MTU 1400, but link nyc:chi has mtu 1500") {
		n.t.Errorf("doctor did not report the MTU:\n%s", output)
	}
}
