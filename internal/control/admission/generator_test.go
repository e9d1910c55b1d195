package admission_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

var requestSeedCount = flag.Uint64("request-seeds", 1, "number of seeds from 0 for each test of random requests")

// requestGenerator draws valid and invalid requests of every kind that changes streams or the network.
type requestGenerator struct {
	*cluster
	random *rand.Rand
	signer admission.RevocationSigner
	// drawsOtherKinds makes two in five requests those of drawOtherRequest.
	drawsOtherKinds bool
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (g requestGenerator) drawBool() bool    { return g.random.IntN(2) == 0 }
func (g requestGenerator) drawRate() float64 { return float64(1 + g.random.IntN(9)) }
func (g requestGenerator) drawSite() string  { return drawElement(g.random, "A", "B", "C", "D", "P") }
func (g requestGenerator) drawURL() string {
	return fmt.Sprint("rtp://192.0.2.1:", 5000+2*g.random.IntN(6))
}

// drawTimes returns a start and an end, both within a few minutes or on a grid of half an hour.
func (g requestGenerator) drawTimes() (startAt, endAt time.Time) {
	unit := drawElement(g.random, 10*time.Second, 30*time.Minute, 30*time.Minute)
	startAt = g.now.Truncate(unit).Add(time.Duration(1+g.random.IntN(6)) * unit)
	return startAt, startAt.Add(time.Duration(1+g.random.IntN(4)) * unit)
}

func (g requestGenerator) drawSpec() api.StreamSpec {
	spec := newSpec(g.drawRate(), g.drawSite())
	spec.Receivers = slices.Compact([]string{g.drawSite(), g.drawSite()}[:1+g.random.IntN(2)])
	startAt, endAt := g.drawTimes()
	spec.StartAt, spec.EndAt = drawElement(g.random, time.Time{}, startAt), drawElement(g.random, time.Time{}, endAt, endAt)
	spec.Priority, spec.Preemptible, spec.AllowExposed = g.random.IntN(3), g.random.IntN(4) > 0, g.random.IntN(5) == 0
	spec.Input, spec.OutputTemplate = drawElement(g.random, "", g.drawURL()), drawElement(g.random, "", "", g.drawURL())
	return spec
}

func (g requestGenerator) drawPatch() (patch api.StreamPatch) {
	startAt, endAt := g.drawTimes()
	for range 1 + g.random.IntN(3) {
		drawElement(g.random,
			func() { patch.EndAt = endAt },
			func() { patch.EndAt, patch.RateMbps = endAt, new(g.drawRate()) },
			func() { patch.StartAt, patch.EndAt = startAt, endAt },
			func() { patch.OpenEnded = true },
			func() { patch.RateMbps = new(g.drawRate()) },
			func() { patch.AddReceivers = []string{g.drawSite()} },
			func() { patch.RemoveReceivers = []string{g.drawSite()} },
			func() { patch.SuspendReceivers = []string{g.drawSite()} },
			func() { patch.Priority, patch.Preemptible = new(g.random.IntN(4)), new(g.drawBool()) },
			func() { patch.BurstMs = new(drawElement(g.random, 100.0, 3000)) },
			func() { patch.Protection = new(drawElement(g.random, api.ProtectionShared, api.ProtectionHitless)) },
			func() { patch.Input, patch.OutputTemplate = new(g.drawURL()), g.drawURL() },
			func() { patch.BackupSource = new("") },
			func() {
				patch.Input, patch.BackupSource, patch.BackupInput = new(g.drawURL()), new(g.drawSite()), new(g.drawURL())
				patch.SourceMode = new(drawElement(g.random, api.SourceModeSwitch, api.SourceModeMerge))
			},
		)()
	}
	return patch
}

func newRandomTestTopology(t testing.TB) api.Topology {
	return pairSites(topologytest.BuildTopology(t, "A:a,20 A:b,20 B:b,20 B:c,20 B:d,12 C:a,20 C:c,20 C:d,20 D:a,20 D:d,20 P:b,20 P:d,20 Q:c,20 a:b,30 b:c,20 c:d,30 d:a,20 a:c,12"), "P", "Q")
}

func (g requestGenerator) drawTopology() api.Topology {
	network := drawElement(g.random, g.ExportTopology(), newRandomTestTopology(g.t))
	link, site := &network.Links[g.random.IntN(len(network.Links))], g.drawSite()
	drawElement(g.random,
		func() { link.CapacityMbps = float64(10 + g.random.IntN(20)) },
		func() { link.DelayMs = float64(1 + g.random.IntN(60)) },
		func() { link.RiskGroups = []string{"duct"} },
		func() { slices.Reverse(network.Links); slices.Reverse(network.Sites); link.CapacityMbps++ },
		func() { network = pairSites(network, site, g.drawSite()) },
		func() {
			network = pairSites(network, site, site+"2")
			network.Links = append(network.Links, api.TopologyLink{A: site + "2", B: "d", CapacityMbps: 20, DelayMs: 1})
		},
		func() {
			network.Sites = slices.DeleteFunc(network.Sites, func(node api.TopologyNode) bool { return node.ID == site })
			network.Links = slices.DeleteFunc(network.Links, func(link api.TopologyLink) bool { return link.A == site })
		},
	)()
	return network
}

func (g requestGenerator) drawAnyRequest() admission.Request {
	if g.drawsOtherKinds && g.random.IntN(5) < 2 {
		return g.drawOtherRequest()
	}
	id, graph := fmt.Sprint("s", g.random.IntN(16)), g.Graph()
	target, link := graph.FailureID(topology.FailureIndex(g.random.IntN(graph.FailureCount()))), graph.LinkID(topology.LinkIndex(g.random.IntN(graph.LinkCount())))
	startAt, endAt := g.drawTimes()
	switch choice := g.random.IntN(100); {
	case choice < 5:
		return drawElement(g.random, admission.Drain{Target: target, AllowExposed: g.drawBool()}, admission.Drain{Target: target, StartAt: startAt, EndAt: endAt})
	case choice < 11 && len(g.ListDrains()) > 0:
		return admission.Undrain{Target: g.ListDrains()[0].Target}
	case choice < 14:
		return admission.DerateLink{Link: link, Spec: &api.DeratingSpec{CapacityMbps: 2 + g.drawRate()}}
	case choice < 20 && len(g.ListDeratings()) > 0:
		return admission.DerateLink{Link: g.ListDeratings()[0].Link}
	case choice < 24:
		return admission.ApplyTopology{Topology: g.drawTopology()}
	case choice == 24 && g.random.IntN(6) == 0:
		return admission.RevokeNode{ID: drawElement(g.random, "d", "D", "Q"), Signer: g.signer}
	case choice < 31:
		return admission.DeleteStream{ID: id}
	case g.FindStream(id) == nil:
		return admission.CreateStream{ID: id, Spec: g.drawSpec(), Preempt: g.drawBool(), TakeOutputs: g.drawBool()}
	}
	return admission.UpdateStream{ID: id, Patch: g.drawPatch(), Preempt: g.drawBool(), TakeOutputs: g.drawBool()}
}
