package admission

import (
	"slices"
	"strings"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxCachedExclusionCount bounds the sets of drains that a reachabilityCache keeps from earlier reads.
const maxCachedExclusionCount = 16

// reachabilityCache keeps the searches of ListRecoveringStreams for as long as the outage is the same, because each
// status would otherwise repeat thousands of them. The zero value is ready to use. Its methods and their results require mutex.
type reachabilityCache struct {
	mutex  sync.Mutex
	graph  *topology.Graph
	outage *coverage.Outage
	// byExcluded is keyed by the ids of what is unavailable besides outage.
	byExcluded map[string]reachability
}

// selectOutage discards the results for any other graph or outage.
func (c *reachabilityCache) selectOutage(graph *topology.Graph, outage *coverage.Outage) {
	if graph != c.graph || !slices.Equal(outage.IDs(), c.outage.IDs()) || len(c.byExcluded) > maxCachedExclusionCount {
		c.graph = graph
		c.outage = outage
		c.byExcluded = map[string]reachability{}
	}
}

func (c *reachabilityCache) getReachability(excluded *coverage.Outage) reachability {
	key := strings.Join(excluded.IDs(), " ")
	paths, found := c.byExcluded[key]
	if !found {
		paths = newReachability(c.graph, c.outage.Union(excluded))
		c.byExcluded[key] = paths
	}
	return paths
}
