package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var partitionCount = flag.Uint64("partitions", 4, "number of random partitions of the small network")

// listPartitionLinks returns the links between two halves of the relays. A site is on the side of its first relay.
func listPartitionLinks(network *Network) (linkIDs []string) {
	graph := network.graph
	order := network.random.Perm(graph.RelayCount())
	isInFirstHalf := func(node topology.NodeIndex) bool {
		if !graph.IsRelay(node) {
			node = graph.Neighbors(node)[0].Node
		}
		return order[node] < len(order)/2
	}
	for index := range topology.LinkIndex(graph.ArcCount() / 2) {
		if arc := graph.Arc(index.Arcs()[0]); isInFirstHalf(arc.From) != isInFirstHalf(arc.To) {
			linkIDs = append(linkIDs, graph.LinkID(index))
		}
	}
	return linkIDs
}

// newShortStalls returns a function that, if it runs in each Period, stops each node for 4 to 34 ms about three times
// a second. That starts many short detours, as on a busy host.
func newShortStalls(network *Network) func() {
	ends := map[*node]time.Duration{}
	return func() {
		for _, node := range network.nodes {
			if !node.isPaused && network.random.IntN(150) == 0 {
				ends[node] = network.Elapsed() + time.Duration(4+network.random.IntN(30))*time.Millisecond
			}
			node.isPaused = network.Elapsed() < ends[node]
		}
	}
}

// catchUpRecord follows one receiver from the end of a partition.
type catchUpRecord struct {
	nextIndex  uint64
	advancedAt time.Duration
	wasOnTime  bool
}

func (c *catchUpRecord) check(r *receiver) {
	network := r.stream.network
	if r.nextIndex != c.nextIndex {
		c.nextIndex = r.nextIndex
		c.advancedAt = network.Elapsed()
	}
	switch gap, lag := network.Elapsed()-c.advancedAt, network.now.Sub(r.sentAt); {
	case gap > plan.MaxGap:
		r.recordViolation("paused catch-up", "has had no message for %v", gap)
	case c.wasOnTime && lag > 2*plan.MaxGap:
		r.recordViolation("disturbed", "had a path throughout, and has fallen %v behind", lag)
	case r.lostAfter != 0 && r.stream.spec.Mode != api.ModeBestEffort:
		r.recordViolation("lost in a catch-up", "lacks the messages from %v ago", network.now.Sub(r.lostAfter))
	}
}

func TestCatchUpAfterAPartitionNeitherPausesNorDelaysOthers(t *testing.T) {
	for seed := range *partitionCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network := startSmallPeak(t)
			network.random = rand.New(rand.NewPCG(seed, 7))
			if seed%2 == 0 {
				network.KillManager()
			}
			for _, s := range network.streams {
				s.mayBreakPromises = true
			}
			stall, linkIDs := newShortStalls(network), listPartitionLinks(network)
			network.OnPeriod = stall
			for _, id := range linkIDs {
				network.SetFailed(id, true)
			}
			network.Run(5 * time.Second)
			records := map[*receiver]*catchUpRecord{}
			for _, s := range network.streams {
				for _, r := range s.receivers {
					records[r] = &catchUpRecord{wasOnTime: network.now.Sub(r.sentAt) < plan.MaxGap}
				}
			}
			network.TakeTraffic()
			for _, id := range linkIDs {
				network.SetFailed(id, false)
			}
			network.Run(maxRestorationTime - plan.MaxGap)
			network.OnPeriod = func() {
				stall()
				for r, record := range records {
					record.check(r)
				}
			}
			network.Run(12 * time.Second)
			t.Log(network.TakeTraffic())
			for _, violation := range network.Violations() {
				t.Error(violation)
			}
		})
	}
}
