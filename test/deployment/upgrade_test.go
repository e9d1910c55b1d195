package deployment_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// nextBinaryVariable names a result of testdata/bin/build-next-release. Without it the test runs that script.
const nextBinaryVariable = "TREECAST_NEXT_BINARY"

const pairTopology = `
managers: [{id: manager-1, address: "192.0.2.11:7400"}, {id: manager-2, address: "192.0.2.12:7400"}, {id: manager-3, address: "192.0.2.13:7400"}]
relays: [{id: nyc, address: "192.0.2.21:7402"}, {id: chi, address: "192.0.2.22:7402"}, {id: dfw, address: "192.0.2.23:7402"}]
sites:
  - {id: studio, gateways: [{id: studio-a, address: "192.0.2.31:7402"}, {id: studio-b, address: "192.0.2.32:7402"}]}
  - {id: east, gateways: [{id: east-a, address: "192.0.2.33:7402"}, {id: east-b, address: "192.0.2.34:7402"}]}
links:
  - &link {a: nyc, b: chi, capacity_mbps: 1000, delay_ms: 1}
  - {<<: *link, a: nyc, b: dfw}
  - {<<: *link, a: chi, b: dfw}
  - {<<: *link, a: studio-a, b: studio-b}
  - {<<: *link, a: studio-a, b: nyc}
  - {<<: *link, a: studio-b, b: chi}
  - {<<: *link, a: east-a, b: east-b}
  - {<<: *link, a: east-a, b: dfw}
  - {<<: *link, a: east-b, b: chi}
`

func TestEveryNodeIsUpgradedOnAir(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		skipWithoutIsolation(t)
		buildBinary(t, nextBinaryVariable, "build-next-release")
		runIsolated(t)
		return
	}
	n := startPairNetwork(t, pairTopology, "")
	n.runScript(`treecast stream create final --source studio-a --input rtp://:5000 --backup-source studio-b --backup-input rtp://:5000 \
		--source-mode merge --receivers east --rate-mbps 8 --wait \
		--output east=rtp://192.0.2.100:6000 --output east-a=rtp://192.0.2.100:6002 --output east-b=rtp://192.0.2.100:6002`)
	siteDecoder, dualDecoder := startRTPRecorder(t, "192.0.2.100:6000"), startRTPRecorder(t, "192.0.2.100:6002")
	encoder := startRTPEncoder(t, "192.0.2.31:5000", "192.0.2.32:5000")
	siteDecoder.waitForPacket(encoder.waitForNewPacket())

	oldBinary, nextBinary, oldBuild := os.Getenv(harness.BinaryVariable), os.Getenv(nextBinaryVariable), n.getStatus().Builds[0].Build
	nextBuild := api.Build{Version: oldBuild.Version + "-next", MaxClusterVersion: oldBuild.MaxClusterVersion + 1}
	allUpgraded := api.BuildCount{Build: nextBuild, ManagerCount: 3, RelayCount: 3, GatewayCount: 4}
	t.Setenv(harness.BinaryVariable, nextBinary) // upgrades the workstation
	n.replaceBinary(nextBinary, "")
	n.waitForVersions(oldBuild.MaxClusterVersion, allUpgraded)

	const oneOfEachRole = "managers=manager-2 relays=dfw paired_gateways=east-a"
	n.replaceBinary(oldBinary, oneOfEachRole)
	n.waitForVersions(oldBuild.MaxClusterVersion,
		api.BuildCount{Build: oldBuild, ManagerCount: 1, RelayCount: 1, GatewayCount: 1},
		api.BuildCount{Build: nextBuild, ManagerCount: 2, RelayCount: 2, GatewayCount: 3})
	n.runScript(`curl -fsS --noproxy '*' http://192.0.2.23:7410/metrics | grep -F 'dropped_datagrams_total{reason="malformed"} 0'`)
	if output := n.runScript("! " + n.readSection("Raise the cluster version")); !strings.Contains(output, "dfw, east-a, manager-2") {
		t.Errorf("the refusal %q does not name the nodes that were rolled back", output)
	}

	n.replaceBinary(nextBinary, oneOfEachRole)
	n.runSection("Raise the cluster version")
	n.waitForVersions(nextBuild.MaxClusterVersion, allUpgraded)

	encoder.waitForNewPacket()
	sent := encoder.stop()
	siteDecoder.verifyPackets("the site's output", sent, false)
	dualDecoder.verifyPackets("the ST 2022-7 decoder", sent, true)
}

// buildBinary sets variable, unless it is set, to the path of a binary that a script in testdata/bin builds.
func buildBinary(t *testing.T, variable, script string, arguments ...string) {
	if os.Getenv(variable) != "" {
		return
	}
	t.Setenv(variable, filepath.Join(t.TempDir(), "treecast"))
	if output, err := exec.CommandContext(t.Context(), "testdata/bin/"+script, append(arguments, os.Getenv(variable))...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// startPairNetwork starts pairTopology, or an extension of it with the sites in singleGateways.
func startPairNetwork(t *testing.T, topologyText, singleGateways string) *network {
	n := newNetwork(t)
	n.runSection("Describe the network")
	n.runScript("cat > topology.yaml <<'END'" + topologyText + "END\n" +
		`echo 'relays="nyc chi dfw" paired_gateways="studio-a studio-b east-a east-b" gateways="$paired_gateways ` + singleGateways + `"' >> hosts.sh`)
	deployment := must.Get(topology.Load(filepath.Join(n.directory, "topology.yaml")))
	for _, node := range topology.ListNodes(deployment) {
		n.startHost(node.ID, node.Address)
	}
	startManagerHosts(n, deployment.Managers)
	n.runSection("Start the nodes")
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(n.runScript(`for command in status 'stream list' 'link list'; do treecast $command || true; done; treecast events | tail -n 40 || true`))
		}
	})
	return n
}

// replaceBinary installs binary and runs the documented restarts. selection may override the lists of hosts.sh.
func (n *network) replaceBinary(binary, selection string) {
	n.t.Helper()
	n.runScript(fmt.Sprintf("%s\nfor id in $managers $relays $paired_gateways; do ssh root@$id install %q /usr/bin/treecast; done\n%s",
		selection, binary, n.readSection("Restart every node in turn")))
}

// decodeOutput returns the JSON document that script prints.
func decodeOutput[Document any](n *network, script string) (document Document) {
	n.t.Helper()
	if err := json.Unmarshal([]byte(n.runScript(script)), &document); err != nil {
		n.t.Fatal(err)
	}
	return document
}

func (n *network) getStatus() api.Status {
	return decodeOutput[api.Status](n, "treecast status --json")
}

func (n *network) waitForVersions(clusterVersion uint32, builds ...api.BuildCount) {
	n.t.Helper()
	harness.WaitUntil(n.t, fmt.Sprintf("status shows cluster version %d and the builds %+v", clusterVersion, builds), func() bool {
		status := n.getStatus()
		return status.ClusterVersion == clusterVersion && slices.Equal(status.Builds, builds)
	})
}
