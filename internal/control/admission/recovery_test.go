package admission_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func (c *cluster) listRecoveringStreams() []string {
	return c.monitor.AssessHealth(c.now, c.State).ListRecoveringStreams(c.State)
}

func TestStreamIsRecoveringUntilAnUndrainHasRestoredItsProtection(t *testing.T) {
	c := newTransitCluster(t)
	c.mustSubmit(admission.Drain{Target: "e1", AllowExposed: true})
	c.runUntil(5*time.Second, "the end of the drain", func() bool { return c.getDrain("e1").SafeToPowerOff })
	expectIDs(t, "recovering streams while no plan could be better", c.listRecoveringStreams())

	c.mustSubmit(admission.Undrain{Target: "e1"})
	expectIDs(t, "recovering streams after the undrain", c.listRecoveringStreams(), "s")
	c.runUntil(5*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures)
}

// A link goes down with each restart of either of its relays, so a rolling restart can make it count as flapping.
func TestStreamIsRecoveringWhileOnlyAFlappingLinkExposesIt(t *testing.T) {
	c := newTransitCluster(t)
	for range 3 {
		c.down = []string{"east:" + c.getStream("s").Plan.Backup["east"]}
		c.runFor(1100 * time.Millisecond)
		expectIDs(t, "recovering streams while the link is down", c.listRecoveringStreams())
		c.down = nil
		c.runFor(time.Second)
	}
	listExposedFailures := func() []topology.FailureIndex {
		return c.monitor.AssessHealth(c.now, c.State).SelectFailedLinks(c.State).ListExposedFailures(c.FindStream("s"))
	}
	if len(listExposedFailures()) == 0 {
		t.Fatal("the flapping link does not expose the stream")
	}
	c.runUntil(15*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	if failures := listExposedFailures(); len(failures) > 0 {
		t.Errorf("the stream has recovered, but is exposed to the failures %v", failures)
	}
}

func TestStreamIsRecoveringUntilAFailureHasEnded(t *testing.T) {
	for name, editReport := range map[string]func(*nodeapi.Report){
		"a node uses its detour":    func(report *nodeapi.Report) { report.DetouredStreams = []uint32{1} },
		"a node has an empty table": func(report *nodeapi.Report) { report.Installed = nodeapi.Position{} },
	} {
		c := newTransitCluster(t)
		c.editReport = func(nodeID string, report *nodeapi.Report) bool {
			if nodeID == "e1" {
				editReport(report)
			}
			return true
		}
		c.runStep()
		expectIDs(t, "recovering streams while "+name, c.listRecoveringStreams(), "s")
	}
}

func TestHigherDelayIsReplannedOrReported(t *testing.T) {
	for name, test := range map[string]struct {
		maxDelayMs *float64
		// findSlowRelays returns the relays whose backbone links get delayMs.
		findSlowRelays  func(*cluster) []string
		delayMs         float64
		expectedWarning string
	}{
		"gap, with another relay": {
			findSlowRelays: func(c *cluster) []string { return []string{c.getPrimaryTransit("s")} }, delayMs: 200,
		},
		"gap, which a hitless plan meets": {
			findSlowRelays: func(c *cluster) []string { return []string{c.getStream("s").Plan.Backup["east"]} }, delayMs: 120,
		},
		"gap, which no plan meets": {
			findSlowRelays: func(c *cluster) []string { return []string{c.getStream("s").Plan.Backup["east"]} }, delayMs: 400,
			expectedWarning: "above the limit of 300ms",
		},
		"max_delay_ms, with another relay": {
			maxDelayMs: new(10.0), findSlowRelays: func(c *cluster) []string { return []string{c.getPrimaryTransit("s")} }, delayMs: 20,
		},
		"max_delay_ms, which no plan meets": {
			maxDelayMs: new(10.0), findSlowRelays: func(*cluster) []string { return []string{"e1", "e2"} }, delayMs: 20,
			expectedWarning: "above max_delay_ms 10",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, spec := newCluster(t, newTransitTopology(100)), newSpec(8, "west", "east")
			spec.MaxDelayMs = test.maxDelayMs
			c.createActiveStream("s", spec)
			slower, slowRelays := c.ExportTopology(), test.findSlowRelays(c)
			for offset, link := range slower.Links {
				if link.A != "east" && (slices.Contains(slowRelays, link.A) || slices.Contains(slowRelays, link.B)) {
					slower.Links[offset].DelayMs = test.delayMs
				}
			}
			findWarning := func(stream api.Stream) string {
				return strings.Join(slices.DeleteFunc(stream.Warnings, func(warning string) bool { return !strings.Contains(warning, "delay_ms") }), "; ")
			}
			expectHonestExposure := func() {
				t.Helper()
				gap := c.FindStream("s").Newest().Plan.ComputeTiming(c.Graph(), 8e6).PredictedGap
				if exposed := c.getStream("s").ExposedFailures; (gap > plan.MaxGap) != (len(exposed) > 0) {
					t.Errorf("the predicted gap is %v, and exposed_failures is %v", gap, exposed)
				}
			}

			c.mustSubmit(admission.ApplyTopology{Topology: slower})
			if expectHonestExposure(); findWarning(c.getStream("s")) == "" {
				t.Error("the stream has no warning right after the change")
			}
			c.runFor(5 * time.Second)
			expectIDs(t, "recovering streams", c.listRecoveringStreams())
			expectHonestExposure()
			if warning := findWarning(c.getStream("s")); !strings.Contains(warning, test.expectedWarning) || (warning == "") != (test.expectedWarning == "") {
				t.Errorf("the warning after 5 s is %q, expected %q", warning, test.expectedWarning)
			}
		})
	}
}

