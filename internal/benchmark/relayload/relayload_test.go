package relayload

import (
	"math"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestBusyScenarioHasTheRequestedOutput(t *testing.T) {
	var outputBps float64
	entries := NewBusyScenario(1, 370, 0, 8e9).buildAssignments()[relayID].Streams
	for _, entry := range entries {
		outputBps += float64(entry.RateBps) * float64(len(entry.Routes[0].PrimaryChildren))
	}
	if len(entries) != 370 || math.Abs(outputBps-8e9) > 1e4 {
		t.Errorf("the relay sends %d streams at %g bit/s, expected 370 at 8e9", len(entries), outputBps)
	}
}

func TestMessageSizesReachTheSenders(t *testing.T) {
	for _, test := range []struct {
		sizes             []int
		isRandom, isValid bool
	}{{GetCommonSizes(), false, true}, {[]int{1316}, true, true}, {nil, false, false}, {[]int{100}, true, false}, {[]int{9000}, false, false}} {
		scenario := NewBusyScenario(1, 40, 0, 1e9)
		if err := scenario.SetMessageSizes(test.sizes, test.isRandom); (err == nil) != test.isValid {
			t.Errorf("%+v: SetMessageSizes = %v", test, err)
		}
		if !test.isValid {
			continue
		}
		streamCounts := map[int]int{}
		for _, assigned := range scenario.buildAssignments() {
			for _, rate := range assigned.Rates {
				if (rate.MinMessageBytes > 0) == test.isRandom {
					streamCounts[rate.MessageBytes]++
				}
			}
		}
		for _, size := range test.sizes {
			if expected := 40 / len(test.sizes); streamCounts[size] != expected {
				t.Errorf("%+v: %d streams have size %d, expected %d", test, streamCounts[size], size, expected)
			}
		}
	}
}

func TestSaturatedScenarioLeavesNoRoomForAStream(t *testing.T) {
	freeBps := saturatedCapacityBps - plan.ComputeControlBps(saturatedCapacityBps)
	for _, entry := range NewSaturatedScenario(1).buildAssignments()[relayID].Streams {
		freeBps -= entry.Routes[0].ReservedBps
	}
	if freeBps < 0 || freeBps >= plan.ComputeReservedBps(streamRatesBps[0]) {
		t.Errorf("the link has %d bit/s unreserved", freeBps)
	}
}

// directIngress hands messages to an output after a fixed latency, and drops the one at dropIndex.
type directIngress struct {
	driver.Ingress
	endpoints        *endpoints
	output           driver.Output
	index, dropIndex int
}

func (d *directIngress) Offer(_ monotime.Time, message []byte) bool {
	if d.index++; d.index != d.dropIndex {
		d.output.Write(d.endpoints.arrivedAt, message)
	}
	return true
}

func TestEndpointsMeasureLatencyAndDetectLoss(t *testing.T) {
	const latency = 200 * time.Microsecond
	inputAddress, _ := endpoint.ParseInput(probe.FormatInputURL(1))
	outputAddress, _ := endpoint.ParseOutput(probe.FormatOutputURL(1, 1))
	for _, dropIndex := range []int{0, 5} {
		ends, now := newEndpoints(), monotime.Now().Add(time.Hour)
		ends.probes.SetRates(probe.Rates{1: stream{rateBps: 8e6}.getSenderRate()})
		input, _ := ends.OpenInput(now, nil, inputAddress)
		output, _ := ends.OpenOutput(now, nil, outputAddress)
		ingress := &directIngress{endpoints: ends, output: output, dropIndex: dropIndex}
		for range 20 {
			now = now.Add(time.Millisecond)
			ends.arrivedAt = now.Add(latency)
			input.Poll(now, ingress)
		}
		if err := ends.checkDelivery(); (err != nil) != (dropIndex > 0) {
			t.Errorf("checkDelivery = %v with dropIndex %d", err, dropIndex)
		}
		if lowest, highest := ends.latencies.Min(), ends.latencies.Max(); lowest != latency.Microseconds() || highest != lowest {
			t.Errorf("latencies are %d to %d us, expected %v", lowest, highest, latency)
		}
	}
}
