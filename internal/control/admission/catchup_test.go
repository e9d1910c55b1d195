package admission_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func applyUpdates(updates ...nodeapi.Update) map[uint32]nodeapi.Stream {
	table := map[uint32]nodeapi.Stream{}
	for _, update := range updates {
		if update.Snapshot {
			clear(table)
		}
		for _, number := range update.RemovedStreams {
			delete(table, number)
		}
		for _, stream := range update.Streams {
			table[stream.Number] = stream
		}
	}
	return table
}

func TestCatchUpFromAnyCheckpointGivesTheCurrentTable(t *testing.T) {
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(5, 6))
	c.options.DisableRateSearch = true
	var states []*state.State
	deltaCount := 0
	for index := range 300 {
		c.submitAllowingRefusal(drawRequest(random, c.State))
		if random.IntN(15) == 0 {
			c.disturbNetwork(random)
		}
		c.runStep()
		states = append(states, c.Clone())
		installedIndex := max(0, index-random.IntN(20))
		installed, checkpoint := states[installedIndex], states[max(0, installedIndex-random.IntN(20))].CloneTables()
		for node := range topology.NodeIndex(c.Graph().NodeCount()) {
			id := c.Graph().NodeID(node)
			update := c.BuildCatchUp(checkpoint, installed.Position(), id)
			if !reflect.DeepEqual(applyUpdates(installed.BuildTable(id), update), applyUpdates(c.BuildTable(id))) {
				t.Fatalf("%s has a wrong table after the catch-up from %+v with the checkpoint at %+v", id, installed.Position(), checkpoint.Position())
			}
			if !update.Snapshot {
				deltaCount++
			}
		}
	}
	if deltaCount == 0 {
		t.Error("every catch-up was a snapshot, so the test checks nothing")
	}
}
