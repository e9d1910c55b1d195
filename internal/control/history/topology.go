package history

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// linkList holds the formatLinkIdentity of each link that the topology had from At until the next list.
type linkList struct {
	At    int64    `cbor:"1,keyasint"`
	Links []string `cbor:"2,keyasint"`
	// Definitions has the ID, the ends and the risk groups of each link, with those of its ends.
	Definitions []api.TopologyLink `cbor:"3,keyasint,omitempty"`
}

// formatLinkIdentity returns what the nodes' records identify link by. It does not depend on the order of the ends.
func formatLinkIdentity(link api.TopologyLink) string {
	return min(link.A, link.B) + separator + max(link.A, link.B) + separator + topology.GetExplicitID(link)
}

// LinkCatalog produces a list of the links for each topology, and renews it like a stream's version. The zero value is ready to use.
type LinkCatalog struct {
	graph *topology.Graph
	at    time.Time
}

// Update returns the archive's entry for the links of current, if one is due.
func (c *LinkCatalog) Update(now time.Time, current *state.State) []archive.Entry {
	if !current.HasTopology() || (current.Graph() == c.graph && now.Sub(c.at) < versionLifetime-time.Hour) {
		return nil
	}
	c.graph, c.at = current.Graph(), now
	list := linkList{At: now.UnixNano()}
	for _, link := range c.graph.Topology().Links {
		list.Links = append(list.Links, formatLinkIdentity(link))
		list.Definitions = append(list.Definitions, api.TopologyLink{ID: link.ID, A: link.A, B: link.B, RiskGroups: slices.Concat(link.RiskGroups, ListEndRiskGroups(c.graph, link))})
	}
	return appendEntry(nil, archive.Entry{Key: linkListPrefix + formatNumbers(uint64(list.At)), Revision: 1, EndAt: list.At + int64(versionLifetime)}, list)
}

// ListEndRiskGroups returns the risk groups of those ends of link that graph has.
func ListEndRiskGroups(graph *topology.Graph, link api.TopologyLink) (groups []string) {
	for _, id := range []string{link.A, link.B} {
		if node, found := graph.FindNode(id); found {
			groups = append(groups, graph.Node(node).RiskGroups...)
		}
	}
	return groups
}

// FindLink returns the link of graph with the given id, or else the last one in store that had it.
func FindLink(ctx context.Context, store Store, graph *topology.Graph, id string) (api.TopologyLink, error) {
	if link, found := graph.FindLink(id); found {
		return graph.Link(link), nil
	}
	results, err := store.Scan(ctx, []archive.Range{{Prefix: linkListPrefix}})
	if err != nil {
		return api.TopologyLink{}, err
	}
	for _, list := range slices.Backward(decodeEntries[linkList](results[0])) {
		for _, link := range list.Definitions {
			if topology.FormatLinkID(link) == id || (topology.GetExplicitID(link) == "" && (id == link.A+":"+link.B || id == link.B+":"+link.A)) {
				return link, nil
			}
		}
	}
	return api.TopologyLink{}, api.NewProblem(api.ProblemNotFound, "link %.80q does not exist", id)
}

// readLinkAbsences returns the times in which the topology lacked link.
// The oldest list also applies to the time before it, for which an earlier release may have stored records.
func readLinkAbsences(ctx context.Context, store Store, link api.TopologyLink) (absences intervalSet, err error) {
	results, err := store.Scan(ctx, []archive.Range{{Prefix: linkListPrefix}})
	if err != nil {
		return nil, err
	}
	lists, identity, period := decodeEntries[linkList](results[0]), formatLinkIdentity(link), interval{}
	for index, list := range lists {
		if period = (interval{period.end, math.MaxInt64}); index+1 < len(lists) {
			period.end = lists[index+1].At
		}
		if !slices.Contains(list.Links, identity) {
			absences = absences.appendInterval(period)
		}
	}
	return absences, nil
}
