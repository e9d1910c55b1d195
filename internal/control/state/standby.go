package state

import (
	"math"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// standbyCache holds the standby feeds of a stream's plans, because the entry of each
// node needs them. They depend on this build's budgets, so they are not replicated.
type standbyCache struct {
	mutex sync.Mutex
	graph *topology.Graph
	feeds map[*plan.Plan]map[topology.NodeIndex]time.Duration
}

// getStandbyRank returns nodeapi.Route.StandbyRank for a node of one of stream's plans.
func (s *State) getStandbyRank(stream *Stream, p *plan.Plan, node topology.NodeIndex) uint8 {
	cache := &stream.timing.standby
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.graph != s.graph || len(cache.feeds) > 2*len(stream.Generations)+1 {
		cache.graph, cache.feeds = s.graph, map[*plan.Plan]map[topology.NodeIndex]time.Duration{}
	}
	if cache.feeds[p] == nil {
		cache.feeds[p] = p.ComputeStandbyFeeds(s.graph)
	}
	roundTrip, hasFeed := cache.feeds[p][node]
	if !hasFeed {
		return 0
	}
	return uint8(min(1+roundTrip.Milliseconds(), math.MaxUint8))
}
