package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	minDuctSize, maxDuctSize = 2, 4
	// maxDuctAngle bounds the angle between two links of one duct, in radians.
	maxDuctAngle = math.Pi / 2
	// parallelDelayFactor is the delay of a second circuit, which takes another route, relative to the first.
	parallelDelayFactor = 1.2
)

// addDucts gives the relays, in a random order, one duct after another until there are ductCount.
func (b *backbone) addDucts(ductCount int, random *rand.Rand) error {
	// freeNeighbors holds the far ends of the links that leave each relay in no duct, in order of bearing.
	freeNeighbors := make([][]int, len(b.positions))
	for relay, neighbors := range b.neighbors {
		freeNeighbors[relay] = slices.SortedFunc(slices.Values(neighbors), func(first, second int) int {
			return cmp.Compare(b.computeBearing(relay, first), b.computeBearing(relay, second))
		})
	}
	b.ducts = map[relayPair][]string{}
	addedCount := 0
	for queue := random.Perm(len(b.positions)); len(queue) > 0 && addedCount != ductCount; queue = queue[1:] {
		relay := queue[0]
		// One link stays outside, so no duct partitions the backbone.
		maxSize := min(minDuctSize+random.IntN(maxDuctSize-minDuctSize+1), len(b.neighbors[relay])-1)
		members := b.findSimilarBearings(relay, freeNeighbors[relay], maxSize)
		if members == nil {
			continue
		}
		addedCount++
		for _, neighbor := range members {
			link := newRelayPair(relay, neighbor)
			b.ducts[link] = append(b.ducts[link], fmt.Sprint("duct-", addedCount))
		}
		freeNeighbors[relay] = slices.DeleteFunc(freeNeighbors[relay], func(neighbor int) bool { return slices.Contains(members, neighbor) })
		queue = append(queue, relay)
	}
	return checkRange("duct count", ductCount, 0, addedCount)
}

// findSimilarBearings returns the most neighbors, up to maxSize, that lie within maxDuctAngle
// as seen from relay, and among those the narrowest set. It returns nil if no two do.
func (b *backbone) findSimilarBearings(relay int, neighbors []int, maxSize int) (members []int) {
	circle, narrowestAngle := slices.Concat(neighbors, neighbors), maxDuctAngle
	for size := min(maxSize, len(neighbors)); size >= minDuctSize && members == nil; size-- {
		for first := range neighbors {
			angle := math.Mod(b.computeBearing(relay, circle[first+size-1])-b.computeBearing(relay, circle[first])+2*math.Pi, 2*math.Pi)
			if angle < narrowestAngle {
				members, narrowestAngle = circle[first:first+size], angle
			}
		}
	}
	return members
}

// computeBearing returns the direction in which the great circle leaves one relay for another, in radians from north.
func (b *backbone) computeBearing(from, to int) float64 {
	origin, target := b.positions[from], b.positions[to]
	cosine := origin.x*target.x + origin.y*target.y + origin.z*target.z
	return math.Atan2(origin.x*target.y-origin.y*target.x, target.z-origin.z*cosine)
}

// addParallelCircuits divides the capacity of circuitCount of the first backboneLinkCount links between two circuits. The second is in no duct.
func addParallelCircuits(network *api.Topology, backboneLinkCount, circuitCount int, random *rand.Rand) error {
	if err := checkRange("parallel circuit count", circuitCount, 0, min(backboneLinkCount, topology.MaxLinkCount-len(network.Links))); err != nil {
		return err
	}
	for _, index := range slices.Backward(slices.Sorted(slices.Values(random.Perm(backboneLinkCount)[:circuitCount]))) {
		first := &network.Links[index]
		first.CapacityMbps /= 2
		network.Links = slices.Insert(network.Links, index+1, api.TopologyLink{
			ID: first.A + "-" + first.B + "-2", A: first.A, B: first.B,
			CapacityMbps: first.CapacityMbps, DelayMs: math.Round(first.DelayMs*parallelDelayFactor*10) / 10,
		})
	}
	return nil
}
