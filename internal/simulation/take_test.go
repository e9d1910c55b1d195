package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// thinCircuitMbps holds one stream of encoderRateMbps, and has too little idle capacity for a fifth of another.
	thinCircuitMbps = 1.5
	maxTakePause    = 300 * time.Millisecond
)

// region is a network in which the stream "network" feeds affiliates on thin circuits, and "game" feeds only the site monitor.
// The last two affiliates have the label region=west, and the others region=east.
type region struct {
	*testing.T
	network   *Network
	equipment Equipment
	// outputs is keyed by site.
	outputs map[string]*oracle.Output
	eastIDs []string
}

type regionOptions struct {
	eastCount                       int
	hasPairs                        bool
	networkLatencyMs, gameLatencyMs float64
}

func generateRegion(options regionOptions) (description api.Topology) {
	random := rand.New(rand.NewPCG(1, 2))
	const relayCount = 6
	getRelayID := func(index int) string { return fmt.Sprint("r", index%relayCount) }
	for index := range relayCount {
		description.Relays = append(description.Relays, api.TopologyNode{ID: getRelayID(index)})
		description.Links = append(description.Links, api.TopologyLink{A: getRelayID(index), B: getRelayID(index + 1), CapacityMbps: 100, DelayMs: 8})
	}
	addSite := func(id, label string, capacityMbps float64) {
		home := random.IntN(relayCount)
		description.Sites = append(description.Sites, api.TopologyNode{ID: id, Labels: map[string]string{"region": label}})
		for _, relay := range []int{home, home + 1} {
			description.Links = append(description.Links, api.TopologyLink{A: id, B: getRelayID(relay), CapacityMbps: capacityMbps, DelayMs: 1 + 4*random.Float64()})
		}
	}
	for _, id := range []string{"hq", "stadium", "studio", "monitor"} {
		addSite(id, "none", 100)
	}
	var pairIDs []string
	for index := range options.eastCount {
		addSite(fmt.Sprint("east", index), "east", thinCircuitMbps)
		pairIDs = append(pairIDs, fmt.Sprint("east", index))
	}
	addSite("west0", "west", thinCircuitMbps)
	addSite("west1", "west", thinCircuitMbps)
	if options.hasPairs {
		return topology.ConvertToPairs(description, pairIDs...)
	}
	return description
}

func startRegion(t *testing.T, options regionOptions) *region {
	t.Helper()
	r := &region{T: t, outputs: map[string]*oracle.Output{}}
	r.equipment.Decoders = map[uint16]*oracle.Output{}
	r.network = startNetworkWithOptions(t, generateRegion(options), Options{Seed: 1, Equipment: &r.equipment})
	for index := range options.eastCount {
		r.eastIDs = append(r.eastIDs, fmt.Sprint("east", index))
	}
	r.createStream("network", "hq", options.networkLatencyMs, append(slices.Clone(r.eastIDs), "west0", "west1")...)
	r.createStream("game", "stadium", options.gameLatencyMs, "monitor")
	return r
}

// createStream gives each of receiverIDs that has none an output, and returns once the stream has reached those.
func (r *region) createStream(id, sourceID string, latencyMs float64, receiverIDs ...string) {
	r.Helper()
	inputPort := uint16(5000 + len(r.equipment.Encoders))
	r.equipment.Encoders = append(r.equipment.Encoders, &Encoder{Programme: &oracle.Programme{Name: id}, Ports: [2]uint16{inputPort}})
	spec := api.StreamSpec{
		Source: sourceID, Receivers: receiverIDs, RateMbps: encoderRateMbps, BurstMs: new(100.0), LatencyMs: &latencyMs,
		Input: fmt.Sprint("udp://127.0.0.1:", inputPort), Outputs: map[string]api.URLList{},
	}
	for _, site := range receiverIDs {
		if port := uint16(6000 + len(r.outputs)); r.outputs[site] == nil {
			r.outputs[site] = &oracle.Output{Name: site}
			r.equipment.Decoders[port] = r.outputs[site]
			spec.Outputs[site] = api.URLList{fmt.Sprint("udp://127.0.0.1:", port)}
		}
	}
	submitRequest(r, r.network, admission.CreateStream{ID: id, Spec: spec})
	waitUntilActive(r, r.network)
	r.network.Run(time.Duration(latencyMs)*time.Millisecond + time.Second)
}

func (r *region) sendRequest(request admission.Request) {
	r.Helper()
	if err := r.network.Request(request); err != nil {
		r.Fatalf("%+v: %v", request, err)
	}
}

func newTake(id string, receivers ...string) admission.TakeStream {
	return admission.TakeStream{ID: id, Spec: api.TakeSpec{Receivers: receivers}}
}

// checkOutput requires that the output of a site has carried the programmes in expected in turn, without
// a repetition, a loss within one turn or a pause above maxPause. It returns the first delivery of each turn, and the longest pause.
func (r *region) checkOutput(siteID string, maxPause time.Duration, expected ...string) (starts []oracle.Delivery, longestPause time.Duration) {
	r.Helper()
	var names []string
	latestIndices := map[*oracle.Programme]int{}
	deliveries := r.outputs[siteID].Deliveries
	for index, delivery := range deliveries {
		previous := deliveries[max(index-1, 0)]
		if index == 0 || delivery.Programme != previous.Programme {
			names = append(names, delivery.Programme.Name)
			starts = append(starts, delivery)
		} else if delivery.Index != previous.Index+1 {
			r.Errorf("%s got %v after %v", siteID, delivery, previous)
		}
		if latest, found := latestIndices[delivery.Programme]; found && delivery.Index <= latest {
			r.Errorf("%s got %v again", siteID, delivery)
		}
		latestIndices[delivery.Programme] = delivery.Index
		if delivery.At-previous.At > maxPause {
			r.Logf("%s got %v after %v", siteID, delivery, previous)
		}
		longestPause = max(longestPause, delivery.At-previous.At)
	}
	longestPause = max(longestPause, r.network.Elapsed()-deliveries[len(deliveries)-1].At)
	if !slices.Equal(names, expected) || longestPause > maxPause {
		r.Fatalf("%s carried %v with a pause of %v, expected %v with at most %v; the turns began with %v", siteID, names, longestPause, expected, maxPause, starts)
	}
	return starts, longestPause
}

// checkBystanders requires that the sites outside the take have had every message at its time, and that no invariant has failed.
func (r *region) checkBystanders() {
	r.Helper()
	r.checkOutput("west0", encoderSpacing+2*Period, "network")
	r.checkOutput("west1", encoderSpacing+2*Period, "network")
	r.checkOutput("monitor", encoderSpacing+2*Period, "game")
	if violations := r.network.Violations(); len(violations) > 0 {
		r.Error(strings.Join(violations, "\n"))
	}
}
