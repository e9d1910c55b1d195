package tablesync

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// tickInterval is also the delay of each link.
const tickInterval = 10 * time.Millisecond

var siteIDs = []string{"studio", "east", "west"}

// network joins real replicas and ports, in virtual time, to the feeds of a real state.
type network struct {
	t      testing.TB
	random *rand.Rand
	nonces *rand.ChaCha8
	now    monotime.Time
	state  *state.State
	// history has every committed state.
	history     []*state.State
	nodes       []*testNode
	lossPercent int
	inFlight    []sentFrame
	chunkCount  int
	frameCount  int
}

type sentFrame struct {
	from, to string
	body     []byte
}

type testNode struct {
	*Replica
	network     *network
	id          string
	credentials *sealedtabletest.Credentials
	port        *Port
	feed        *tablefeed.Feed
	openPeers   map[string]bool
	isPaused    bool
	isHeld      bool
	steppedAt   monotime.Time
	table       plainTable
	errors      []error
}

// plainTable is the result of a sequence of updates.
type plainTable struct {
	links   []nodeapi.Link
	streams map[uint32]nodeapi.Stream
}

func (t *plainTable) applyUpdate(update *nodeapi.Update) {
	if update.Snapshot {
		*t = plainTable{update.Links, map[uint32]nodeapi.Stream{}}
	}
	for _, number := range update.RemovedStreams {
		delete(t.streams, number)
	}
	for _, stream := range update.Streams {
		t.streams[stream.Number] = stream
	}
}

// newNetwork returns four meshed relays and three dual-homed sites, all current.
func newNetwork(t testing.TB, seed uint64) *network {
	description := api.Topology{
		Relays: []api.TopologyNode{{ID: "r1"}, {ID: "r2"}, {ID: "r3"}, {ID: "r4"}},
		Sites:  []api.TopologyNode{{ID: "studio"}, {ID: "east"}, {ID: "west"}},
	}
	for _, ends := range [][2]string{
		{"r1", "r2"}, {"r1", "r3"}, {"r1", "r4"}, {"r2", "r3"}, {"r2", "r4"}, {"r3", "r4"},
		{"studio", "r1"}, {"studio", "r2"}, {"east", "r3"}, {"east", "r4"}, {"west", "r2"}, {"west", "r4"},
	} {
		description.Links = append(description.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: 10_000, DelayMs: 10})
	}
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), nonces: rand.NewChaCha8([32]byte{}), now: monotime.Time(time.Hour), state: state.New()}
	n.commit(admission.Bootstrap{Topology: description})
	for index := range topology.NodeIndex(n.state.Graph().NodeCount()) {
		id := n.state.Graph().NodeID(index)
		node := &testNode{network: n, id: id, credentials: &sealedtabletest.Credentials{ID: id}, openPeers: map[string]bool{}}
		n.nodes = append(n.nodes, node)
		n.commit(admission.RegisterNodeKey{NodeID: id, PublicKey: must.Get(sealedtable.ComputePublicKey(node.credentials))})
		node.restart(nil)
	}
	n.updateWatches("")
	for _, node := range n.nodes {
		node.setLinks(true)
	}
	n.run(100 * time.Millisecond)
	return n
}

func (n *network) getNode(id string) *testNode {
	index, _ := n.history[0].Graph().FindNode(id)
	return n.nodes[index]
}

func (n *network) commit(request admission.Request) {
	n.t.Helper()
	if _, err := admission.Execute(admission.Input{State: n.state}, request); err != nil {
		n.t.Fatalf("%+v: %v", request, err)
	}
	n.history = append(n.history, n.state.Clone())
}

func (n *network) createStream(id, source string, receivers ...string) {
	n.commit(admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: source, Receivers: receivers, RateMbps: 1}})
}

// changeStream commits what the reconciler would.
func (n *network) changeStream(change state.StreamChange) {
	position := n.state.Position()
	position.Index, change.Expected = position.Index+1, n.state.FindStream(change.ID).Version
	if err := n.state.Apply(position, &state.Command{TopologyVersion: n.state.TopologyVersion(), Streams: []state.StreamChange{change}}); err != nil {
		n.t.Fatal(err)
	}
	n.history = append(n.history, n.state.Clone())
}

func (n *network) updateWatches(exceptID string) {
	for _, node := range n.nodes {
		if node.id != exceptID {
			node.updateWatch()
		}
	}
}

func (n *network) run(duration time.Duration) { n.runUntil(duration, func() bool { return false }) }

