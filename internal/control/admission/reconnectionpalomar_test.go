package admission_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var palomarPairCount = flag.Int("palomar-pairs", 0, "run TestPalomarReconnection for this many pairs of adjacent relays")

// countConnectedCutOff counts the subscriptions that have a path in the topology, but none in the committed plans.
func (c *cluster) countConnectedCutOff() (count int) {
	for _, stream := range c.ListStreams() {
		isReachable := c.Outage().MarkReachable(stream.Base().Plan.Source)
		for _, id := range c.ListUnreachedReceivers(stream, c.Outage()) {
			if node, _ := c.Graph().FindNode(id); isReachable[node] {
				count++
			}
		}
	}
	return count
}

func TestPalomarReconnection(t *testing.T) {
	if *palomarPairCount == 0 {
		t.Skip("takes minutes; set -palomar-pairs")
	}
	c, _ := startPeak(t, workload.PalomarTopology, workload.PalomarPeak, 1)
	graph, initial := c.Graph(), c.Clone()
	var pairs [][]string
	for link := range topology.LinkIndex(graph.LinkCount()) {
		if ends := graph.Arc(link.Arcs()[0]); graph.IsRelay(ends.From) && graph.IsRelay(ends.To) {
			pairs = append(pairs, []string{graph.NodeID(ends.From), graph.NodeID(ends.To)})
		}
	}
	var cutOffCount, remainingCount int
	var maxDuration time.Duration
	for group := range slices.Chunk(pairs, max(1, len(pairs) / *palomarPairCount)) {
		c.State = initial.Clone()
		c.replaceLeader()
		c.down = group[0]
		c.runUntil(time.Second, "the outage", func() bool { return !c.Outage().IsEmpty() })
		cutOffCount += c.countConnectedCutOff()
		startedAt := time.Now()
		c.runFor(1500 * time.Millisecond)
		maxDuration = max(maxDuration, time.Since(startedAt))
		remainingCount += c.countConnectedCutOff()
	}
	t.Logf("of %d connected receivers that were cut off, %d lack a plan after 2 s; the decisions for one pair took up to %v",
		cutOffCount, remainingCount, maxDuration)
	if 100*remainingCount > 3*cutOffCount {
		t.Errorf("%d of %d receivers lack a plan, expected at most 3%%", remainingCount, cutOffCount)
	}
}
