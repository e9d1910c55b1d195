package generate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	meshLinksPerRelay = 3
	relaysPerChord    = 3
	// relaysPerHub selects the first relays of a region, which serve the largest sites, as hubs.
	relaysPerHub = 6
	// oceanLinkCount is the number of links between two continents. They share no relay.
	oceanLinkCount = 3
	// threeContinentRelayCount is the smallest ocean backbone that spans three continents.
	threeContinentRelayCount = 18
)

// relayPair identifies a backbone link.
type relayPair struct{ low, high int }

func newRelayPair(a, b int) relayPair { return relayPair{min(a, b), max(a, b)} }

// backbone is a relay graph under construction. A relay is an index into positions.
type backbone struct {
	positions []position
	// regions holds the relays of each continent.
	regions [][]int
	links   []relayPair
	// neighbors is the adjacency list of the links that are not chords.
	neighbors [][]int
	chords    map[relayPair]bool
	// ducts holds the names of the ducts that each link is in: at most one at each end.
	ducts map[relayPair][]string
}

func buildBackbone(options TopologyOptions, random *rand.Rand) (*backbone, error) {
	network := createRelays(options.Shape, options.RelayCount, random)
	network.addOceanLinks()
	maxLinkCount := len(network.links)
	for _, region := range network.regions {
		network.addCycle(region)
		maxLinkCount += len(region) * (len(region) - 1) / 2
	}
	defaultLinkCount := meshLinksPerRelay * options.RelayCount
	if options.Shape == ShapeRing {
		defaultLinkCount = options.RelayCount + options.RelayCount/relaysPerChord
	}
	linkCount := cmp.Or(options.LinkCount, min(defaultLinkCount, maxLinkCount))
	if err := checkRange("link count", linkCount, len(network.links), maxLinkCount); err != nil {
		return nil, err
	}
	if options.Shape == ShapeRing {
		network.addChords(linkCount, random)
		return network, nil
	}
	var hubGroups [][]int
	for _, region := range network.regions {
		hubGroups = append(hubGroups, region[:len(region)/relaysPerHub])
	}
	network.addNearestLinks(hubGroups, len(network.links)+(linkCount-len(network.links))/relaysPerHub)
	network.addNearestLinks(network.regions, linkCount)
	return network, nil
}

// createRelays returns a backbone without links.
func createRelays(shape Shape, relayCount int, random *rand.Rand) *backbone {
	regionCount := 1
	if shape == ShapeOcean {
		regionCount = 2
		if relayCount >= threeContinentRelayCount {
			regionCount = 3
		}
	}
	network := &backbone{regions: make([][]int, regionCount), neighbors: make([][]int, relayCount), chords: map[relayPair]bool{}}
	for relay, ringIndex := range random.Perm(relayCount) {
		region := relay % regionCount
		location := continents[region].drawPosition(random)
		if shape == ShapeRing {
			// A ring spans the second, smaller continent, so that a detour around it meets the gap limit.
			location = continents[1].getEllipsePosition(float64(ringIndex) / float64(relayCount))
		}
		network.positions = append(network.positions, location)
		network.regions[region] = append(network.regions[region], relay)
	}
	return network
}

func (b *backbone) addLink(first, second int) {
	b.links = append(b.links, newRelayPair(first, second))
	b.neighbors[first] = append(b.neighbors[first], second)
	b.neighbors[second] = append(b.neighbors[second], first)
}

func (b *backbone) computeDistance(first, second int) float64 {
	return computeChord(b.positions[first], b.positions[second])
}

// findNearest returns the eligible candidate that is nearest to origin.
func (b *backbone) findNearest(origin position, candidates []int, isEligible func(relay int) bool) (nearest int, found bool) {
	shortest := math.Inf(1)
	for _, relay := range candidates {
		if distance := computeChord(origin, b.positions[relay]); distance < shortest && isEligible(relay) {
			nearest, shortest, found = relay, distance, true
		}
	}
	return nearest, found
}

// addCycle makes relays 2-connected with a short Hamiltonian cycle, built by cheapest insertion.
func (b *backbone) addCycle(relays []int) {
	cycle := slices.Clone(relays[:minRingSize])
	for _, relay := range relays[minRingSize:] {
		bestIndex, bestCost := 0, math.Inf(1)
		for index, previous := range cycle {
			next := cycle[(index+1)%len(cycle)]
			if cost := b.computeDistance(previous, relay) + b.computeDistance(relay, next) - b.computeDistance(previous, next); cost < bestCost {
				bestIndex, bestCost = index, cost
			}
		}
		cycle = slices.Insert(cycle, bestIndex+1, relay)
	}
	for index, relay := range cycle {
		b.addLink(relay, cycle[(index+1)%len(cycle)])
	}
}

// addNearestLinks links each relay in turn to the nearest non-neighbor in its group,
// until the backbone has linkCount links or every group is a complete graph.
func (b *backbone) addNearestLinks(groups [][]int, linkCount int) {
	for previousCount := -1; previousCount < len(b.links); {
		previousCount = len(b.links)
		for _, group := range groups {
			for _, relay := range group {
				if len(b.links) >= linkCount {
					return
				}
				isEligible := func(other int) bool { return other != relay && !slices.Contains(b.neighbors[relay], other) }
				if nearest, found := b.findNearest(b.positions[relay], group, isEligible); found {
					b.addLink(relay, nearest)
				}
			}
		}
	}
}

// addOceanLinks joins each pair of regions at relays on their facing coasts.
func (b *backbone) addOceanLinks() {
	for index, region := range b.regions {
		for _, otherRegion := range b.regions[:index] {
			isUsed := map[int]bool{}
			isUnused := func(relay int) bool { return !isUsed[relay] }
			for range oceanLinkCount {
				near, _ := b.findNearest(b.positions[otherRegion[0]], region, isUnused)
				far, _ := b.findNearest(b.positions[near], otherRegion, isUnused)
				isUsed[near], isUsed[far] = true, true
				b.addLink(near, far)
			}
		}
	}
}

// addChords links random pairs of relays until the backbone has linkCount links.
func (b *backbone) addChords(linkCount int, random *rand.Rand) {
	for len(b.links) < linkCount {
		chord := newRelayPair(random.IntN(len(b.positions)), random.IntN(len(b.positions)))
		if chord.low != chord.high && !b.chords[chord] && !slices.Contains(b.neighbors[chord.low], chord.high) {
			b.chords[chord] = true
			b.links = append(b.links, chord)
		}
	}
}

// listNearbyRelays returns the first count relays in breadth-first order from origin.
func (b *backbone) listNearbyRelays(origin, count int) []int {
	relays := []int{origin}
	for index := 0; index < len(relays); index++ {
		for _, neighbor := range b.neighbors[relays[index]] {
			if len(relays) < count && !slices.Contains(relays, neighbor) {
				relays = append(relays, neighbor)
			}
		}
	}
	return relays
}
