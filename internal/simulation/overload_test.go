package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestAnOverloadedGatewayShedsItsNewestStreams(t *testing.T) {
	t.Parallel()
	const streamCount, keptCount = 20, 11
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 3}, 5)
	var newestIDs []string
	for index := 1; index < streamCount; index++ {
		id := fmt.Sprint("s", index)
		submitRequest(t, network, admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 3}})
		if index >= keptCount {
			newestIDs = append(newestIDs, id)
		}
	}
	waitUntilActive(t, network)
	readRate := network.MeasureReadRate("out", time.Second)
	for _, id := range newestIDs {
		network.Exempt(id)
	}
	network.SetSlowdown("out", Slowdown{ReadRate: readRate * 2 / 3})
	network.Run(6 * time.Second)
	if shedding := network.State().ListSheddingNodes(); !slices.Equal(shedding, []string{"out"}) {
		t.Errorf("the manager has recorded %q as shedding, expected out", shedding)
	}
	network.SetSlowdown("out", Slowdown{})
	network.Run(2 * time.Second)
	for _, id := range newestIDs {
		network.Reinstate(id)
	}
	network.Run(time.Second)
	if shedding := network.State().ListSheddingNodes(); len(shedding) > 0 {
		t.Errorf("the manager still has %q as shedding", shedding)
	}
	checkPromises(t, network)
}
