package report

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// minCountedTransit excludes the transits that also cover most of the time without gaps. See journal/gap-origins.md.
const minCountedTransit = 25 * time.Millisecond

// stallIndex finds the stalls on a path.
type stallIndex struct {
	// stalls holds the stalls of each origin, in order of their start.
	stalls       map[stallOrigin][]history.Stall
	maxDurations map[stallOrigin]time.Duration
	// hosts holds the IP address of each node.
	hosts map[string]string
}

// stallOrigin is a node's event loop, or the bundles that it gets from one host.
type stallOrigin struct{ nodeID, fromHost string }

func newStallIndex(h *history.History) stallIndex {
	index := stallIndex{map[stallOrigin][]history.Stall{}, map[stallOrigin]time.Duration{}, map[string]string{}}
	for _, node := range topology.ListNodes(h.Topology) {
		if address, err := netip.ParseAddrPort(node.Address); err == nil {
			index.hosts[node.ID] = address.Addr().String()
		}
	}
	for _, stall := range h.Stalls {
		origin := stallOrigin{stall.Node, stall.FromHost}
		index.stalls[origin] = append(index.stalls[origin], stall)
		index.maxDurations[origin] = max(index.maxDurations[origin], stall.Duration())
	}
	for _, stalls := range index.stalls {
		slices.SortFunc(stalls, func(x, y history.Stall) int { return cmp.Compare(x.Start, y.Start) })
	}
	return index
}

// listStalls returns the stalls that overlap interval: those of the nodes of paths, and those of the bundles
// between two consecutive ones. Both directions count, because a link's window waits for acknowledgements.
func (x stallIndex) listStalls(interval history.Interval, paths ...[]string) (found []*history.Stall) {
	var origins []stallOrigin
	for _, path := range paths {
		for index, id := range path {
			origins = append(origins, stallOrigin{nodeID: id})
			if index > 0 {
				origins = append(origins, stallOrigin{id, x.hosts[path[index-1]]}, stallOrigin{path[index-1], x.hosts[id]})
			}
		}
	}
	for index, origin := range origins {
		if !slices.Contains(origins[:index], origin) {
			found = x.appendStalls(found, origin, interval)
		}
	}
	return found
}

func (x stallIndex) appendStalls(found []*history.Stall, origin stallOrigin, interval history.Interval) []*history.Stall {
	stalls, minStart := x.stalls[origin], interval.Start-x.maxDurations[origin]
	index := sort.Search(len(stalls), func(index int) bool { return stalls[index].Start >= minStart })
	for ; index < len(stalls) && stalls[index].Start <= interval.End; index++ {
		if stalls[index].Overlaps(interval) {
			found = append(found, &stalls[index])
		}
	}
	return found
}

// selectLongestStalls returns up to maxStallCount of stalls, longest first.
func selectLongestStalls(stalls []*history.Stall) (longest []*history.Stall) {
	for _, stall := range stalls {
		index := len(longest)
		for index > 0 && longest[index-1].Duration() < stall.Duration() {
			index--
		}
		if index < maxStallCount {
			longest = slices.Insert(longest[:min(len(longest), maxStallCount-1)], index, stall)
		}
	}
	return longest
}

// findMostStalledNode returns the node whose stalls cover the most of interval, or "" without stalls.
// A bundle's transit of at least minCountedTransit counts for the node that it goes to.
func findMostStalledNode(interval history.Interval, stalls []*history.Stall) (nodeID string, maxCovered time.Duration) {
	stallsByNode := map[string][]*history.Stall{}
	for _, stall := range stalls {
		if stall.FromHost == "" || stall.Duration() >= minCountedTransit {
			stallsByNode[stall.Node] = append(stallsByNode[stall.Node], stall)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(stallsByNode)) {
		if covered := measureCoverage(interval, stallsByNode[id]); covered > maxCovered {
			nodeID = id
			maxCovered = covered
		}
	}
	return nodeID, maxCovered
}

// measureCoverage returns the part of interval that lies in any of stalls, which all overlap it.
func measureCoverage(interval history.Interval, stalls []*history.Stall) (covered time.Duration) {
	starts, ends := make([]time.Duration, len(stalls)), make([]time.Duration, len(stalls))
	for index, stall := range stalls {
		starts[index] = stall.Start
		ends[index] = min(stall.End, interval.End)
	}
	// Pairing the starts and the ends in their own orders keeps the union.
	slices.Sort(starts)
	slices.Sort(ends)
	coveredUntil := interval.Start
	for index, end := range ends {
		covered += end - max(starts[index], coveredUntil)
		coveredUntil = end
	}
	return covered
}
