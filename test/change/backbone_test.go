package change

import (
	"bytes"
	"encoding/json"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the topology and the streams of TestFullBackbone")
	relayCount      = flag.Int("relays", 8, "number of relays in TestFullBackbone")
	siteCount       = flag.Int("sites", 10, "number of sites in TestFullBackbone")
	streamCount     = flag.Int("streams", 60, "number of streams that the backbone of TestFullBackbone is sized to")
	backboneScale   = flag.Float64("backbone-scale", 0.4, "further factor for the backbone's capacities in TestFullBackbone")
	rateScale       = flag.Float64("rate-scale", 0.04, "factor for all rates and capacities in TestFullBackbone")
	datagramSpacing = flag.Duration("datagram-spacing", 60*time.Millisecond, "longest time between the datagrams of a stream in TestFullBackbone")
)

const (
	// fullRefusalCount is the number of refusals after which the backbone counts as full.
	fullRefusalCount = 3
	// minPeakUtilization is the reserved share that the fullest backbone arc must reach.
	minPeakUtilization = 0.9
	// accessScale keeps the access links from refusing a stream before the backbone does.
	accessScale     = 4
	candidateCount  = 5000
	maxDatagramSize = 1316
)

// fullCluster is a generated mesh that refuses further streams. Each admitted stream is a verified flow at its full rate.
type fullCluster struct {
	*loadedCluster
	network api.Topology
	// candidates holds the creates that have not been requested.
	candidates []workload.Event
}

func startFullCluster(t *testing.T) *fullCluster {
	network := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: *seed, Shape: generate.ShapeMesh, RelayCount: *relayCount, SiteCount: *siteCount, HomeCounts: []int{2},
		Traffic: generate.Traffic{StreamCount: *streamCount},
	}))
	network = topology.ScaleBackbone(topology.ScaleCapacities(network, accessScale**rateScale), *backboneScale/accessScale)
	c := &fullCluster{loadedCluster: &loadedCluster{Cluster: harness.StartCluster(t, string(must.Get(json.Marshal(network)))), t: t}, network: network}
	c.candidates = c.generateEvents(generate.WorkloadOptions{Traffic: generate.Traffic{StreamCount: candidateCount}})
	for refusalCount := 0; refusalCount < fullRefusalCount; c.candidates = c.candidates[1:] {
		spec := c.candidates[0].Spec
		spec.LatencyMs = new(0.0)
		flow, err := c.TryCreateFlow(c.candidates[0].ID, spec, min(maxDatagramSize, int(spec.RateMbps*1e6/8*datagramSpacing.Seconds())))
		if api.IsProblem(err, api.ProblemRefused) {
			refusalCount++
			continue
		}
		c.checkError(err)
		c.flows = append(c.flows, flow)
	}
	for _, flow := range c.flows {
		c.WaitUntilActive(flow.Stream.ID)
		flow.StartSender()
	}
	c.verifyDelivery()
	c.checkUtilization()
	return c
}

func (c *fullCluster) generateEvents(options generate.WorkloadOptions) []workload.Event {
	options.Seed, options.RequestRate = *seed, 1
	return workload.ScaleRates(must.Get(generate.BuildWorkload(c.network, options)), *rateScale)
}

func (c *fullCluster) listBackboneLinks() []api.Link {
	links, err := c.Client.ListLinks(c.t.Context())
	c.checkError(err)
	return slices.DeleteFunc(links, func(link api.Link) bool {
		return slices.ContainsFunc(c.network.Sites, func(site api.TopologyNode) bool { return site.ID == link.A || site.ID == link.B })
	})
}

func (c *fullCluster) checkUtilization() {
	var freeBps, capacityBps, peakUtilization, deliveredMbps float64
	for _, link := range c.listBackboneLinks() {
		for _, arc := range []api.Arc{link.AToB, link.BToA} {
			freeBps, capacityBps = freeBps+float64(arc.FreeBps), capacityBps+float64(arc.CapacityBps)
			peakUtilization = max(peakUtilization, 1-float64(arc.FreeBps)/float64(arc.CapacityBps))
		}
	}
	for _, flow := range c.flows {
		deliveredMbps += flow.Stream.RateMbps * float64(len(flow.Stream.Receivers))
	}
	c.t.Logf("%d streams deliver %.0f Mbit/s and reserve %.0f%% of the backbone, %.1f%% of its fullest arc",
		len(c.flows), deliveredMbps, 100*(1-freeBps/capacityBps), 100*peakUtilization)
	if peakUtilization < minPeakUtilization {
		c.t.Fatalf("the peak utilization is below %v", minPeakUtilization)
	}
}

// findDefragmentingCreate decides the candidates on a backup of the state, and returns the first that moves other streams.
func (c *fullCluster) findDefragmentingCreate() workload.Event {
	backup, err := c.Client.GetBackup(c.t.Context())
	c.checkError(err)
	restored := store.New()
	must.Get(replica.ReadBackup(bytes.NewReader(backup), restored))
	index := slices.IndexFunc(c.candidates, func(create workload.Event) bool {
		input := admission.Input{State: restored.Load(), Options: admission.Options{DisableRateSearch: true}}
		decision, _ := admission.Decide(input, admission.CreateStream{ID: create.ID, Spec: create.Spec})
		return decision.Retry != nil && decision.Command != nil
	})
	if index < 0 {
		c.t.Fatalf("none of %d creates causes a defragmentation", len(c.candidates))
	}
	return c.candidates[index]
}
