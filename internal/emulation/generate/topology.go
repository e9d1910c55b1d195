// Package generate builds synthetic topologies and workloads. Equal options give
// equal results.
//
// Sites are ranked by their order in the topology: earlier sites send and receive
// more streams. Link capacities are sized to samples of the same traffic model that
// are independent of every generated workload.
package generate

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Shape is the structure of a generated backbone. Every shape is 2-connected.
type Shape string

// Shapes.
const (
	ShapeMesh  Shape = "mesh"  // one continent: links between near relays, and express links between hubs
	ShapeRing  Shape = "ring"  // one ring, with chords of a tenth of its capacity
	ShapeOcean Shape = "ocean" // meshes on two or three continents, joined by a few long links
)

// Each use of a seed has its own PCG stream, so that the sequences are independent.
const (
	topologyRandomStream = iota + 1
	workloadRandomStream
	circuitRandomStream
)

const minRingSize = 3

// TopologyOptions describes a topology to generate.
type TopologyOptions struct {
	Seed       uint64
	Shape      Shape
	RelayCount int
	// LinkCount is the number of backbone links. Zero selects a default for the shape.
	LinkCount int
	SiteCount int
	// DuctCount is the number of risk groups, each of links that leave one relay in similar directions.
	DuctCount int
	// ParallelCircuitCount is the number of backbone links that get a second circuit.
	ParallelCircuitCount int
	// HomeCounts holds the numbers of access links that a site may have. Each site draws one element.
	HomeCounts []int
	// Traffic is the peak load that the capacities are sized to.
	Traffic Traffic
}

// BuildTopology generates a topology.
func BuildTopology(options TopologyOptions) (api.Topology, error) {
	if err := options.validate(); err != nil {
		return api.Topology{}, err
	}
	random := rand.New(rand.NewPCG(options.Seed, topologyRandomStream))
	sampler, err := newStreamSampler(options.Traffic, options.SiteCount, random)
	if err != nil {
		return api.Topology{}, err
	}
	network, err := buildBackbone(options, random)
	if err != nil {
		return api.Topology{}, err
	}
	circuitRandom := rand.New(rand.NewPCG(options.Seed, circuitRandomStream))
	if err := network.addDucts(options.DuctCount, circuitRandom); err != nil {
		return api.Topology{}, err
	}
	sites := buildSites(network, options, random)
	demand := sampleDemand(sampler, sites, options.RelayCount)
	result := assembleTopology(network, sites, sizeBackbone(network, demand, random), demand.sizeAccessLinks())
	err = addParallelCircuits(&result, len(network.links), options.ParallelCircuitCount, circuitRandom)
	return result, err
}

func (o TopologyOptions) validate() error {
	minRelayCount := minRingSize
	switch o.Shape {
	case ShapeMesh, ShapeRing:
	case ShapeOcean:
		minRelayCount = 2 * minRingSize
	default:
		return fmt.Errorf("shape is %q, must be %s, %s or %s", o.Shape, ShapeMesh, ShapeRing, ShapeOcean)
	}
	if err := checkRange("relay count", o.RelayCount, minRelayCount, topology.MaxRelayCount); err != nil {
		return err
	}
	if err := checkRange("site count", o.SiteCount, minSiteCount, topology.MaxNodeCount-o.RelayCount); err != nil {
		return err
	}
	if len(o.HomeCounts) == 0 || slices.Min(o.HomeCounts) < 1 || slices.Max(o.HomeCounts) > minRingSize {
		return fmt.Errorf("home counts are %v, must each be from 1 to %d", o.HomeCounts, minRingSize)
	}
	return checkRange("link count", o.LinkCount, 0, topology.MaxLinkCount-o.SiteCount*slices.Max(o.HomeCounts))
}

func checkRange[Number int | float64](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, must be from %v to %v", name, value, minimum, maximum)
}

type site struct {
	position position
	// homes holds the relays of the site's access links.
	homes []int
}

// buildSites deals the sites to the relays in turn, and homes each also on the relays nearest to it.
func buildSites(network *backbone, options TopologyOptions, random *rand.Rand) []site {
	allRelays := slices.Concat(network.regions...)
	sites := make([]site, options.SiteCount)
	for index := range sites {
		homes := []int{index % options.RelayCount}
		location := network.positions[homes[0]].drawNearby(random)
		for range options.HomeCounts[random.IntN(len(options.HomeCounts))] - 1 {
			home, _ := network.findNearest(location, allRelays, func(relay int) bool { return !slices.Contains(homes, relay) })
			homes = append(homes, home)
		}
		sites[index] = site{position: location, homes: homes}
	}
	return sites
}

func assembleTopology(network *backbone, sites []site, backboneMbps map[relayPair]float64, accessMbps float64) api.Topology {
	var result api.Topology
	for relay, location := range network.positions {
		result.Relays = append(result.Relays, location.buildNode(fmt.Sprintf("r%d", relay+1)))
	}
	for _, link := range network.links {
		result.Links = append(result.Links, api.TopologyLink{
			A: result.Relays[link.low].ID, B: result.Relays[link.high].ID, RiskGroups: network.ducts[link],
			CapacityMbps: backboneMbps[link], DelayMs: computeDelayMs(network.positions[link.low], network.positions[link.high]),
		})
	}
	for index, site := range sites {
		id := fmt.Sprintf("%s-%d", result.Relays[site.homes[0]].ID, index/len(result.Relays)+1)
		result.Sites = append(result.Sites, site.position.buildNode(id))
		for _, home := range site.homes {
			result.Links = append(result.Links, api.TopologyLink{
				A: id, B: result.Relays[home].ID,
				CapacityMbps: accessMbps, DelayMs: computeDelayMs(site.position, network.positions[home]),
			})
		}
	}
	return result
}
