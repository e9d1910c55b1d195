package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newPairCluster returns a cluster with the site S and the pair P, whose gateway A shares the risk group "room" with relay b.
func newPairCluster(t *testing.T) *cluster {
	network := topologytest.BuildTopology(t, "S:a S:b S:c S:d a:b a:c a:d b:c b:d c:d A:a,100,5 A:b B:c B:d A:B b@room")
	network.Sites = []api.TopologyNode{{ID: "S"}, {ID: "P", Gateways: []api.TopologyNode{{ID: "A", RiskGroups: []string{"room"}}, {ID: "B"}}}}
	return newCluster(t, network)
}

func newSendingPairSpec() api.StreamSpec {
	spec := newSpec(1, "B", "S")
	spec.Input, spec.BackupSource, spec.BackupInput = "rtp://:5000", "A", "rtp://:5002"
	return spec
}

// expectDrainResult checks that a drain and its preview are safe, or else blocked by blockedIDs.
func (c *cluster) expectDrainResult(request admission.Drain, blockedIDs ...string) {
	c.t.Helper()
	preview := must.Get(admission.PreviewDrain(c.newInput(), request))
	c.mustSubmit(request)
	c.runFor(8 * time.Second)
	for _, drain := range []api.Drain{preview, must.Get(admission.DescribeDrain(c.State, c.newInput().Health, request.Target, nil))} {
		if expectIDs(c.t, "blocked streams", drain.BlockedStreams, blockedIDs...); drain.SafeToPowerOff != (len(blockedIDs) == 0) {
			c.t.Errorf("the drain is %+v, expected the blocked streams %v", drain, blockedIDs)
		}
	}
}

func TestGroupDrainKeepsAReceivingGateway(t *testing.T) {
	for name, test := range map[string]struct {
		outputs          map[string]api.URLList
		down, blockedIDs []string
	}{
		"live partner": {},
		"own output":   {outputs: map[string]api.URLList{"A": {"udp://192.0.2.1:5000"}}, blockedIDs: []string{"news"}},
		"dead partner": {down: []string{"B"}, blockedIDs: []string{"news"}},
	} {
		t.Run(name, func(t *testing.T) {
			c, spec := newPairCluster(t), newSpec(1, "S", "P")
			spec.Outputs = test.outputs
			c.createActiveStream("news", spec)
			c.down = test.down
			c.runFor(5 * time.Second)
			expectIDs(t, "interrupted streams", must.Get(admission.PredictFailures(c.newInput(), "A")).InterruptedStreams, test.blockedIDs...)
			c.expectDrainResult(admission.Drain{Target: "room"}, test.blockedIDs...)
			if len(c.BuildTable("A").Streams) != 1 || c.usesTarget(c.FindStream("news").Newest(), "b") {
				t.Errorf("the plan is %+v, expected one with gateway A and without relay b", c.getStream("news").Plan)
			}
		})
	}
}

func TestGroupDrainWaitsForTheLeaseOfABackupSource(t *testing.T) {
	c := newPairCluster(t)
	c.createActiveStream("news", newSendingPairSpec())
	c.mustSubmit(admission.Drain{Target: "room"})
	c.runFor(5 * time.Second)
	expectIDs(t, "moving streams", must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "room", nil)).MovingStreams, "news")
	c.recordMeasurements("B", nodeapi.Measurements{LeasedStreams: []uint32{c.FindStream("news").Number}})
	if c.expectDrainResult(admission.Drain{Target: "room"}); !c.FindStream("news").Base().Plan.HasBackupSource {
		t.Error("the drain removed the backup source")
	}
}

func TestPairLinkDrainKeepsTheBackupSource(t *testing.T) {
	for _, allowExposed := range []bool{false, true} {
		c := newPairCluster(t)
		c.createActiveStream("s", newSendingPairSpec())
		c.expectDrainResult(admission.Drain{Target: "A:B", AllowExposed: allowExposed}, "s")
		if c.mustSubmit(newRateUpdate(2)); !c.FindStream("s").Base().Plan.HasBackupSource {
			t.Errorf("the drain with allow_exposed %v removed the backup source", allowExposed)
		}
	}
}