func TestRollingRestartCompletesWithADistantSendingPair(t *testing.T) {
	c, spec := newCluster(t, topology.ConvertToPairs(newTransitTopology(100), "west")), newSpec(8, "west", "east")
	spec.Input, spec.BackupSource, spec.BackupInput = "udp://:5000", "west", "udp://:5002"
	c.createActiveStream("s", spec)
	slower := c.ExportTopology()
	for offset, link := range slower.Links {
		if strings.HasPrefix(link.A, "west") != strings.HasPrefix(link.B, "west") {
			slower.Links[offset].DelayMs = 120
		}
	}
	c.mustSubmit(admission.ApplyTopology{Topology: slower})
	hasRecovered := func() bool { return len(c.listRecoveringStreams()) == 0 }
	c.runUntil(10*time.Second, "the recovery from the higher delay", hasRecovered)
	exposed := c.getStream("s").ExposedFailures
	for _, id := range []string{"w1", "e1", c.getPrimaryTransit("s")} {
		c.mustSubmit(admission.Drain{Target: id, AllowExposed: true})
		c.runUntil(10*time.Second, "the drain of "+id, func() bool { return c.getDrain(id).SafeToPowerOff })
		c.mustSubmit(admission.Undrain{Target: id})
		c.runUntil(10*time.Second, "the recovery from the drain of "+id, hasRecovered)
		if c.FindStream("s").Base().IsExposed || len(c.getStream("s").ExposedFailures) > len(exposed) {
			t.Errorf("after the drain of %s, exposed_failures is %v, expected at most %v", id, c.getStream("s").ExposedFailures, exposed)
		}
	}
}

func TestStreamIsRecoveringUntilAReturnedGatewayCouldTakeOver(t *testing.T) {
	c := newPairClusterWithGatewayOutputs(t)
	newMeasurements := func(state api.EndpointState, bufferingStreams ...uint32) nodeapi.Measurements {
		return nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: state}}, BufferingStreams: bufferingStreams}
	}
	for name, test := range map[string]struct {
		returned, partner nodeapi.Measurements
		expected          []string
	}{
		"it has no table":    {nodeapi.Measurements{}, newMeasurements(api.EndpointOnAir), []string{"news"}},
		"it has no message":  {newMeasurements(api.EndpointWaiting), newMeasurements(api.EndpointOnAir), []string{"news"}},
		"its buffer fills":   {newMeasurements(api.EndpointOnAir, 1), newMeasurements(api.EndpointOnAir), []string{"news"}},
		"it plays":           {newMeasurements(api.EndpointOnAir), newMeasurements(api.EndpointOnAir), nil},
		"both buffers fill":  {newMeasurements(api.EndpointOnAir, 1), newMeasurements(api.EndpointOnAir, 1), nil},
		"the stream is idle": {newMeasurements(api.EndpointWaiting), newMeasurements(api.EndpointLost), nil},
	} {
		c.recordMeasurements("A", test.returned)
		c.recordMeasurements("B", test.partner)
		expectIDs(t, "recovering streams while "+name, c.listRecoveringStreams(), test.expected...)
	}
}

