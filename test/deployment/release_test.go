package deployment_test

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// releasedBinaryPrefix and a commit form the variable that names a build of that commit. Without it the test builds one.
const releasedBinaryPrefix = "TREECAST_BINARY_"

// releaseTopology is pairTopology with a site that has one gateway.
var releaseTopology = strings.Replace(pairTopology, "links:", `  - {id: west, address: "192.0.2.35:7402"}`+"\nlinks:", 1) +
	"  - {<<: *link, a: west, b: nyc}\n  - {<<: *link, a: west, b: dfw}\n"

const createReleasedStreams = `
create_stream() { treecast stream create "$1" --input "rtp://:$2" --rate-mbps 8 --wait "${@:3}"; }
create_stream merged 5000 --source studio-a --backup-source studio-b --backup-input rtp://:5000 --source-mode merge --end +2h --receivers east,west \
	--output east=rtp://192.0.2.100:6000 --output east-a=rtp://192.0.2.100:6002 --output east-b=rtp://192.0.2.100:6002 --output west=rtp://192.0.2.100:6004
create_stream switched 5010 --source studio-a --backup-source studio-b --backup-input rtp://:5010 --receivers east,west \
	--output east=rtp://192.0.2.100:6010 --output west=rtp://192.0.2.100:6012
create_stream evening 5020 --source studio-a --receivers east --start +3h --duration 1h --output east=rtp://192.0.2.100:6020
create_stream interrupted 5030 --source studio-a --receivers east
treecast stream suspend switched --receivers west
treecast link drain nyc:chi --start +5h --end +6h --allow-exposed
# An input that pauses leaves an incident in the history.
for delay in 0.1 2.5 0.1 0.1 0.1 0.1 0.1; do echo message > /dev/udp/192.0.2.31/5030; sleep $delay; done
treecast stream delete interrupted --wait`

// nodeSet is a part of the nodes of releaseTopology. Spaces separate the ids in a list.
type nodeSet struct {
	managers, relays, pairedGateways string
	hasSingleGateway                 bool
}

// upgradePlan is an upgrade from a released build, in two steps with faults between them.
type upgradePlan struct {
	commit                string
	firstNodes, lastNodes nodeSet
	killedRelays          []string
	// isLoaded adds the streams of a load.
	isLoaded bool
}

// Each link but nyc:dfw joins a node of each set, so the two orders give it both pairs of builds.
var (
	nodesWithChi = nodeSet{"manager-1 manager-2", "chi", "studio-a east-a", true}
	nodesWithNyc = nodeSet{"manager-3", "nyc dfw", "studio-b east-b", false}
	allRelays    = []string{"nyc", "chi", "dfw"}
)

func TestClusterVersion3IsUpgradedAndRolledBackUnderLoad(t *testing.T) {
	runUpgradeAndRollback(t, upgradePlan{"dbaeebd", nodesWithChi, nodesWithNyc, allRelays, true})
}

func TestClusterVersion3IsUpgradedInTheOppositeOrder(t *testing.T) {
	runUpgradeAndRollback(t, upgradePlan{"dbaeebd", nodesWithNyc, nodesWithChi, allRelays, true})
}

func runUpgradeAndRollback(t *testing.T, plan upgradePlan) {
	releasedBinaryVariable := releasedBinaryPrefix + plan.commit
	if os.Getenv(isolationVariable) == "" {
		skipWithoutIsolation(t)
		buildBinary(t, releasedBinaryVariable, "build-commit", plan.commit)
		runIsolated(t)
		return
	}
	releasedBinary, newBinary := os.Getenv(releasedBinaryVariable), os.Getenv(harness.BinaryVariable)
	t.Setenv(harness.BinaryVariable, releasedBinary)
	n := startPairNetwork(t, releaseTopology, "west")
	n.runScript(createReleasedStreams)
	background := &load{network: n}
	if plan.isLoaded {
		background.start()
	}
	siteDecoder, dualDecoder, westDecoder := startRTPRecorder(t, "192.0.2.100:6000"), startRTPRecorder(t, "192.0.2.100:6002"), startRTPRecorder(t, "192.0.2.100:6004")
	switchedDecoder, suspendedDecoder := startRTPRecorder(t, "192.0.2.100:6010"), startRTPRecorder(t, "192.0.2.100:6012")
	bookingDecoder := startRTPRecorder(t, "192.0.2.100:6040")
	encoder := startRTPEncoder(t, "192.0.2.31:5000", "192.0.2.32:5000", "192.0.2.31:5010", "192.0.2.32:5010", "192.0.2.31:5040")
	siteDecoder.waitForPacket(encoder.waitForNewPacket())
	harness.WaitUntil(t, "the history has an incident", func() bool { return len(n.readStoredData().Incidents) > 0 })
	stored := n.readStoredData()
	runStep := func(name string, step func()) {
		start := time.Now()
		step()
		n.expectStoredData(stored)
		background.expectNoFailure()
		t.Logf("%s: %.1f s, until packet %d", name, time.Since(start).Seconds(), len(encoder.getPackets()))
	}

	runStep("upgrade some nodes of each role", func() { n.upgradeNodes(newBinary, plan.firstNodes) })
	runStep("kill relays of each build", func() {
		for _, id := range plan.killedRelays {
			n.killAndRestartRelay(id)
		}
	})
	runStep("change streams with a leader of each build", func() {
		n.electLeader(strings.Fields(plan.lastNodes.managers)...)
		n.runBookings()
		n.electLeader(strings.Fields(plan.firstNodes.managers)...)
		n.runBookings()
	})
	runStep("upgrade the other nodes", func() {
		t.Setenv(harness.BinaryVariable, newBinary)
		if output := n.runScript("! " + n.readSection("Raise the cluster version")); !strings.Contains(output, "studio-") {
			t.Errorf("the refusal %q does not name the source gateway with the released build", output)
		}
		n.upgradeNodes(newBinary, plan.lastNodes)
	})
	for _, step := range []struct{ name, binary string }{{"roll back", releasedBinary}, {"upgrade again", newBinary}} {
		runStep(step.name, func() {
			t.Setenv(harness.BinaryVariable, step.binary)
			n.replaceBinary(step.binary, "")
			n.replaceSingleGateway(step.binary)
		})
	}
	runStep("raise the cluster version", func() {
		n.runSection("Raise the cluster version")
		n.runScript("treecast status --wait")
		if version := n.getStatus().ClusterVersion; version != nodeapi.MaxClusterVersion {
			t.Errorf("the cluster version is %d, expected %d", version, nodeapi.MaxClusterVersion)
		}
		n.killAndRestartRelay("chi")
	})

	if plan.isLoaded {
		background.stopAndVerify()
	}
	suspendedCount := len(encoder.getPackets())
	n.runScript("treecast stream resume switched --receivers west")
	suspendedDecoder.waitForNewPacket()
	sent := encoder.stop()
	if index := slices.Index(sent, suspendedDecoder.getPackets()[0]); index < suspendedCount {
		t.Errorf("the suspended receiver got packet %d, expected none before %d", index, suspendedCount)
	}
	siteDecoder.verifyPackets("the pair's output", sent, false)
	dualDecoder.verifyPackets("the ST 2022-7 decoder", sent, true)
	westDecoder.verifyPackets("the single gateway's output", sent, false)
	// Each of the three passes drains both source gateways.
	switchedDecoder.waitForPacket(sent[len(sent)-1])
	switchedDecoder.expectDiscontinuities("the switched stream", sent, 0, 6)
	// The only discontinuity is between the two calls of runBookings.
	bookingDecoder.expectDiscontinuities("the bookings' output", sent, 1, 1)
}

