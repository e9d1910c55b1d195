package topology

import (
	"math"

	"github.com/palomar-broadcast/treecast/api"
)

const bpsPerMbps = 1e6

// ConvertMbpsToBps rounds a rate in Mbit/s to integer bit/s.
func ConvertMbpsToBps(mbps float64) int64 { return int64(math.Round(mbps * bpsPerMbps)) }

// ConvertBpsToMbps returns a rate in Mbit/s.
func ConvertBpsToMbps(bps int64) float64 { return float64(bps) / bpsPerMbps }

// ScaleCapacities returns a copy of topology with every capacity multiplied by factor.
func ScaleCapacities(topology api.Topology, factor float64) api.Topology {
	scaled := cloneTopology(topology)
	for index := range scaled.Links {
		scaleLink(&scaled.Links[index], factor)
	}
	return scaled
}

// ScaleBackbone returns a copy of topology with each relay-to-relay capacity multiplied by factor.
func ScaleBackbone(topology api.Topology, factor float64) api.Topology {
	isRelay := make(map[string]bool, len(topology.Relays))
	for _, relay := range topology.Relays {
		isRelay[relay.ID] = true
	}
	scaled := cloneTopology(topology)
	for index, link := range scaled.Links {
		if isRelay[link.A] && isRelay[link.B] {
			scaleLink(&scaled.Links[index], factor)
		}
	}
	return scaled
}

func scaleLink(link *api.TopologyLink, factor float64) {
	link.CapacityMbps *= factor
	if link.ReverseCapacityMbps != nil {
		link.ReverseCapacityMbps = new(*link.ReverseCapacityMbps * factor)
	}
}
