package tablesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func (n *network) commitRandomChange() {
	id, order := fmt.Sprint("s", n.random.IntN(12)), n.random.Perm(len(siteIDs))
	switch stream, action := n.state.FindStream(id), n.random.IntN(20); {
	case action == 0:
		description := n.state.ExportTopology()
		description.Links[0].CapacityMbps++
		slices.Reverse(description.Relays)
		n.commit(admission.ApplyTopology{Topology: description})
	case stream == nil:
		n.createStream(id, siteIDs[order[0]], siteIDs[order[1]], siteIDs[order[2]])
	case action < 6:
		n.changeStream(state.StreamChange{ID: id, Delete: true})
	case len(stream.Generations) > 1:
		n.changeStream(state.StreamChange{ID: id, Retire: []uint32{stream.Generations[0].Number}, Confirm: true})
	case len(stream.Spec.Receivers) > 1:
		n.commit(admission.UpdateStream{ID: id, Patch: api.StreamPatch{RemoveReceivers: stream.Spec.Receivers[:1]}})
	default:
		n.commit(admission.UpdateStream{ID: id, Patch: api.StreamPatch{RateMbps: new(stream.Spec.RateMbps + 1)}})
	}
}

func TestWatchesThatResumeOnAnyManagerGiveTheCurrentTable(t *testing.T) {
	n, resumedCount := newNetwork(t, 1), 0
	for range 300 {
		n.commitRandomChange()
		node := n.nodes[n.random.IntN(len(n.nodes))]
		isNewWatch := n.random.IntN(2) == 0
		if isNewWatch {
			node.openWatch(fmt.Sprint("manager-", n.random.IntN(3)))
		}
		update := node.buildWatchUpdate()
		if isNewWatch && update.Tables[0].IsDelta {
			resumedCount++
		}
		err := node.ApplyWatchUpdate(n.now, update)
		if node.step(); err != nil || !node.hasCurrentTable() {
			t.Fatalf("%s has a wrong table at %+v; error %v", node.id, n.state.Position(), err)
		}
		for owner, held := range node.held {
			if err := n.getNode(owner).opener.VerifyTable(held.getTable()); err != nil {
				t.Fatalf("the copy of %s at %s is invalid: %v", owner, node.id, err)
			}
		}
	}
	if resumedCount == 0 {
		t.Error("every new watch started with a snapshot, so the test checks no resumed one")
	}
}

func TestNodeCatchesUpFromItsNeighborsBeforeItIsReleased(t *testing.T) {
	for seed := range uint64(21) {
		n := newNetwork(t, seed)
		node := n.nodes[seed%7]
		var disks [3][]nodeapi.SealedTable // The first stays empty.
		for index := range disks {
			for range 20 {
				n.commitRandomChange()
			}
			if n.updateWatches(""); index+1 < len(disks) {
				disks[index+1] = node.ListTables()
			}
		}
		n.lossPercent = 10 * int(seed%2)
		node.restart(disks[seed%3])
		node.setLinks(true)
		if n.runUntil(2*time.Second, node.isReleased); node.isHeld || !node.hasCurrentTable() {
			t.Fatalf("seed %d: %s has isHeld %v and table %+v", seed, node.id, node.isHeld, node.table)
		}
	}
}

func TestEveryNodeInTurnLosesItsDiskWithoutAManager(t *testing.T) {
	n := newNetwork(t, 1)
	for index := range 400 {
		n.createStream(fmt.Sprint("s", index), siteIDs[index%3], siteIDs[(index+1)%3])
	}
	n.updateWatches("")
	n.lossPercent = 5
	for _, node := range slices.Concat(n.nodes, n.nodes) {
		node.restart(nil)
		node.setLinks(true)
		n.run(2 * time.Second)
		n.requireCurrentTables(0)
	}
}

func TestNodeWhoseWatchLagsGetsChangesFromItsNeighbors(t *testing.T) {
	for _, id := range []string{"r2", "studio"} {
		n := newNetwork(t, 1)
		node := n.getNode(id)
		for range 20 {
			n.commitRandomChange()
			lagging := node.buildWatchUpdate()
			for range 3 {
				n.commitRandomChange()
			}
			n.updateWatches(id)
			n.requireCurrentTables(time.Second)
			if err := node.ApplyWatchUpdate(n.now, lagging); err != nil {
				t.Fatal(err)
			}
			n.run(tickInterval)
			n.requireCurrentTables(0)
		}
	}
}

func TestNodesWithTimelyWatchesTransferNothing(t *testing.T) {
	n := newNetwork(t, 1)
	n.updateWatches("")
	for range 20 {
		n.commitRandomChange()
		n.updateWatches("r2")
		n.run(nodeapi.HeartbeatInterval * 9 / 10)
		n.updateWatches("")
	}
	if n.chunkCount > 0 {
		t.Errorf("the nodes sent %d chunks, expected 0", n.chunkCount)
	}
}

func TestRestoredBackupReplacesEntriesWithTheSameRevision(t *testing.T) {
	n := newNetwork(t, 1)
	n.createStream("news", "studio", "east")
	backup := n.state.Clone()
	n.commit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{RateMbps: new(2.0)}})
	n.updateWatches("")
	n.state = backup
	n.state.SkipTo(nodeapi.Position{Epoch: 1, Index: 1})
	n.commit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{RateMbps: new(3.0)}})
	n.updateWatches("studio")
	n.requireCurrentTables(time.Second)
}

