package admission

import (
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// awaitsNativeReceivers reports whether gateway has more native receivers of stream than partner.
// Each connects to both, so one has yet to return to a partner that was away. h may be nil.
func (h *Health) awaitsNativeReceivers(gateway, partner topology.NodeIndex, stream *state.Stream) bool {
	countConnections := func(node topology.NodeIndex) int {
		for _, output := range h.GetReceiver(node, stream.Number).Outputs {
			if output.URL == endpoint.SchemeNative {
				return output.ConnectionCount
			}
		}
		return 0
	}
	return h != nil && !h.outage.ContainsNode(gateway) && countConnections(gateway) > countConnections(partner)
}
