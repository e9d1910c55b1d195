package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// oracleFixture has one stream on two paths, and the relays c and d outside its plan.
type oracleFixture struct {
	*Network
	oracle   *restorationOracle
	receiver *receiver
	sample   *pathSample
}

func (f *oracleFixture) findArc(fromID, toID string) topology.ArcIndex {
	arc, _ := f.graph.FindArc(f.getNode(fromID).index, f.getNode(toID).index)
	return arc
}

func (f *oracleFixture) addBranch(fromID, toID string, class scheduler.Class, rateBps int64) {
	branch := forwarding.BranchStatus{Stream: f.receiver.stream.number, Class: class, RateBps: rateBps}
	f.sample.branches[streamArc{branch.Stream, f.findArc(fromID, toID)}] = branch
	f.sample.loads[f.findArc(fromID, toID)].AddBranch(branch)
}

// hitReceiver makes the oracle see a failure on the receiver's primary path.
func (f *oracleFixture) hitReceiver() { f.sample.isUsable[f.findArc("a1", "a2")] = false }

func TestEachCheckOfTheRestorationOracleCanFail(t *testing.T) {
	t.Parallel()
	stopDelivery := func(f *oracleFixture) { f.SetBlackhole("a2", true); f.SetBlackhole("b2", true) }
	for expectedKind, editSample := range map[string]func(*oracleFixture){
		"":                                 func(f *oracleFixture) { f.hitReceiver(); f.addBranch("a1", "c", scheduler.Uncovered, 1e6) },
		"guaranteed restoration":           func(f *oracleFixture) { f.addBranch("a1", "c", scheduler.Backup, 1e6) },
		"restoration into a gateway":       func(f *oracleFixture) { f.addBranch("c", "other", scheduler.Uncovered, 1e6) },
		"restoration beyond idle capacity": func(f *oracleFixture) { f.addBranch("a1", "c", scheduler.Uncovered, 10e6) },
		"restoration without a feed":       func(f *oracleFixture) { f.addBranch("c", "d", scheduler.Uncovered, 1e6) },
		"needless restoration":             func(f *oracleFixture) { f.addBranch("a1", "c", scheduler.Uncovered, 1e6) },
		"restoration loop": func(f *oracleFixture) {
			f.addBranch("c", "d", scheduler.Uncovered, 1e6)
			f.addBranch("d", "c", scheduler.Uncovered, 1e6)
		},
		"disturbed":             stopDelivery,
		"not restored":          func(f *oracleFixture) { f.hitReceiver(); stopDelivery(f) },
		"below its rate":        func(f *oracleFixture) { f.hitReceiver(); f.receiver.sentAt -= (f.now - startTime) / 2 },
		"lost in a restoration": func(f *oracleFixture) { f.hitReceiver(); f.receiver.lostAfter = f.now },
		"not suspended":         func(f *oracleFixture) { f.oracle.receivers[f.receiver].suspendedAt = startTime },
	} {
		t.Run(expectedKind, func(t *testing.T) {
			f := startOracleFixture(t)
			for range 4 * time.Second / oraclePeriod {
				f.Run(oraclePeriod)
				f.sample = takePathSample(f.Network, func(topology.ArcIndex) bool { return false })
				editSample(f)
				f.oracle.checkSample(f.sample)
			}
			hasKind := func(violation string) bool { return strings.Contains(violation, ": "+expectedKind+": ") }
			if violations := f.Violations(); (expectedKind == "") != (len(violations) == 0) || (expectedKind != "" && !slices.ContainsFunc(violations, hasKind)) {
				t.Errorf("violations are %q, expected the kind %q", violations, expectedKind)
			}
		})
	}
}

func TestTheRestorationOracleExcusesOnlyAPathWithoutRoom(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		class             scheduler.Class
		priority          int
		isRestoreExpected bool
	}{{scheduler.Primary, 0, false}, {scheduler.Backup, 0, false}, {scheduler.Uncovered, 5, false}, {scheduler.Uncovered, 4, true}, {scheduler.Standby, 9, true}} {
		f := startOracleFixture(t)
		sample := takePathSample(f.Network, func(arc topology.ArcIndex) bool {
			return slices.Contains([]topology.ArcIndex{f.findArc("a1", "a2"), f.findArc("b1", "b2")}, arc)
		})
		sample.loads[f.findArc("c", "d")].AddBranch(forwarding.BranchStatus{Stream: 99, Class: test.class, Priority: test.priority, RateBps: 9e6})
		if isRestorable := sample.markRestorable(f.receiver.stream)[f.receiver.site.index]; isRestorable != test.isRestoreExpected {
			t.Errorf("beside %+v, the receiver is restorable: %v", test, isRestorable)
		}
	}
}

func startOracleFixture(t *testing.T) *oracleFixture {
	description := buildTwoPaths(5)
	description.Relays = append(description.Relays, api.TopologyNode{ID: "c"}, api.TopologyNode{ID: "d"})
	description.Sites = append(description.Sites, api.TopologyNode{ID: "other"})
	for _, id := range []string{"a1:c", "c:d", "d:b2", "c:other", "d:other"} {
		a, b, _ := strings.Cut(id, ":")
		description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: 10, DelayMs: 20})
	}
	network := startNetwork(t, description, 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 1, Priority: 5}})
	waitUntilActive(t, network)
	network.Run(200 * time.Millisecond)
	network.KillManager()
	return &oracleFixture{Network: network, oracle: newRestorationOracle(network), receiver: network.getStream("s").receivers["out"]}
}