func TestExposureThatASourceCannotAvoidIsNoRecovery(t *testing.T) {
	pair := topologytest.BuildTopology(t, "A:a B:b A:B a:b a:c a:d b:c b:d R:c R:d")
	pair.Sites = []api.TopologyNode{{ID: "R"}, {ID: "P", Gateways: []api.TopologyNode{{ID: "A"}, {ID: "B"}}}}
	pairSpec := newSpec(1, "A", "R")
	pairSpec.Input, pairSpec.BackupSource, pairSpec.BackupInput = "rtp://:5000", "B", "rtp://:5002"
	for _, test := range []struct {
		network api.Topology
		spec    api.StreamSpec
		down    []string
	}{
		{pair, pairSpec, []string{"A", "B", "a", "b", "A:B"}},
		{newRemoteTopology(1), newRemoteSpec(1, api.SourceModeSwitch, "east"), []string{"t2", "north:t3", "west", "north"}},
	} {
		for _, id := range test.down {
			c := newCluster(t, test.network)
			c.createActiveStream("s", test.spec)
			c.down = []string{id}
			c.runFor(10 * time.Second)
			expectIDs(t, "recovering streams without "+id, c.listRecoveringStreams())
		}
	}
}

func TestStreamThatWasPlannedDuringADrainIsRecoveringAfterIt(t *testing.T) {
	expectIDs(t, "recovering streams after the undrain", listRecoveringAfterChanges(newCluster(t, newTransitTopology(100))), "new", "s")
	var symptom error
	if len(listRecoveringAfterChanges(newVersion2Cluster(t, newTransitTopology(100)))) == 0 {
		symptom = errors.New("no stream is recovering at cluster version 2")
	}
	knownbug.ExpectFailure(t, "undrain-wait-ignores-changed-stream", symptom)
}