func TestDrainKeepsThePathFromEachSource(t *testing.T) {
	for _, link := range []string{"S:a", "N:a"} {
		c, spec := newCluster(t, topologytest.BuildTopology(t, "S:a S:b N:a N:b R:a R:b a:b")), newRemoteSpec(1, api.SourceModeMerge, "R")
		spec.Source, spec.BackupSource = "S", "N"
		c.createActiveStream("news", spec)
		c.down = []string{link}
		c.runFor(5 * time.Second)
		c.expectDrainResult(admission.Drain{Target: "b", AllowExposed: true}, "news")
	}
}

func TestDrainDoesNotRelyOnADegradedLink(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b R:a R:b a:b"))
	c.createActiveStream("news", newSpec(1, "S", "R"))
	c.degradeLink("R", "a", func() bool { return c.now.Unix()%2 == 1 })
	c.runFor(8 * time.Second)
	c.expectDrainResult(admission.Drain{Target: "b", AllowExposed: true}, "news")
	c.editReport = nil
	c.runUntil(15*time.Second, "a safe drain", func() bool { return c.getDrain("b").SafeToPowerOff })
}

func TestHigherRateMustFitTheOnlyLivePath(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c,2 R:a R:b R:c,2 a:b a:c b:c"))
	c.createActiveStream("s", newSpec(1, "S", "R"))
	c.down = []string{"a", "b"}
	c.runFor(5 * time.Second)
	c.expectProblem(newRateUpdate(4), api.ProblemRefused)
	c.mustSubmit(newRateUpdate(1.2))
}

func TestStreamWithARevokedSourceSettles(t *testing.T) {
	c := newCluster(t, topology.ConvertToPairs(newRemoteTopology(1)))
	c.createActiveStream("news", newRemoteSpec(1, api.SourceModeMerge, "east"))
	c.mustSubmit(admission.RevokeNode{ID: "west-a", Signer: newSigner(t)})
	c.runFor(20 * time.Second)
	expected := c.FindStream("news").LastGeneration
	if c.runFor(70 * time.Second); c.FindStream("news").LastGeneration != expected {
		t.Errorf("the generation rose from %d to %d in an unchanged cluster", expected, c.FindStream("news").LastGeneration)
	}
}

func TestBypassOmitsABackupSourceThatCannotReachAReceiver(t *testing.T) {
	c, spec := newCluster(t, newRandomTestTopology(t)), newRemoteSpec(1, api.SourceModeSwitch, "A", "B")
	spec.Source, spec.BackupSource = "P", "D"
	c.createActiveStream("news", spec)
	c.down = []string{"a", "b:c", "P:d"} // Only the pair of P and Q, which relays nothing, joins D to A.
	c.runUntil(5*time.Second, "the outage", func() bool { return len(c.Outage().IDs()) >= len(c.down) })
	c.runUntil(15*time.Second, "a bypass", func() bool { return !c.Outage().Intersects(c.FindStream("news").Newest().Plan) })
}

func TestReplacedBypassKeepsThePathsFromEachSource(t *testing.T) {
	for name, test := range map[string]struct {
		source   string
		failures []string
	}{
		"only the source reaches A":        {"C", []string{"a", "c:d"}},
		"only the backup source reaches B": {"C", []string{"c", "d:a", "b", "C:d"}},
		"no path joins the sources":        {"P", []string{"a", "P:d", "C:d", "c"}},
	} {
		for _, mode := range []api.SourceMode{api.SourceModeSwitch, api.SourceModeMerge} {
			t.Run(name+"/"+string(mode), func(t *testing.T) {
				c, spec := newCluster(t, newRandomTestTopology(t)), newRemoteSpec(1, mode, "A", "B")
				spec.Source, spec.BackupSource = test.source, "D"
				c.createActiveStream("news", spec)
				for _, failure := range test.failures {
					c.down = append(c.down, failure)
					c.runFor(4 * time.Second)
				}
				newest := c.FindStream("news").Newest()
				if c.expectGenerations("news", api.StreamActive, 1, newest.Number); c.Outage().Intersects(newest.Plan) {
					t.Errorf("the bypass uses one of %v", c.down)
				}
				expectIDs(t, "warnings", c.getStream("news").Warnings)
				c.restartFromSnapshot()
				c.down = nil
				c.runFor(6 * time.Second)
				c.expectGenerations("news", api.StreamActive, 1)
			})
		}
	}
}
