package generate

import (
	"math/rand/v2"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// sampleCount is the number of traffic samples. Each cut is sized to the heaviest.
	sampleCount = 3
	// maxCutSetSize bounds the sets of nearby relays whose cuts are sized.
	maxCutSetSize = 16
	// A backbone link gets from minHeadroom to maxHeadroom times its share of its tightest cut.
	minHeadroom, maxHeadroom = 1.1, 2.0
	accessHeadroom           = 2
	chordCapacityRatio       = 0.1
	minCapacityMbps          = 100
)

// capacitySteps holds the capacities that can be leased, within one decade.
var capacitySteps = []float64{1, 1.5, 2, 2.5, 3, 4, 5, 6, 7.5}

// trafficSample is one draw of the peak's streams. A stream starts at its source's first home.
type trafficSample struct {
	ratesMbps    []float64
	sourceRelays []int
	// streamsByRelay holds, for each relay, the indices of the streams that its sites receive.
	streamsByRelay [][]int32
}

// trafficDemand summarizes the traffic that a topology is sized to.
type trafficDemand struct {
	samples []trafficSample
	// maxSiteMbps is the highest payload rate that one site sends or receives.
	maxSiteMbps float64
}

func sampleDemand(sampler *streamSampler, sites []site, relayCount int) trafficDemand {
	var demand trafficDemand
	for range sampleCount {
		sample := trafficSample{streamsByRelay: make([][]int32, relayCount)}
		sentMbps, receivedMbps := make([]float64, len(sites)), make([]float64, len(sites))
		for index := range int32(sampler.StreamCount) {
			stream := sampler.drawStream()
			sample.ratesMbps = append(sample.ratesMbps, stream.rateMbps)
			sample.sourceRelays = append(sample.sourceRelays, sites[stream.source].homes[0])
			sentMbps[stream.source] += stream.rateMbps
			for _, receiver := range stream.receivers {
				receivedMbps[receiver] += stream.rateMbps
				// Each home feeds the site alone when another one fails.
				for _, home := range sites[receiver].homes {
					sample.streamsByRelay[home] = append(sample.streamsByRelay[home], index)
				}
			}
		}
		for relay, streams := range sample.streamsByRelay {
			sample.streamsByRelay[relay] = slices.Compact(streams)
		}
		demand.samples = append(demand.samples, sample)
		demand.maxSiteMbps = max(demand.maxSiteMbps, slices.Max(sentMbps), slices.Max(receivedMbps))
	}
	return demand
}

func (d trafficDemand) sizeAccessLinks() float64 {
	return roundUpCapacity(d.maxSiteMbps * plan.OverheadFactor * accessHeadroom)
}

// computeIngressMbps returns the payload rate that must enter a set of relays.
func (d trafficDemand) computeIngressMbps(isMember []bool, members []int) float64 {
	highestMbps := 0.0
	for _, sample := range d.samples {
		totalMbps := 0.0
		isCounted := make([]bool, len(sample.ratesMbps))
		for _, relay := range members {
			for _, stream := range sample.streamsByRelay[relay] {
				if !isCounted[stream] && !isMember[sample.sourceRelays[stream]] {
					isCounted[stream] = true
					totalMbps += sample.ratesMbps[stream]
				}
			}
		}
		highestMbps = max(highestMbps, totalMbps)
	}
	return highestMbps
}

// sizeBackbone returns each link's capacity in Mbit/s. It uses no routing or protection
// scheme: the cut around each continent and each small set of nearby relays must carry
// the set's ingress after any one failure.
func sizeBackbone(network *backbone, demand trafficDemand, random *rand.Rand) map[relayPair]float64 {
	sharesMbps := map[relayPair]float64{}
	for _, region := range network.regions {
		raiseCutShares(sharesMbps, network, demand, region)
	}
	for relay := range network.positions {
		nearby := network.listNearbyRelays(relay, maxCutSetSize)
		for size := range nearby {
			raiseCutShares(sharesMbps, network, demand, nearby[:size+1])
		}
	}
	capacities := map[relayPair]float64{}
	for _, link := range network.links {
		shareMbps := sharesMbps[link]
		if network.chords[link] {
			shareMbps = chordCapacityRatio * sharesMbps[network.links[0]]
		}
		headroom := minHeadroom + (maxHeadroom-minHeadroom)*random.Float64()
		capacities[link] = roundUpCapacity(shareMbps * plan.OverheadFactor * headroom)
	}
	return capacities
}

// raiseCutShares divides the ingress of members equally over the links of their cut that
// survive the worst failure of an outside relay or a duct, and raises sharesMbps to that share.
func raiseCutShares(sharesMbps map[relayPair]float64, network *backbone, demand trafficDemand, members []int) {
	isMember := make([]bool, len(network.positions))
	for _, relay := range members {
		isMember[relay] = true
	}
	var cut []relayPair
	linkCounts, failedLinkCount := map[int]int{}, 0
	for _, relay := range members {
		for _, neighbor := range network.neighbors[relay] {
			if !isMember[neighbor] {
				cut = append(cut, newRelayPair(relay, neighbor))
				linkCounts[neighbor]++
				failedLinkCount = max(failedLinkCount, linkCounts[neighbor])
			}
		}
	}
	ductLinkCounts := map[string]int{}
	for _, link := range cut {
		for _, duct := range network.ducts[link] {
			ductLinkCounts[duct]++
			failedLinkCount = max(failedLinkCount, ductLinkCounts[duct])
		}
	}
	shareMbps := demand.computeIngressMbps(isMember, members) / float64(max(1, len(cut)-failedLinkCount))
	for _, link := range cut {
		sharesMbps[link] = max(sharesMbps[link], shareMbps)
	}
}

func roundUpCapacity(mbps float64) float64 {
	for decade := float64(minCapacityMbps); ; decade *= 10 {
		for _, step := range capacitySteps {
			if step*decade >= mbps {
				return step * decade
			}
		}
	}
}