// listRecoveringAfterChanges updates one stream and creates another during a drain, and returns the recovering streams just after its end.
func listRecoveringAfterChanges(c *cluster) []string {
	spec := newSpec(8, "west", "east")
	spec.AllowExposed = true
	c.createActiveStream("s", spec)
	c.expectDrainResult(admission.Drain{Target: "e1", AllowExposed: true})
	c.mustSubmit(newRateUpdate(9))
	c.createActiveStream("new", spec)
	expectIDs(c.t, "recovering streams during the drain", c.listRecoveringStreams())
	c.mustSubmit(admission.Undrain{Target: "e1"})
	recovering := c.listRecoveringStreams()
	c.runUntil(5*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	return recovering
}

func TestStreamIsRecoveringUntilItsBypassIsRetired(t *testing.T) {
	c := newTransitCluster(t)
	c.mustSubmit(admission.Drain{Target: "e1"})
	c.runFor(5 * time.Second)
	expectIDs(t, "recovering streams during the drain", c.listRecoveringStreams())
	c.mustSubmit(admission.Undrain{Target: "e1"})
	c.runUntil(5*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	if stream := c.getStream("s"); stream.Generation != stream.BaseGeneration {
		t.Errorf("generation is %d after the recovery, expected base_generation %d", stream.Generation, stream.BaseGeneration)
	}
}

func TestAcceptedExposureThatNoPlanRemovesIsNoRecovery(t *testing.T) {
	for name, link := range map[string]string{"low capacity": "R:b,10", "long delay": "R:b,100,400"} {
		c, spec := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:b R:a "+link)), newSpec(20, "S", "R")
		spec.AllowExposed = true
		c.mustSubmit(admission.Drain{Target: "b", AllowExposed: true})
		c.createActiveStream("s", spec)
		c.mustSubmit(admission.Undrain{Target: "b"})
		c.runFor(5 * time.Second)
		expectIDs(t, name+": recovering streams", c.listRecoveringStreams())
	}
}

func TestRefusalDuringADrainDoesNotEndTheRecoveryAfterIt(t *testing.T) {
	c, spec := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:b R:a R:b")), newSpec(20, "S", "R")
	spec.AllowExposed = true
	c.mustSubmit(admission.Drain{Target: "b", AllowExposed: true})
	c.createActiveStream("s", spec)
	for _, c.down = range [][]string{{"a"}, nil} {
		c.runFor(5 * time.Second)
	}
	if c.FindStream("s").ReplanRefusal == "" {
		t.Fatal("the outage left no refusal")
	}
	c.mustSubmit(admission.Undrain{Target: "b"})
	expectIDs(t, "recovering streams after the undrain", c.listRecoveringStreams(), "s")
	c.runUntil(5*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures)
}

// newClusterWithHomes has a stream from S, and also from T if hasBackupSource. Its plan reaches R through c and d, although addedLinks may offer more.
func newClusterWithHomes(t *testing.T, hasBackupSource bool, addedLinks string) *cluster {
	const links = "S:a S:b T:a T:b a:b a:c b:d a:d b:c c:d a:e b:e R:c R:d Q:a Q:b U:a U:b "
	c, spec := newCluster(t, topologytest.BuildTopology(t, links+addedLinks)), newSpec(1, "S", "R", "Q", "U")
	if hasBackupSource {
		spec.Input, spec.BackupSource, spec.BackupInput = "rtp://:5000", "T", "rtp://:5002"
	}
	c.mustSubmit(admission.Drain{Target: "e"})
	c.createActiveStream("news", spec)
	c.mustSubmit(admission.Undrain{Target: "e"})
	return c
}

func TestReceiverWithBothHomesDrainedBlocksOnlyThoseDrains(t *testing.T) {
	for _, hasBackupSource := range []bool{false, true} {
		for _, allowExposed := range []bool{false, true} {
			c := newClusterWithHomes(t, hasBackupSource, "")
			c.down = []string{"U"}
			for _, home := range []string{"c", "d"} {
				c.mustSubmit(admission.Drain{Target: home, AllowExposed: allowExposed})
				c.runFor(5 * time.Second)
			}
			if c.usesTarget(c.FindStream("news").Newest(), "d") {
				t.Errorf("hasBackupSource %v, allowExposed %v: no bypass avoids d: %q", hasBackupSource, allowExposed, c.getStream("news").Warnings)
			}
			expectIDs(t, "blocked streams", c.getDrain("d").BlockedStreams, "news")
			if isSafe := c.getDrain("c").SafeToPowerOff; isSafe != allowExposed {
				t.Errorf("hasBackupSource %v, allowExposed %v: safe_to_power_off of c is %v", hasBackupSource, allowExposed, isSafe)
			}
			expectIDs(t, "recovering streams", c.listRecoveringStreams())
			if c.mustSubmit(admission.Undrain{Target: "c"}); allowExposed {
				expectIDs(t, "recovering streams after the undrain", c.listRecoveringStreams(), "news")
			}
		}
	}
}

func TestDrainOfTheOnlyPathOfABypassIsBlocked(t *testing.T) {
	for _, hasBackupSource := range []bool{false, true} {
		c := newClusterWithHomes(t, hasBackupSource, "R:e")
		c.down = []string{"c", "d"}
		c.runFor(5 * time.Second)
		c.mustSubmit(admission.Drain{Target: "e"})
		c.runFor(10 * time.Second)
		expectIDs(t, "unreached receivers", c.ListUnreachedReceivers(c.FindStream("news"), c.Outage()))
		expectIDs(t, "abandoned changes", c.listEventSubjects(api.EventChangeAbandoned))
		expectIDs(t, "blocked streams", c.getDrain("e").BlockedStreams, "news")
	}
}