// runUntil returns the time after which condition held, or timeout.
func (n *network) runUntil(timeout time.Duration, condition func() bool) (elapsed time.Duration) {
	for ; elapsed < timeout && !condition(); elapsed += tickInterval {
		arrived := n.inFlight
		n.now, n.inFlight = n.now.Add(tickInterval), nil
		for _, frame := range arrived {
			if receiver := n.getNode(frame.to); receiver.openPeers[frame.from] {
				receiver.port.ReceiveTable(n.now, frame.from, frame.body)
			}
		}
		for _, node := range n.nodes {
			if !node.isPaused {
				node.step()
			}
		}
	}
	return elapsed
}

func (n *network) requireCurrentTables(timeout time.Duration) {
	n.t.Helper()
	for _, node := range n.nodes {
		if timeout -= n.runUntil(timeout, node.hasCurrentTable); !node.hasCurrentTable() || len(node.errors) > 0 {
			n.t.Fatalf("%s has errors %v and table %+v, expected %+v", node.id, node.errors, node.table, n.state.BuildTable(node.id))
		}
	}
}

// restart starts a new process, whose links are down, on a disk with saved.
func (n *testNode) restart(saved []nodeapi.SealedTable) {
	for peer := range maps.Clone(n.openPeers) {
		n.setLink(peer, false)
	}
	n.Replica = NewReplica(Config{NodeID: n.id, IsGateway: !n.network.state.ViewTable(n.id).IsRelay(), Credentials: n.credentials})
	n.port, n.feed, n.table, n.isHeld = NewPort(n), nil, plainTable{}, true
	if err := n.RestoreTables(saved); err != nil {
		n.network.t.Fatal(err)
	}
}

func (n *testNode) setLinks(isUp bool) {
	for _, link := range n.network.state.BuildTable(n.id).Links {
		n.setLink(link.Peer, isUp)
	}
}

func (n *testNode) setLink(peerID string, isUp bool) {
	peer := n.network.getNode(peerID)
	if n.openPeers[peerID] != isUp {
		n.openPeers[peerID], peer.openPeers[n.id] = isUp, isUp
		n.port.HandleTableChannel(n.network.now, peerID, isUp)
		peer.port.HandleTableChannel(n.network.now, n.id, isUp)
	}
}

// openWatch resumes from a random checkpoint, if the replica asks to resume.
func (n *testNode) openWatch(managerID string) {
	request := must.Get(n.StartWatch())
	n.feed = tablefeed.New(sealedtabletest.Credentials{ID: managerID}, n.network.nonces, n.id, request.PublicKey)
	for _, checkpoint := range n.network.history {
		if request.Resume && checkpoint.Position().Compare(request.Position) <= 0 && n.network.random.IntN(4) == 0 {
			n.feed.Resume(request.Position, checkpoint.CloneTables())
		}
	}
}

func (n *testNode) buildWatchUpdate() *nodeapi.WatchUpdate {
	if n.feed == nil {
		n.openWatch("manager-1")
	}
	var update nodeapi.WatchUpdate
	if err := cbor.Unmarshal(must.Get(cbor.Marshal(must.Get(n.feed.BuildUpdate(n.network.state)))), &update); err != nil {
		n.network.t.Fatal(err)
	}
	return &update
}

func (n *testNode) updateWatch() {
	if err := n.ApplyWatchUpdate(n.network.now, n.buildWatchUpdate()); err != nil {
		n.network.t.Fatalf("%s: %v", n.id, err)
	}
}

func (n *testNode) step() {
	now := n.network.now
	n.port.CheckHold(now.Sub(cmp.Or(n.steppedAt, now)))
	n.steppedAt = now
	n.HandleEvents(now, n.port.TakeEvents())
	output := n.Step(now)
	if n.errors = append(n.errors, output.Errors...); output.Update != nil {
		n.table.applyUpdate(output.Update)
	}
	n.port.Accept(&output)
	n.port.SendFrames(now)
	n.isHeld = n.port.CheckHold(0)
}

func (n *testNode) SendTable(_ monotime.Time, peerID string, body []byte) bool {
	if limit := wire.MaxTableSize(topology.MinMTU); len(body) > limit {
		n.network.t.Fatalf("frame has %d bytes, must have at most %d", len(body), limit)
	}
	n.network.frameCount++
	if sent := new(message); cbor.Unmarshal(body, sent) == nil && sent.Chunk != nil {
		n.network.chunkCount++
	}
	if n.network.random.IntN(100) >= n.network.lossPercent {
		n.network.inFlight = append(n.network.inFlight, sentFrame{n.id, peerID, body})
	}
	return true
}

func (n *testNode) isReleased() bool { return !n.isHeld }

func (n *testNode) hasCurrentTable() bool {
	var expected plainTable
	expected.applyUpdate(new(n.network.state.BuildTable(n.id)))
	return reflect.DeepEqual(n.table, expected)
}
