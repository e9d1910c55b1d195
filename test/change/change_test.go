package change

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	runsAllFaults = flag.Bool("all-faults", false, "kill the leader and a relay at every step of every change, instead of at one step each")
	maxGap        = flag.Duration("max-gap", 0, "fail on a longer delivery gap; set it only on an idle machine")
)

// step is how far a change has come when a process is killed.
type step string

const (
	stepRequested  step = "requested"
	stepCommitted  step = "committed"
	stepInstalling step = "installing"
	stepRetired    step = "retired"

	// installTime is enough for nodes to install a generation, and too short for its marker to be reported.
	installTime = 20 * time.Millisecond
)

var steps = []step{stepRequested, stepCommitted, stepInstalling, stepRetired}

// change is one round of a test. submit runs in its own goroutine.
type change struct {
	submit func() error
	undo   func()
}

func prepareUpdates(c *loadedCluster) change {
	patchFlows := func(patch api.StreamPatch) error {
		for _, flow := range c.flows {
			if _, err := c.Client.UpdateStream(c.t.Context(), flow.Stream.ID, patch); err != nil {
				return err
			}
		}
		return nil
	}
	return change{
		submit: func() error { return patchFlows(api.StreamPatch{AddReceivers: []string{"north"}, RateMbps: new(2.4)}) },
		undo: func() {
			c.checkError(patchFlows(api.StreamPatch{RemoveReceivers: []string{"north"}, RateMbps: new(2.0)}))
		},
	}
}

func newDrainChange(c *loadedCluster, relay string) change {
	return change{submit: func() error { return c.drainRelay(relay) }, undo: func() { c.undrainRelay(relay) }}
}

// prepareBusiestDrain drains a home relay, around which the streams get a bypass.
func prepareBusiestDrain(c *loadedCluster) change {
	return newDrainChange(c, c.listRelaysByLoad()[0].ID)
}

// prepareTransitDrain drains a relay that the streams can leave altogether.
func prepareTransitDrain(c *loadedCluster) change { return newDrainChange(c, findPrimaryTransit(c)) }

// prepareDefragmentation requests a stream that fits only when the flows use t3.
func prepareDefragmentation(c *loadedCluster) change {
	return change{
		submit: func() error {
			_, err := c.Client.CreateStream(c.t.Context(), "wide", api.StreamSpec{Source: "west", Receivers: []string{"east"}, RateMbps: 9})
			return err
		},
		undo: func() {
			_, err := c.Client.DeleteStream(c.t.Context(), "wide")
			c.checkError(err)
		},
	}
}

func findPrimaryTransit(c *loadedCluster) string {
	primary, node := c.listStreams()[0].Plan.Primary, "east"
	for !strings.HasPrefix(node, "t") {
		node = primary[node]
	}
	return node
}

func findLeader(c *loadedCluster) string {
	status, err := c.Client.GetStatus(c.t.Context())
	c.checkError(err)
	return status.Leader
}

func TestChangesLoseNoPacket(t *testing.T) {
	for changeIndex, test := range []struct {
		name, topology string
		prepare        func(*loadedCluster) change
	}{
		{"defragmentation", topologytest.NarrowYAML, prepareDefragmentation},
		{"transit drain", transitTopology, prepareTransitDrain},
		{"busiest drain", transitTopology, prepareBusiestDrain},
		{"update", transitTopology, prepareUpdates},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startLoadedCluster(t, test.topology)
			for targetIndex, findTarget := range []func(*loadedCluster) string{findLeader, findPrimaryTransit} {
				for stepIndex, step := range steps {
					if *runsAllFaults || stepIndex == (1+changeIndex+targetIndex)%len(steps) {
						c.moveToShortPaths()
						runRound(c, test.prepare(c), step, findTarget(c))
					}
				}
			}
			for _, flow := range c.flows {
				flow.StopAndVerify()
			}
		})
	}
}

func runRound(c *loadedCluster, change change, killStep step, targetID string) {
	generations, result := map[string]uint32{}, make(chan error, 1)
	for _, stream := range c.listStreams() {
		generations[stream.ID] = stream.Generation
	}
	go func() { result <- change.submit() }()
	if killStep != stepRequested {
		c.pollStreams("a generation is committed", func(streams []api.Stream) bool {
			return slices.ContainsFunc(streams, func(stream api.Stream) bool {
				previous, existed := generations[stream.ID]
				return existed && stream.Generation > previous
			})
		})
	}
	switch killStep {
	case stepInstalling:
		time.Sleep(installTime)
	case stepRetired:
		c.pollStreams("the change is complete", areAllActive)
	}
	c.killNode(targetID)

	c.checkError(<-result)
	harness.WaitUntil(c.t, "the change is complete without "+targetID, func() bool { return areAllActive(c.listStreams()) })
	checkGap(c, fmt.Sprintf("%s killed at step %q", targetID, killStep))
	c.ApplyFault("restart", targetID)
	c.WaitUntilHealthy()
	change.undo()
}

func checkGap(c *loadedCluster, description string) {
	c.t.Helper()
	gap := c.verifyDelivery()
	if c.t.Logf("%s: the longest gap is %v", description, gap); *maxGap > 0 && gap > *maxGap {
		c.t.Errorf("the limit is %v", *maxGap)
	}
}

func TestSecondFailureAfterReprotection(t *testing.T) {
	c := startLoadedCluster(t, transitTopology)
	c.moveToShortPaths()
	base := c.listStreams()[0]

	c.killNode("t2")
	killedAt := time.Now()
	harness.WaitUntil(t, "each stream has a bypass that covers every further failure", func() bool {
		streams := c.listStreams()
		return areAllActive(streams) && !slices.ContainsFunc(streams, func(stream api.Stream) bool {
			return stream.Generation == stream.BaseGeneration || len(stream.ExposedFailures) > 0
		})
	})
	checkGap(c, fmt.Sprintf("re-protected %v after the first failure", time.Since(killedAt)))

	// Without managers, only the detours that are already installed can restore delivery.
	transit := findPrimaryTransit(c)
	link := c.listStreams()[0].Plan.Primary[transit] + ":" + transit
	for id := range c.Config.API {
		c.ApplyFault("pause", id)
	}
	c.ApplyFault("cut", link)
	checkGap(c, "second failure, of "+link)

	for id := range c.Config.API {
		c.ApplyFault("resume", id)
	}
	c.ApplyFault("heal", link)
	c.ApplyFault("restart", "t2")
	c.waitUntilSettled()
	if generation := c.listStreams()[0].Generation; generation != base.Generation {
		t.Errorf("the stream returned to generation %d, expected its base generation %d", generation, base.Generation)
	}
	checkGap(c, "return to the base plan")
}
