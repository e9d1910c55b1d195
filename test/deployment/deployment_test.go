// Package deployment_test runs the commands of docs/deployment.md on hosts that are
// Linux namespaces, with no emulator.
package deployment_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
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
	video := startVideoFlow(t, "192.0.2.31:5000", "192.0.2.100:6000")
	video.waitForDelivery()

	relay := listStreams(n)[0].Plan.Primary["affiliate"]
	n.runScript("ssh root@" + relay + " systemctl kill --signal=KILL treecast@relay")
	harness.WaitUntil(t, "the relay is down", func() bool { return strings.Contains(n.runScript("treecast status"), "3 up, 1 down") })
	video.waitForDelivery()
	n.runScript("ssh root@" + relay + " systemctl start treecast@relay")

	n.runSection("Restart every node in turn")
	checkRenewal(n)
	checkRestore(n, deployment.Managers)
	checkAlertMetricsExist(n, deployment.Managers)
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
	var list api.StreamList
	if err := json.Unmarshal([]byte(n.runScript("treecast stream list --json")), &list); err != nil {
		n.t.Fatal(err)
	}
	return list.Streams
}

func checkRenewal(n *network) {
	const readExpiry = scrapeGateway + " | grep ^treecast_certificate_expiry"
	oldExpiry := n.runScript(readExpiry)
	n.runSection("Renew certificates")
	harness.WaitUntil(n.t, "the gateway uses its new certificate", func() bool { return n.runScript(readExpiry) != oldExpiry })
}

func checkRestore(n *network, managers []api.TopologyManager) {
	expected := listStreams(n)
	n.runSection("Back up the managers")
	startManagerHosts(n, managers)
	n.runSection("Restore into new managers")
	hasEqualSpec := func(a, b api.Stream) bool { return a.ID == b.ID && reflect.DeepEqual(a.StreamSpec, b.StreamSpec) }
	if actual := listStreams(n); len(actual) != 2 || !slices.EqualFunc(actual, expected, hasEqualSpec) {
		n.t.Errorf("restored streams are %+v, expected %+v", actual, expected)
	}
	// A new stream becomes active only if the running nodes follow the restored managers.
	n.runScript("treecast stream create sport --source studio --receivers affiliate --rate-mbps 4 --wait")
}

func checkAlertMetricsExist(n *network, managers []api.TopologyManager) {
	var metrics strings.Builder
	for _, manager := range managers {
		metrics.WriteString(n.runScript(fmt.Sprintf(scrapeManager, manager.Address)))
	}
	rules := must.Get(os.ReadFile(filepath.Join(n.checkout, "packaging/prometheus/alerts.yml")))
	for _, name := range regexp.MustCompile(`treecast_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics.String(), "# TYPE "+name+" ") {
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
