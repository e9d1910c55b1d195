package state_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestTableHoldsOnlyTheNodesSlice(t *testing.T) {
	f := newFixture(t)
	creation := f.newCreation("s", 8, "east", "west")
	creation.Definition.Spec.Input = "udp://:5000"
	creation.Definition.Spec.Outputs = map[string]api.URLList{"east": {"udp://127.0.0.1:6000"}}
	f.changeStream(creation)

	receiverRoute := nodeapi.Route{PrimaryParent: "a", BackupParent: "b", DetourHops: 2}
	for nodeID, expected := range map[string]nodeapi.Stream{
		"source": {Routes: []nodeapi.Route{{PrimaryChildren: []string{"a"}, BackupChildren: []string{"b"}}}, Input: &nodeapi.Input{URL: "udp://:5000"}},
		"a":      {Routes: []nodeapi.Route{{PrimaryParent: "source", PrimaryChildren: []string{"east", "west"}}}},
		"b":      {Routes: []nodeapi.Route{{BackupParent: "source", BackupChildren: []string{"east", "west"}}}},
		"west":   {Routes: []nodeapi.Route{receiverRoute}, Output: &nodeapi.Output{Mode: api.ModeReliable, PathDelay: 4 * time.Millisecond}},
		"east": {Routes: []nodeapi.Route{receiverRoute}, Output: &nodeapi.Output{
			Mode: api.ModeReliable, URLs: []string{"udp://127.0.0.1:6000"}, PathDelay: 4 * time.Millisecond, Latency: 204 * time.Millisecond,
		}},
	} {
		expected.Number, expected.ID, expected.RateBps, expected.Burst, expected.MTU = 1, "s", 8e6, time.Second, 1500
		expected.Routes[0].Generation, expected.Routes[0].ReservedBps = 1, 9_400_000
		if streams := f.BuildTable(nodeID).Streams; !reflect.DeepEqual(streams, []nodeapi.Stream{expected}) {
			t.Errorf("table of %s is %+v, expected %+v", nodeID, streams, expected)
		}
	}
}

func TestRevokedNodeLosesItsTableAndItsLinks(t *testing.T) {
	f := newFixture(t)
	f.changeStream(f.newCreation("s", 8, "east"))
	f.mustApply(state.Command{RevokeNode: "b"})

	if table := f.BuildTable("b"); len(table.Links)+len(table.Streams) > 0 {
		t.Errorf("table of the revoked node is %+v, expected an empty one", table)
	}
	expected := []nodeapi.Link{{Peer: "a", Address: "192.0.2.1:7000", CapacityBps: 100e6, Delay: 2 * time.Millisecond, MTU: 1500}}
	if links := f.BuildTable("east").Links; !slices.Equal(links, expected) {
		t.Errorf("links are %+v, expected %+v", links, expected)
	}
}

// watcher is a node's copy of its table.
type watcher struct {
	sent    *state.State
	links   []nodeapi.Link
	streams map[uint32]nodeapi.Stream
}

func (w *watcher) applyUpdate(update nodeapi.Update) {
	if update.Snapshot {
		w.streams = map[uint32]nodeapi.Stream{}
	}
	if update.Links != nil {
		w.links = update.Links
	}
	for _, stream := range update.Streams {
		w.streams[stream.Number] = stream
	}
	for _, number := range update.RemovedStreams {
		delete(w.streams, number)
	}
}

// buildDelta returns the update that turns a node's table in previous into its table in current.
func buildDelta(current, previous *state.State, nodeID string) (update nodeapi.Update) {
	if !current.CanDiffTables(previous) {
		return current.BuildTable(nodeID)
	}
	table := current.ViewTable(nodeID)
	for _, diff := range current.ListStreamDiffs(previous) {
		if table.HasEntry(diff.After) {
			update.Streams = append(update.Streams, table.BuildEntry(diff.After))
		} else if table.HasEntry(diff.Before) {
			update.RemovedStreams = append(update.RemovedStreams, diff.Before.Number)
		}
	}
	return update
}

func applyRandomCommand(t *rapid.T, f fixture) {
	id := rapid.SampledFrom([]string{"p", "q", "r"}).Draw(t, "id")
	receivers := rapid.SampledFrom([][]string{{"east"}, {"west"}, {"east", "west"}}).Draw(t, "receivers")
	stream := f.FindStream(id)
	switch action := rapid.IntRange(0, 4).Draw(t, "action"); {
	case stream == nil || action == 0:
		f.changeStream(f.newCreation(id, rapid.Int64Range(1, 9).Draw(t, "rate"), receivers...))
	case action == 1:
		f.changeStream(state.StreamChange{ID: id, Delete: true})
	case action == 2 && len(stream.Generations) > 1:
		f.changeStream(state.StreamChange{ID: id, Retire: []uint32{stream.Generations[0].Number}, Confirm: true})
	case action == 3:
		arc := topology.ArcIndex(rapid.IntRange(0, f.Graph().ArcCount()-1).Draw(t, "arc"))
		f.mustApply(state.Command{Outage: &state.OutageChange{UncoveredArcs: map[uint32][]topology.ArcIndex{stream.Number: {arc}}}})
	case action == 4:
		network := newDiamondTopology()
		network.Links[0].DelayMs = float64(f.TopologyVersion())
		f.mustApply(state.Command{Topology: &network})
	}
}

func TestDeltasReproduceTheTable(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		f := newFixture(t)
		nodeID := rapid.SampledFrom([]string{"source", "a", "b", "east"}).Draw(check, "node")
		node := watcher{sent: state.New()}
		for range 12 {
			for range rapid.IntRange(0, 3).Draw(check, "commandCount") {
				applyRandomCommand(check, f)
			}
			if affected, affectsAll := f.ListAffectedNodes(node.sent); affectsAll || slices.Contains(affected, nodeID) {
				node.applyUpdate(buildDelta(f.State, node.sent, nodeID))
			}
			node.sent = f.Clone()
			expected := watcher{sent: node.sent}
			expected.applyUpdate(f.BuildTable(nodeID))
			index, _ := f.Graph().FindNode(nodeID)
			if !reflect.DeepEqual(node, expected) || f.CountTableStreams()[index] != len(node.streams) {
				check.Fatalf("table from deltas is %+v, expected %+v", node, expected)
			}
		}
	})
}
