package relayload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	relayID = "relay"
	linkMTU = 1500
	// ampleCapacityBps is the capacity of a link that must not be the bottleneck.
	ampleCapacityBps = 10e9

	// The busiest relay of the Palomar example has about minSinkCount children, and half as many parents.
	minSinkCount = 12
	// maxSinkBps keeps the gateways, which have one event loop each, from being the bottleneck.
	maxSinkBps = 2e9
	maxFanOut  = 10

	saturatedCapacityBps = 1e9
	// One stream in greedyInterval sends greedyFactor times its rate on a saturated link.
	greedyInterval = 8
	greedyFactor   = 10
)

// streamRatesBps is drawn from uniformly, so slow streams are the most common.
var streamRatesBps = []int64{2e6, 2e6, 3e6, 3e6, 4e6, 5e6, 6e6, 8e6, 12e6, 25e6}

// Scenario is the traffic of a star: sources, one relay, and sinks.
type Scenario struct {
	streams         []stream
	sinkCapacityBps int64
	idleLinkCount   int
}

type stream struct {
	source   string
	sinks    []string
	rateBps  int64
	isGreedy bool
	// messageBytes and minMessageBytes are those of probe.Rate.
	messageBytes, minMessageBytes int
}

// NewIdleScenario returns linkCount links without a stream.
func NewIdleScenario(linkCount int) Scenario {
	return Scenario{sinkCapacityBps: ampleCapacityBps, idleLinkCount: linkCount}
}

// NewBusyScenario returns streamCount streams of uneven rates and fan-outs whose
// payload leaves the relay at outputBps in all, to sinkCount sinks. With zero, it selects that number.
func NewBusyScenario(seed uint64, streamCount, sinkCount int, outputBps float64) Scenario {
	sinkCount = cmp.Or(sinkCount, max(minSinkCount, int(math.Ceil(outputBps/maxSinkBps))))
	random := rand.New(rand.NewPCG(seed, 0))
	streams, totalBps := make([]stream, streamCount), 0.0
	for index := range streams {
		added := &streams[index]
		added.source, added.rateBps = fmt.Sprintf("source-%d", random.IntN(max(sinkCount/2, 1))), drawRate(random)
		fanOut := min(int(math.Pow(maxFanOut, random.Float64())), sinkCount) // log-uniform, 3.4 on average
		for _, sinkIndex := range random.Perm(sinkCount)[:fanOut] {
			added.sinks = append(added.sinks, fmt.Sprintf("sink-%d", sinkIndex))
		}
		totalBps += float64(added.rateBps) * float64(fanOut)
	}
	for index := range streams {
		streams[index].rateBps = int64(float64(streams[index].rateBps) * outputBps / totalBps)
	}
	return Scenario{streams: streams, sinkCapacityBps: ampleCapacityBps}
}

// NewSaturatedScenario reserves the link to one sink to its limit. Some of the
// streams send far above their rates, unpoliced, and take all idle capacity.
func NewSaturatedScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	scenario := Scenario{sinkCapacityBps: saturatedCapacityBps}
	freeBps := saturatedCapacityBps - plan.ComputeControlBps(saturatedCapacityBps)
	for freeBps >= plan.ComputeReservedBps(streamRatesBps[0]) {
		if rateBps := drawRate(random); plan.ComputeReservedBps(rateBps) <= freeBps {
			freeBps -= plan.ComputeReservedBps(rateBps)
			isGreedy := len(scenario.streams)%greedyInterval == 0
			scenario.streams = append(scenario.streams, stream{
				source: fmt.Sprintf("source-greedy-%t", isGreedy), sinks: []string{"sink"}, rateBps: rateBps, isGreedy: isGreedy,
			})
		}
	}
	return scenario
}

func drawRate(random *rand.Rand) int64 { return streamRatesBps[random.IntN(len(streamRatesBps))] }

func (s Scenario) estimateMemoryBytes() int {
	size := len(s.buildAssignments()) * prefault.NodeBytes
	for _, current := range s.streams {
		size += prefault.EstimateLogBytes(1.1 * float64(current.rateBps)) // at the source, and a tenth of that at the relay
	}
	return size
}

// buildAssignments returns each node's table, without addresses, and its senders' rates.
func (s Scenario) buildAssignments() map[string]*assignment {
	relay := &assignment{}
	assignments := map[string]*assignment{relayID: relay}
	addEndpoint := func(id string, capacityBps int64, entries ...nodeapi.Stream) *assignment {
		if assignments[id] == nil {
			assignments[id] = &assignment{Links: []nodeapi.Link{{Peer: relayID, CapacityBps: capacityBps, MTU: linkMTU}}, Rates: probe.Rates{}}
			relay.Links = append(relay.Links, nodeapi.Link{Peer: id, CapacityBps: capacityBps, MTU: linkMTU})
		}
		assignments[id].Streams = append(assignments[id].Streams, entries...)
		return assignments[id]
	}
	for index := range s.idleLinkCount {
		addEndpoint(fmt.Sprint("idle-", index), s.sinkCapacityBps)
	}
	for index, current := range s.streams {
		number := uint32(index + 1)
		relay.Streams = append(relay.Streams, current.buildEntry(number, current.source, current.sinks))

		entry := current.buildEntry(number, "", []string{relayID})
		entry.Input = &nodeapi.Input{URL: probe.FormatInputURL(number)}
		addEndpoint(current.source, ampleCapacityBps, entry).Rates[number] = current.getSenderRate()

		entry = current.buildEntry(number, relayID, nil)
		entry.Output = &nodeapi.Output{Mode: api.ModeReliable, URLs: []string{probe.FormatOutputURL(number, number)}}
		if current.isGreedy {
			entry.Output = &nodeapi.Output{Mode: api.ModeBestEffort}
		}
		for _, sink := range current.sinks {
			addEndpoint(sink, s.sinkCapacityBps, entry)
		}
	}
	return assignments
}

func (s stream) buildEntry(number uint32, parent string, children []string) nodeapi.Stream {
	return nodeapi.Stream{
		Number: number, ID: fmt.Sprint("stream-", number), RateBps: s.rateBps, Burst: time.Second, MTU: linkMTU,
		Routes: []nodeapi.Route{{Generation: 1, ReservedBps: plan.ComputeReservedBps(s.rateBps), PrimaryParent: parent, PrimaryChildren: children}},
	}
}

func (s stream) getSenderRate() probe.Rate {
	rate := probe.Rate{StreamBps: float64(s.rateBps), Factor: 1, MessageBytes: s.messageBytes, MinMessageBytes: s.minMessageBytes}
	if s.isGreedy {
		rate.Factor = greedyFactor
	}
	return rate
}
