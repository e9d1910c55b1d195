// Package change tests changes to streams that are on air, on a cluster of real processes.
package change

import (
	"cmp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// transitTopology joins the homes of west to those of east and north by three transit relays.
const transitTopology = `
relays: [{id: w1}, {id: w2}, {id: t1}, {id: t2}, {id: t3}, {id: e1}, {id: e2}]
sites: [{id: west}, {id: east}, {id: north}]
links:
  - {a: west, b: w1, capacity_mbps: 100, delay_ms: 1}
  - {a: west, b: w2, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: e1, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: e2, capacity_mbps: 100, delay_ms: 1}
  - {a: north, b: e1, capacity_mbps: 100, delay_ms: 1}
  - {a: north, b: e2, capacity_mbps: 100, delay_ms: 1}
  - {a: w1, b: w2, capacity_mbps: 100, delay_ms: 1}
  - {a: e1, b: e2, capacity_mbps: 100, delay_ms: 1}
  - {a: w1, b: t1, capacity_mbps: 100, delay_ms: 5}
  - {a: w2, b: t2, capacity_mbps: 100, delay_ms: 5}
  - {a: w2, b: t3, capacity_mbps: 100, delay_ms: 12}
  - {a: t1, b: e1, capacity_mbps: 6.1, delay_ms: 5}
  - {a: t2, b: e2, capacity_mbps: 6.1, delay_ms: 5}
  - {a: t3, b: e2, capacity_mbps: 6.1, delay_ms: 12}
`

func TestMain(m *testing.M) { harness.RunTests(m) }

// loadedCluster is a cluster with verified flows.
type loadedCluster struct {
	*harness.Cluster
	t     *testing.T
	flows []*harness.Flow
}

// startLoadedCluster starts one flow from west to east in each delivery mode, named after the mode.
func startLoadedCluster(t *testing.T, topology string) *loadedCluster {
	c := &loadedCluster{Cluster: harness.StartCluster(t, topology), t: t}
	for _, mode := range []api.Mode{api.ModeReliable, api.ModeBestEffort} {
		spec := api.StreamSpec{Source: "west", Receivers: []string{"east"}, RateMbps: 2, Mode: mode, LatencyMs: new(0.0)}
		c.flows = append(c.flows, c.StartFlow(string(mode), spec))
	}
	return c
}

func (c *loadedCluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *loadedCluster) listStreams() []api.Stream {
	c.t.Helper()
	streams, err := c.Client.ListStreams(c.t.Context(), client.StreamFilter{})
	c.checkError(err)
	return streams
}

func (c *loadedCluster) listNodes() []api.Node {
	c.t.Helper()
	nodes, err := c.Client.ListNodes(c.t.Context())
	c.checkError(err)
	return nodes
}

// listRelaysByLoad returns the relays in descending order of reserved rate.
func (c *loadedCluster) listRelaysByLoad() []api.Node {
	c.t.Helper()
	relays := slices.DeleteFunc(c.listNodes(), func(node api.Node) bool { return node.Role != api.NodeRelay })
	slices.SortStableFunc(relays, func(a, b api.Node) int { return cmp.Compare(b.ReservedBps, a.ReservedBps) })
	return relays
}

// pollStreams polls without a pause, because a step of a change lasts only milliseconds.
func (c *loadedCluster) pollStreams(condition string, isMet func([]api.Stream) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(harness.Timeout); !isMet(c.listStreams()); {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out waiting until %s", condition)
		}
	}
}

func areAllActive(streams []api.Stream) bool {
	return !slices.ContainsFunc(streams, func(stream api.Stream) bool { return stream.State != api.StreamActive })
}

// waitUntilSettled waits until each stream is active and has only its base plan.
func (c *loadedCluster) waitUntilSettled() {
	c.t.Helper()
	harness.WaitUntil(c.t, "every stream has one generation", func() bool {
		streams := c.listStreams()
		return areAllActive(streams) && !slices.ContainsFunc(streams, func(stream api.Stream) bool { return stream.BaseGeneration != stream.Generation })
	})
}

// killNode is quicker than "treecast fault kill", which has to start a process.
func (c *loadedCluster) killNode(id string) {
	c.t.Helper()
	c.checkError(syscall.Kill(c.ReadPID(id), syscall.SIGKILL))
}

func (c *loadedCluster) drainRelay(id string) error {
	if _, err := c.Client.StartDrain(c.t.Context(), id, client.DrainOptions{}); err != nil {
		return err
	}
	_, err := c.Client.WaitUntilDrained(c.t.Context(), id)
	return err
}

func (c *loadedCluster) undrainRelay(id string) {
	c.t.Helper()
	_, err := c.Client.EndDrain(c.t.Context(), id)
	c.checkError(err)
}

// moveToShortPaths puts the primary and backup paths of both flows on t1 and t2.
func (c *loadedCluster) moveToShortPaths() {
	c.t.Helper()
	c.checkError(c.drainRelay("t3"))
	c.undrainRelay("t3")
	c.waitUntilSettled()
}

// verifyDelivery requires every datagram sent so far, and returns the longest gap since the previous call.
func (c *loadedCluster) verifyDelivery() (maxGap time.Duration) {
	c.t.Helper()
	for _, flow := range c.flows {
		flow.WaitForDelivery(100 * time.Millisecond)
		maxGap = max(maxGap, flow.TakeMaxGap())
	}
	return maxGap
}
