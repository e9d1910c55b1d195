package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestCoveredBurstIsNotLateAtTheLowestLatency(t *testing.T) {
	t.Parallel()
	description := buildLongChain()
	for index, link := range description.Links {
		if link.A == "nyc-1" {
			description.Links[index].CapacityMbps = 5.5
		}
	}
	network := startNetworkWithOptions(t, description, Options{Seed: 1})
	problem, _ := errors.AsType[*api.Problem](network.Submit(newInterview(new(10.0))))
	submitRequest(t, network, newInterview(&problem.Refusal.MinLatencyMs))
	waitUntilActive(t, network)
	network.Run(time.Second)
	coveredMs := *network.State().DescribeStream(network.State().FindStream("interview")).CoveredBurstMs
	network.SetBurstInterval("interview", 16*time.Millisecond)
	var highestLatency time.Duration
	for range 2000 {
		network.Run(time.Millisecond)
		output := network.getStream("interview").receivers["lax-1:6000"]
		highestLatency = max(highestLatency, output.deliveredAt.Sub(output.sentAt))
	}
	input, receiver := measureInterview(network)
	if input.MaxBurstMs > coveredMs || highestLatency.Seconds()*1000 > problem.Refusal.MinLatencyMs {
		t.Fatalf("max_burst_ms is %v and the latency %v, expected at most %v and %v ms", input.MaxBurstMs, highestLatency, coveredMs, problem.Refusal.MinLatencyMs)
	}
	var symptom error
	if receiver.LateCount > 0 {
		symptom = fmt.Errorf("%d messages were late with bursts of %v ms, and covered_burst_ms is %v", receiver.LateCount, input.MaxBurstMs, coveredMs)
	}
	knownbug.ExpectFailure(t, "covered-burst-ignores-the-early-playout", symptom)
}
