package tablediff

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Network is what is known of the running network.
type Network struct {
	// Gateways and Relays hold the snapshot of each node that has answered, by id. Those of relays need no streams.
	Gateways, Relays map[string]nodeapi.Update
	// Stored is the managers' latest known state. It supplies the bookings that the gateways lack.
	Stored *state.State
}

// Preview tells how a state differs from a Network.
type Preview struct {
	Changes       []Change       `json:"changes"`
	OutputChanges []OutputChange `json:"output_changes,omitempty"`
	NodeChanges   []NodeChange   `json:"node_changes,omitempty"`
}

// PreviewState returns what changes if the nodes get the tables of next at now.
func (n Network) PreviewState(now time.Time, next *state.State) Preview {
	before, after := map[string][]nodeapi.Stream{}, map[string][]nodeapi.Stream{}
	for id := range n.Gateways {
		before[id], after[id] = n.listEntries(now, id), next.ListBookedEntries(id)
	}
	preview := Preview{Changes: ListChanges(now, before, after), OutputChanges: listOutputChanges(now, before, after)}

	tables := maps.Collect(maps.All(n.Relays))
	maps.Copy(tables, n.Gateways)
	for _, id := range slices.Sorted(maps.Keys(tables)) {
		for _, effect := range compareSettings(tables[id], next.ViewTable(id).BuildSettings()) {
			preview.NodeChanges = append(preview.NodeChanges, NodeChange{id, effect})
		}
	}
	if next.HasTopology() {
		preview.Changes = append(preview.Changes, listBrokenPlans(now, next, listMissingLinks(next.Graph(), tables))...)
		slices.SortStableFunc(preview.Changes, func(a, b Change) int { return cmp.Compare(a.Stream, b.Stream) })
	}
	return preview
}

// listEntries returns the stored bookings that a gateway does not report, followed by its entries, which supersede those with their ids.
func (n Network) listEntries(now time.Time, gatewayID string) []nodeapi.Stream {
	unreported := slices.DeleteFunc(n.Stored.ListBookedEntries(gatewayID), func(entry nodeapi.Stream) bool {
		return entry.IsDeleted || !entry.StartAt.After(now) || n.Stored.FindStream(entry.ID).IsInTables()
	})
	return append(unreported, n.Gateways[gatewayID].Streams...)
}

// listMissingLinks returns the links of graph that the table of one of their ends lacks, or has with another address.
func listMissingLinks(graph *topology.Graph, tables map[string]nodeapi.Update) (missing []topology.LinkIndex) {
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		expected := graph.BuildTableLink(arc)
		installed, hasAnswered := tables[graph.NodeID(graph.Arc(arc).From)]
		if hasAnswered && !slices.ContainsFunc(installed.Links, func(link nodeapi.Link) bool { return link.Key() == expected.Key() && link.Address == expected.Address }) {
			missing = append(missing, arc.Link())
		}
	}
	return slices.Compact(missing)
}

// listBrokenPlans returns a change for each stream of next that has not ended, and whose plan uses one of missingLinks.
func listBrokenPlans(now time.Time, next *state.State, missingLinks []topology.LinkIndex) (changes []Change) {
	graph := next.Graph()
	for _, stream := range next.ListStreams() {
		var linkIDs, receiverIDs []string
		for _, link := range missingLinks {
			if coverage.UsesFailure(graph, stream.Base().Plan, graph.LinkFailure(link)) {
				linkIDs = append(linkIDs, graph.LinkID(link))
			}
		}
		if endAt := stream.GetEndAt(); len(linkIDs) == 0 || stream.IsPreempted() || (!endAt.IsZero() && !endAt.After(now)) {
			continue
		}
		for _, receiver := range stream.Base().Plan.ListReceivers(graph) {
			receiverIDs = append(receiverIDs, graph.NodeID(receiver))
		}
		changes = append(changes, Change{stream.ID, "may go off air, because the network no longer has its links " + strings.Join(linkIDs, ", "), receiverIDs})
	}
	return changes
}
