package state

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// SelectSites returns those of siteIDs that have one of the labels in selectors, each of which is "KEY=VALUE".
func SelectSites(graph *topology.Graph, siteIDs, selectors []string) []string {
	var selected []string
	for _, id := range siteIDs {
		if slices.ContainsFunc(selectors, func(selector string) bool { return hasSiteLabel(graph, id, selector) }) {
			selected = append(selected, id)
		}
	}
	return selected
}

func hasSiteLabel(graph *topology.Graph, siteID, selector string) bool {
	site, found := graph.FindSite(siteID)
	return found && label.MatchAll(graph.Site(site).Labels, []string{selector})
}

// suspendRelabeledReceivers suspends each receiver that has a label of SuspendedSelectors in to, but not in from.
// s must be a copy that no state holds yet.
func (s *Stream) suspendRelabeledReceivers(from, to *topology.Graph) {
	for _, selector := range s.SuspendedSelectors {
		for _, id := range SelectSites(to, s.ListAllReceivers(), []string{selector}) {
			if !hasSiteLabel(from, id, selector) && !slices.Contains(s.SuspendedReceivers, id) {
				s.SuspendedReceivers = append(slices.Clip(s.SuspendedReceivers), id)
			}
		}
	}
}
