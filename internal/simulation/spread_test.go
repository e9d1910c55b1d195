package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestStreamsOnOneDetourResumeTogether(t *testing.T) {
	t.Parallel()
	const streamCount, rateMbps, maxSpread = 370, 6, 10 * time.Millisecond
	description := api.Topology{Relays: []api.TopologyNode{{ID: "a"}, {ID: "b"}}, Sites: []api.TopologyNode{{ID: "source"}, {ID: "receiver"}}}
	for _, ends := range [][2]string{{"a", "b"}, {"source", "a"}, {"source", "b"}, {"a", "receiver"}, {"b", "receiver"}} {
		// The links have no capacity beyond the reservations.
		description.Links = append(description.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: streamCount*rateMbps*plan.OverheadFactor + 1, DelayMs: 5})
	}
	network := startNetwork(t, description, 1)
	for index := range streamCount {
		submitRequest(t, network, admission.CreateStream{ID: fmt.Sprint("s", index), Spec: api.StreamSpec{Source: "source", Receivers: []string{"receiver"}, RateMbps: rateMbps}})
	}
	waitUntilActive(t, network)
	network.Run(100 * time.Millisecond)
	network.Kill("a")

	const minFailoverGap = 15 * time.Millisecond
	gaps := make([]time.Duration, streamCount)
	network.RunUntil(plan.MaxGap, func() bool {
		for index := range gaps {
			gaps[index] = max(gaps[index], network.now.Sub(network.getStream(fmt.Sprint("s", index)).receivers["receiver"].deliveredAt))
		}
		return false
	})
	gaps = slices.DeleteFunc(gaps, func(gap time.Duration) bool { return gap < minFailoverGap })
	if len(gaps) < streamCount/4 {
		t.Fatalf("%d of %d streams failed over", len(gaps), streamCount)
	}
	if t.Logf("%d gaps from %v to %v", len(gaps), slices.Min(gaps), slices.Max(gaps)); slices.Max(gaps)-slices.Min(gaps) > maxSpread {
		t.Errorf("the gaps differ by more than %v", maxSpread)
	}
	checkPromises(t, network)
}
