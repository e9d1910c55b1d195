package state

import (
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// IsAffectedByGatewayDrain is drain.AppliesTo, except that a drain without an end is expected to end before the dormant bookings start.
func IsAffectedByGatewayDrain(stream *Stream, drain Drain) bool {
	return drain.AppliesTo(stream) && (stream.IsInTables() || (!drain.EndAt.IsZero() && !stream.IsPreempted()))
}

// ListDrainedGateways returns the gateways of pairs that drains allow to be powered off while stream runs.
func ListDrainedGateways(graph *topology.Graph, drains []Drain, stream *Stream) (gateways []topology.NodeIndex) {
	for _, drain := range drains {
		target, _ := graph.FindFailure(drain.Target)
		for _, element := range graph.Elements(target) {
			if gateway, _ := graph.FailedNode(element); graph.IsGatewayFailure(element) && graph.HasPartner(gateway) && IsAffectedByGatewayDrain(stream, drain) {
				gateways = append(gateways, gateway)
			}
		}
	}
	return gateways
}

// ListRequiredDrainedGateways returns the gateways that stream depends on and that may be powered off now, each once.
func (s *State) ListRequiredDrainedGateways(stream *Stream) []topology.NodeIndex {
	graph := s.graph
	gateways := slices.DeleteFunc(ListDrainedGateways(graph, s.metadata.Drains, stream), func(gateway topology.NodeIndex) bool {
		return !s.IsElementDrained(graph.NodeFailure(gateway)) || DescribeGatewayDependency(graph, stream, gateway) == ""
	})
	slices.Sort(gateways)
	return slices.Compact(gateways)
}

// listDrainedGatewayWarnings has a sentence for each drained gateway without which stream would lose its input or an output.
func (s *State) listDrainedGatewayWarnings(stream *Stream) (warnings []string) {
	graph := s.graph
	for _, gateway := range s.ListRequiredDrainedGateways(stream) {
		warnings = append(warnings, fmt.Sprintf("gateway %s is drained, and has %s", graph.NodeID(gateway), DescribeGatewayDependency(graph, stream, gateway)))
	}
	return warnings
}

// DescribeGatewayDependency names what gateway has of stream that its partner cannot replace, or returns "".
func DescribeGatewayDependency(graph *topology.Graph, stream *Stream, gateway topology.NodeIndex) string {
	switch source, backup := graph.ResolveSources(stream.Spec.Source, stream.Spec.BackupSource); {
	case source == gateway && (backup == topology.NoNode || backup == gateway):
		return "the stream's only input"
	case HasUnpairedOutputs(graph, stream, gateway):
		return "outputs under its own id while its partner has none"
	}
	return ""
}

// HasUnpairedOutputs reports whether gateway has outputs of its own, and its partner has none.
func HasUnpairedOutputs(graph *topology.Graph, stream *Stream, gateway topology.NodeIndex) bool {
	partner, _ := graph.FindPartner(gateway)
	return len(GetOwnOutputs(graph, stream, gateway)) > 0 && len(GetOwnOutputs(graph, stream, partner)) == 0
}

// GetOwnOutputs returns the URLs that only gateway sends. A gateway with its site's id has none, because those under that id move with the lease.
func GetOwnOutputs(graph *topology.Graph, stream *Stream, gateway topology.NodeIndex) api.URLList {
	if id := graph.NodeID(gateway); graph.Site(graph.NodeSite(gateway)).ID != id {
		return stream.Spec.Outputs[id]
	}
	return nil
}