// storedData is what an upgrade and a rollback must preserve.
type storedData struct {
	Specs     []api.StreamSpec
	Window    [2]time.Time
	Incidents []string
	Events    string
}

func (n *network) readStoredData() (data storedData) {
	for _, stream := range listStreams(n) {
		stream.MaxSkewMs = nil // The released build lacks it.
		data.Specs = append(data.Specs, stream.StreamSpec)
	}
	window := decodeOutput[api.Drain](n, `curl -fsS --noproxy '*' --cacert cluster/ca.crt -H "Authorization: Bearer $(<cluster/admin.token)" \
		https://192.0.2.11:7400/v1/links/nyc:chi/drain`)
	data.Window = [2]time.Time{window.StartAt, window.EndAt}
	for _, incident := range decodeOutput[api.StreamHistory](n, "treecast stream report interrupted --json").Incidents {
		data.Incidents = append(data.Incidents, fmt.Sprint(incident.Cause, incident.StartAt, incident.Site))
	}
	data.Events = n.runScript("treecast events --stream interrupted --json")
	return data
}

// expectStoredData also requires that no manager has found a difference between the replicas' states.
func (n *network) expectStoredData(expected storedData) {
	n.t.Helper()
	if actual := n.readStoredData(); !reflect.DeepEqual(actual, expected) {
		n.t.Errorf("the stored data is\n%+v, expected\n%+v", actual, expected)
	}
	n.runScript(`for id in $managers; do ssh root@$id '! grep -E "differs? (at|from)" /run/treecast.log'; done`)
}

func (n *network) upgradeNodes(binary string, nodes nodeSet) {
	n.replaceBinary(binary, fmt.Sprintf("managers=%q relays=%q paired_gateways=%q", nodes.managers, nodes.relays, nodes.pairedGateways))
	if nodes.hasSingleGateway {
		n.replaceSingleGateway(binary)
	}
}

func (n *network) replaceSingleGateway(binary string) {
	n.runScript(fmt.Sprintf("ssh root@west 'install %s /usr/bin/treecast && systemctl restart treecast@gateway'; treecast status --wait", binary))
}

func (n *network) killAndRestartRelay(id string) {
	n.runScript("ssh root@" + id + " systemctl kill --signal=KILL treecast@relay")
	harness.WaitUntil(n.t, id+" is down", func() bool { return n.getStatus().Relays.Down == 1 })
	n.runScript("ssh root@" + id + " systemctl start treecast@relay; treecast status --wait")
}

// electLeader restarts the leader until it is one of ids.
func (n *network) electLeader(ids ...string) {
	for leader := n.getStatus().Leader; !slices.Contains(ids, leader); leader = n.getStatus().Leader {
		n.runScript("ssh root@" + leader + " systemctl restart treecast@manager; treecast status --wait")
	}
}

// runBookings derates a link, and runs two consecutive bookings with the same input and output to their end.
func (n *network) runBookings() {
	formatTime := func(offset time.Duration) string { return time.Now().Add(offset).UTC().Format(time.RFC3339) }
	n.runScript(fmt.Sprintf(`book() {
			treecast stream create $1 --start $2 --end $3 --source studio-a --input rtp://:5040 --receivers east --output east=rtp://192.0.2.100:6040 --rate-mbps 8
		}
		book first %[1]s %[2]s
		book second %[2]s %[3]s
		treecast link derate chi:dfw --capacity-mbps 500`, formatTime(3*time.Second), formatTime(6*time.Second), formatTime(8*time.Second)))
	harness.WaitUntil(n.t, "the bookings have ended", func() bool {
		return !slices.ContainsFunc(listStreams(n), func(stream api.Stream) bool { return stream.ID == "first" || stream.ID == "second" })
	})
}