func TestRelayKeepsAnEntryUntilAManifestDeletesIt(t *testing.T) {
	n := newNetwork(t, 1)
	n.createStream("kept", "studio", "east")
	n.createStream("deleted", "studio", "east")
	n.updateWatches("")
	relay := n.getNode("r2")
	saved := relay.ListTables()
	n.changeStream(state.StreamChange{ID: "deleted", Delete: true})
	n.commit(admission.UpdateStream{ID: "kept", Patch: api.StreamPatch{RateMbps: new(2.0)}})
	n.updateWatches("")
	relay.restart(saved)
	relay.setLink("west", true) // It shares neither stream with the relay.
	n.run(2 * time.Second)
	if streams := relay.table.streams; len(streams) != 1 || streams[1].ID != "kept" || relay.installed.position != saved[0].Position {
		t.Errorf("the relay has %+v at %+v, expected the old entry of one stream at the saved position", streams, relay.installed.position)
	}
}

func TestHoldLastsUntilTheGatewayIsCurrent(t *testing.T) {
	const never = 5 * time.Second
	restart := func(_ *network, gateway *testNode) { gateway.restart(gateway.ListTables()) }
	pause := func(n *network, gateway *testNode) {
		gateway.isPaused = true
		n.run(time.Second)
		gateway.isPaused = false
	}
	cutOff := func(_ *network, gateway *testNode) { gateway.setLinks(false) }
	cutOne := func(n *network, gateway *testNode) { gateway.setLink("r2", false); n.run(tickInterval) }
	missChange := func(n *network, gateway *testNode) {
		n.createStream("missed", "studio", "east")
		n.updateWatches(gateway.id)
	}
	openOne := func(_ *network, gateway *testNode) { gateway.setLink("r1", true) }
	openAll := func(_ *network, gateway *testNode) { gateway.setLinks(true) }
	askManager := func(n *network, gateway *testNode) {
		gateway.step()
		gateway.ReceiveManagerAnswer(gateway.GetQuery(), n.state.Position())
	}
	watch := func(_ *network, gateway *testNode) { gateway.updateWatch() }
	silence := func(n *network, _ *testNode) { n.lossPercent = 100 }
	type steps = []func(*network, *testNode)
	for name, test := range map[string]struct {
		steps        steps
		expectedHold time.Duration
	}{
		"one link fails":                     {steps{cutOne}, 0},
		"every neighbour answers":            {steps{restart, missChange, openAll}, 4 * tickInterval},
		"one neighbour answers":              {steps{restart, missChange, openOne}, 2*tickInterval + answerTimeout},
		"nobody answers":                     {steps{restart, silence, openAll}, never},
		"a manager answers":                  {steps{restart, missChange, silence, openOne, askManager, watch}, 0},
		"the watch is behind the answer":     {steps{restart, watch, missChange, silence, openOne, askManager}, never},
		"pause":                              {steps{pause, missChange}, 4 * tickInterval},
		"pause while one link is down":       {steps{cutOne, pause, missChange}, 4 * tickInterval},
		"only statuses from before a resume": {steps{pause, silence}, never},
		"cut off":                            {steps{cutOff}, never},
		"cut off and connected again":        {steps{cutOff, missChange, openAll}, 4 * tickInterval},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			gateway := n.getNode("studio")
			for _, step := range test.steps {
				step(n, gateway)
			}
			gateway.step()
			if hold := n.runUntil(never, gateway.isReleased); hold != test.expectedHold || (hold < never && !gateway.hasCurrentTable()) {
				t.Errorf("the hold lasted %v, expected %v; hasCurrentTable is %v", hold, test.expectedHold, gateway.hasCurrentTable())
			}
		})
	}
}

func TestUnsealedTablesServeUntilAManagerReturns(t *testing.T) {
	n := newNetwork(t, 1)
	n.createStream("news", "studio", "east")
	for _, node := range n.nodes {
		node.restart(nil)
		node.RestoreUnsealedTable(new(n.state.BuildTable(node.id)))
	}
	for _, node := range n.nodes {
		node.setLinks(true)
	}
	n.run(100 * time.Millisecond)
	if n.requireCurrentTables(0); n.getNode("studio").isHeld {
		t.Fatal("the gateway is held although every neighbour has answered")
	}
	n.createStream("sport", "studio", "west")
	n.updateWatches("studio")
	n.requireCurrentTables(time.Second)
}

func TestGatewayIsNotHeldWhileItsRelaysHaveNoOtherNeighbour(t *testing.T) {
	n := newNetwork(t, 1)
	for _, relayID := range []string{"r1", "r2"} {
		for _, peerID := range []string{"r1", "r3", "r4", "west"} {
			n.getNode(relayID).setLink(peerID, false)
		}
	}
	if n.run(time.Second); n.getNode("studio").isHeld {
		t.Error("studio is held, although both its links are up")
	}
}

func TestNeighborsThatAgreeRarelySendTheirStatus(t *testing.T) {
	n := newNetwork(t, 1)
	n.run(2 * statusRepeatTime)
	channelCount := 0
	for _, node := range n.nodes {
		channelCount += len(node.neighbors)
	}
	n.frameCount = 0
	n.run(idleStatusInterval)
	if channelCount == 0 || n.frameCount != channelCount {
		t.Errorf("%d frames in %v, expected one for each of %d channels", n.frameCount, idleStatusInterval, channelCount)
	}
	n.createStream("new", siteIDs[0], siteIDs[1])
	n.updateWatches(siteIDs[1])
	n.requireCurrentTables(maxWatchLag + 2*statusInterval)
}
