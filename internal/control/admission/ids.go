package admission

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxFormattedIDCount keeps an event's message short, whatever the fan-out.
const maxFormattedIDCount = 5

// subtractIDs returns the distinct elements of ids that are not in excluded, in their order.
func subtractIDs[ID comparable](ids, excluded []ID) []ID {
	isExcluded := make(map[ID]bool, len(ids)+len(excluded))
	for _, id := range excluded {
		isExcluded[id] = true
	}
	var remaining []ID
	for _, id := range ids {
		if !isExcluded[id] {
			isExcluded[id] = true
			remaining = append(remaining, id)
		}
	}
	return remaining
}

func formatIDs(ids []string) string {
	if len(ids) <= maxFormattedIDCount {
		return strings.Join(ids, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(ids[:maxFormattedIDCount], ", "), len(ids)-maxFormattedIDCount)
}

func listNodeIDs(graph *topology.Graph, nodes []topology.NodeIndex) []string {
	ids := make([]string, len(nodes))
	for offset, node := range nodes {
		ids[offset] = graph.NodeID(node)
	}
	return ids
}

// mergeIDs returns the sorted union of a and b.
func mergeIDs(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
