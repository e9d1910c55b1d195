package planner

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestMaxLatencySelectsTheProtection(t *testing.T) {
	graph := must.Get(topology.NewGraph(must.Get(topology.Parse("small", workload.SmallTopology))))
	source, _ := graph.FindNode("nyc-1")
	receiver, _ := graph.FindNode("lax-1")
	request := Request{Source: source, Receivers: []topology.NodeIndex{receiver}, PayloadBps: 8e6, MaxLatency: 10 * time.Millisecond}
	_, err := FindPlan(ledger.New(graph), request, Options{})
	refusal, isRefusal := errors.AsType[*Refusal](err)
	if !isRefusal || refusal.Reason != ReasonLatency {
		t.Fatalf("error for %v is %v, expected a refusal for latency", request.MaxLatency, err)
	}
	for limit, expectsHitless := range map[time.Duration]bool{124 * time.Millisecond: false, refusal.MinLatency: true} {
		request.MaxLatency = limit
		p := must.Get(FindPlan(ledger.New(graph), request, Options{}))
		latency := p.ComputeTiming(graph, request.PayloadBps).MaxLatency
		if t.Logf("limit %v: latency %v", limit, latency); latency > limit || p.Hitless != expectsHitless {
			t.Errorf("limit %v: latency is %v and hitless is %v, expected hitless %v", limit, latency, p.Hitless, expectsHitless)
		}
	}
}

func TestALongRingIsNotRefusedForItsDelay(t *testing.T) {
	const relayCount = 12
	var description api.Topology
	for index := range relayCount {
		relay, next, site := fmt.Sprint("r", index), fmt.Sprint("r", (index+1)%relayCount), fmt.Sprint("s", index)
		description.Relays = append(description.Relays, api.TopologyNode{ID: relay})
		description.Sites = append(description.Sites, api.TopologyNode{ID: site})
		description.Links = append(description.Links, api.TopologyLink{A: relay, B: next, CapacityMbps: 100, DelayMs: 18},
			api.TopologyLink{A: site, B: relay, CapacityMbps: 100, DelayMs: 1}, api.TopologyLink{A: site, B: next, CapacityMbps: 100, DelayMs: 1})
	}
	graph := must.Get(topology.NewGraph(description))
	request := Request{Source: relayCount, PayloadBps: 8e6}
	for site := request.Source + 1; int(site) < graph.NodeCount(); site++ {
		request.Receivers = append(request.Receivers, site)
	}
	p, err := FindPlan(ledger.New(graph), request, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if delay := p.ComputeTiming(graph, request.PayloadBps).MaxPathDelay; delay <= DefaultDelayAllowance+40*time.Millisecond {
		t.Fatalf("the longest path is only %v, so the ring does not exceed the default allowance", delay)
	}
}
