package coverage

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ReservationCache keeps the streams' reservations on the contended links from one call of AssignUncoveredArcs to the
// next, so that a call computes those of the changed streams only. The zero value is ready to use. It is not safe for concurrent use.
type ReservationCache struct {
	// RunTasks, unless nil, calls task with each index below count, in any order or concurrently.
	RunTasks func(count int, task func(index int))
	// entries is keyed by the plan of the newest generation.
	entries map[*plan.Plan]*cachedReservations
}

type cachedReservations struct {
	generations []plan.Generation
	// reservations has the arcs of links, which is sorted.
	links        []topology.LinkIndex
	reservations plan.Reservations
}

// listContended returns the reservations of each of streams on the arcs for which isContended is true.
func (c *ReservationCache) listContended(graph *topology.Graph, streams [][]plan.Generation, isContended []bool) []plan.Reservations {
	entries, results := make([]*cachedReservations, len(streams)), make([]plan.Reservations, len(streams))
	isOnContendedLink := make([]bool, len(isContended))
	for arc := range topology.ArcIndex(len(isContended)) {
		isOnContendedLink[arc] = isContended[arc] || isContended[arc.Reverse()]
	}
	c.forEachIndex(len(streams), func(offset int) {
		generations := streams[offset]
		links := listContendedLinks(generations, isOnContendedLink)
		if len(links) == 0 {
			return
		}
		entry := c.entries[generations[len(generations)-1].Plan]
		isMissing := func(link topology.LinkIndex) bool { return !slices.Contains(entry.links, link) }
		if entry == nil || !slices.Equal(entry.generations, generations) || slices.ContainsFunc(links, isMissing) {
			entry = &cachedReservations{generations, links, plan.ComputeSelectedReservations(graph, isOnContendedLink, generations...)}
		}
		entries[offset] = entry
		results[offset] = slices.DeleteFunc(slices.Clone(entry.reservations), func(r plan.ArcReservation) bool { return !isContended[r.Arc] })
	})
	c.entries = make(map[*plan.Plan]*cachedReservations, len(c.entries))
	for _, entry := range entries {
		if entry != nil {
			c.entries[entry.generations[len(entry.generations)-1].Plan] = entry
		}
	}
	return results
}

func (c *ReservationCache) forEachIndex(count int, task func(index int)) {
	if c.RunTasks != nil {
		c.RunTasks(count, task)
		return
	}
	for index := range count {
		task(index)
	}
}

// listContendedLinks returns the sorted links of generations that have a contended arc. A sending pair also reserves the reverse of a plan's arcs.
func listContendedLinks(generations []plan.Generation, isOnContendedLink []bool) (links []topology.LinkIndex) {
	for _, generation := range generations {
		for _, node := range generation.Plan.ListAllNodes() {
			for _, arc := range [...]topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
				if arc != topology.NoArc && isOnContendedLink[arc] {
					links = append(links, arc.Link())
				}
			}
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}
