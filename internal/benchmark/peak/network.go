package peak

import (
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// loadNetwork returns Palomar's network and the creates of its peak, or with a seed a generated network and peak of the same size.
func loadNetwork(seed uint64) (api.Topology, []workload.Event, error) {
	network, topologyErr := topology.Parse("palomar.topology.json", workload.PalomarTopology)
	events, workloadErr := workload.Parse("palomar-peak.jsonl", workload.PalomarPeak)
	creates := slices.DeleteFunc(events, func(event workload.Event) bool { return event.Op != workload.OpCreate })
	if err := errors.Join(topologyErr, workloadErr); err != nil || seed == 0 {
		return network, creates, err
	}
	traffic := generate.Traffic{StreamCount: len(creates)}
	requestRate := float64(len(creates)-1) / creates[len(creates)-1].AtSeconds
	network, err := generate.BuildTopology(generate.TopologyOptions{
		Seed: seed, Shape: generate.ShapeMesh, RelayCount: len(network.Relays), SiteCount: len(network.Sites),
		HomeCounts: []int{2}, Traffic: traffic,
	})
	if err != nil {
		return network, nil, err
	}
	creates, err = generate.BuildWorkload(network, generate.WorkloadOptions{Seed: seed, Traffic: traffic, RequestRate: requestRate})
	return network, creates, err
}
