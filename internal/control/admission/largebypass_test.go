package admission_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newFullTorusCluster returns 169 relays, which is large enough for repairs, with as many streams as fit of 60.
func newFullTorusCluster(t *testing.T) *cluster {
	const side, siteCount = 13, 30
	getRelayID := func(row, column int) string { return fmt.Sprintf("r%dx%d", row%side, column%side) }
	var links, siteIDs []string
	for index := range side * side {
		row, column := index/side, index%side
		links = append(links, getRelayID(row, column)+":"+getRelayID(row+1, column)+",40")
		links = append(links, getRelayID(row, column)+":"+getRelayID(row, column+1)+",40")
	}
	random := rand.New(rand.NewPCG(1, 0))
	for number, index := range random.Perm(side * side)[:siteCount] {
		id := fmt.Sprint("S", number)
		siteIDs = append(siteIDs, id)
		links = append(links, id+":"+getRelayID(index/side, index)+",1000", id+":"+getRelayID(index/side, index+1)+",1000")
	}
	c := newCluster(t, topologytest.BuildTopology(t, strings.Join(links, " ")))
	c.options = admission.Options{DisableDefragmentation: true, DisableRateSearch: true}
	for number := range 60 {
		random.Shuffle(siteCount, func(a, b int) { siteIDs[a], siteIDs[b] = siteIDs[b], siteIDs[a] })
		spec := newSpec(8, siteIDs[0], append([]string{}, siteIDs[1:7]...)...)
		_ = c.submitRequest(admission.CreateStream{ID: fmt.Sprint("s", number), Spec: spec}) // A refusal shows that the network is full.
	}
	c.runFor(time.Second)
	return c
}

func TestPartialRepairsOnAFullNetworkLowerTheExposure(t *testing.T) {
	c := newFullTorusCluster(t)
	c.down = []string{c.findBusiestRelay()}
	c.runFor(time.Second)
	before := c.countReceiverExposures()
	c.runFor(9 * time.Second)
	partialCount := 0
	for _, stream := range c.ListStreams() {
		if stream.Newest().IsPartial {
			partialCount++
			if searched, err := admission.SearchForBypass(c.newInput(), stream); err == nil && !searched.IsPartial {
				t.Errorf("stream %s has a partial bypass, but a search finds a complete one", stream.ID)
			}
		}
		if c.Outage().Intersects(stream.Base().Plan) && stream.Newest().Kind != state.Bypass && stream.ReplanRefusal == "" {
			t.Errorf("stream %s has neither a bypass nor a refusal", stream.ID)
		}
		expectIDs(t, "cut-off receivers of "+stream.ID, c.listCutOffIDs(stream.ID))
	}
	if after := c.countReceiverExposures(); partialCount == 0 || after >= before {
		t.Errorf("%d bypasses are partial and the exposures went from %d to %d, expected some and a fall", partialCount, before, after)
	}
	if shortfalls := c.Ledger().ListShortfalls(); len(shortfalls) > 0 {
		t.Errorf("the ledger has the shortfalls %+v", shortfalls)
	}
}
