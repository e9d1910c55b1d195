package admission

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Bootstrap commits the first topology and the first admin token. It changes nothing in a state that has a topology.
type Bootstrap struct {
	Topology api.Topology
	// AdminTokenHash is the state.HashSecret of the token named "admin". If it is empty, no token is created.
	AdminTokenHash []byte
}

func (r Bootstrap) decide(in Input) (Decision, error) {
	if in.State.HasTopology() {
		return Decision{}, nil
	}
	if err := topology.Validate(r.Topology); err != nil {
		return Decision{}, newInvalidProblem("%v", err)
	}
	command := state.Command{Topology: &r.Topology, ControlShare: plan.GetControlShare(), ClusterVersion: nodeapi.MaxClusterVersion}
	command.GrantKey = grant.GenerateKey()
	if len(r.AdminTokenHash) > 0 {
		command.CreateToken = in.newToken(api.TokenSpec{Name: "admin", Role: api.RoleAdmin}, r.AdminTokenHash)
	}
	return commitWithEvent(command, in.newEvent(api.EventTopologyChanged, "", "version 1: %d relays, %d sites and %d links",
		len(r.Topology.Relays), len(r.Topology.Sites), len(r.Topology.Links))), nil
}

// ApplyTopology replaces the topology, whole or not at all. A Version other than
// zero must be the current one. A node without an address keeps the one that it
// has, and the list of managers is ignored.
type ApplyTopology struct {
	Topology api.Topology
}

func (r ApplyTopology) decide(in Input) (Decision, error) {
	next := r.completeTopology(in.State.Graph())
	graph, err := topology.NewGraph(next)
	if err != nil {
		return Decision{}, newInvalidProblem("%v", err)
	}
	// A retry of a change that was committed has a stale version, and still succeeds.
	summary := summarizeDiff(diffGraphs(in.State.Graph(), graph))
	if summary == "" {
		return Decision{}, nil
	}
	version := in.State.TopologyVersion()
	if r.Topology.Version != 0 && r.Topology.Version != version {
		return Decision{}, api.NewProblem(api.ProblemStaleVersion,
			"the topology is at version %d, but the change is based on version %d; export it again", version, r.Topology.Version)
	}
	if err := cmp.Or(in.checkBackupOnlyVersion(next), in.checkThroughputVersion(graph), checkNodeRoles(in.State.Graph(), graph), checkMovedNodes(in.State, graph)); err != nil {
		return Decision{}, err
	}
	command := state.Command{TopologyVersion: version, Topology: &next, ControlShare: plan.GetControlShare()}
	after, err := tryTopology(in.State, &command)
	if err != nil {
		if _, drainedErr := tryTopology(buildDrainedState(in.State), &command); drainedErr == nil {
			return in.awaitDeletions(r, in.State.ListDeletedStreams())
		}
		return Decision{}, api.NewProblem(api.ProblemRefused, "%v", err)
	}
	command.Precondition = newTopologyPrecondition(in.State, after)
	command.Events = in.describeNewSuspensions(after)
	for _, drain := range in.State.ListDrains() {
		if _, isKept := graph.FindFailure(drain.Target); !isKept && !drain.IsPending {
			command.Events = append(command.Events, in.newEvent(api.EventUndrained, drain.Target, "drain ended, because its target has left the topology"))
		}
	}
	return commitWithEvent(command, in.newEvent(api.EventTopologyChanged, "", "version %d: %s", version+1, summary)), nil
}

func (in Input) checkThroughputVersion(graph *topology.Graph) error {
	if !graph.HasThroughputLimits() {
		return nil
	}
	return in.RequireClusterVersion(nodeapi.ClusterVersion4, "throughput_mbps")
}

// tryTopology returns the state that command would lead to.
func tryTopology(current *state.State, command *state.Command) (*state.State, error) {
	next := current.Clone()
	if err := next.Apply(state.PendingPosition, command); err != nil {
		return nil, err
	}
	return next, checkStreamsStayValid(current, next, current.ListReservedStreams())
}

// checkStreamsStayValid returns an error if a plan or a specification of streams is valid in current, but not on the topology of next.
func checkStreamsStayValid(current, next *state.State, streams []*state.Stream) error {
	graph := current.Graph()
	for _, stream := range streams {
		for _, generation := range stream.Generations {
			reindexed, err := generation.Plan.Reindex(graph, next.Graph())
			if err == nil && generation.Plan.CheckSourceSites(graph) == nil {
				err = reindexed.CheckSourceSites(next.Graph())
			}
			if err != nil {
				return fmt.Errorf("stream %s: %w; remove that receiver or backup source from the stream first", stream.ID, err)
			}
			if !current.HasClusterVersion(nodeapi.ClusterVersion3) && !maps.Equal(mapSourceDetours(graph, generation.Plan), mapSourceDetours(next.Graph(), reindexed)) {
				return fmt.Errorf("the order of the source's links would move a detour of stream %s, which needs cluster version 3; "+
					"keep the exported order, or run cluster raise-version", stream.ID)
			}
		}
		if err := validateSpec(next, stream.Spec); err != nil && !stream.IsDeleted && validateSpec(current, stream.Spec) == nil {
			return fmt.Errorf("stream %s would become invalid, so update or delete it first: %w", stream.ID, err)
		}
	}
	return nil
}

// mapSourceDetours returns the backup link of each gateway of a sending pair, by id. It depends on the
// order of the links, and below cluster version 3 a topology change does not move its reservation.
func mapSourceDetours(graph *topology.Graph, p *plan.Plan) map[string]string {
	linkIDs := map[string]string{}
	for _, part := range p.ListParts() {
		for _, gateway := range graph.Gateways(graph.NodeSite(part.Source)) {
			if node, found := part.FindForwardingNode(graph, gateway); found && node.BackupArc != topology.NoArc {
				linkIDs[graph.NodeID(gateway)] = graph.LinkID(node.BackupArc.Link())
			}
		}
	}
	return linkIDs
}

func (r ApplyTopology) completeTopology(current *topology.Graph) api.Topology {
	next := api.Topology{
		Managers: current.Topology().Managers, Links: r.Topology.Links,
		Relays: topology.CloneNodes(r.Topology.Relays), Sites: topology.CloneNodes(r.Topology.Sites),
	}
	for _, node := range topology.ListProcesses(next.Relays, next.Sites) {
		if existing, found := current.FindNode(node.ID); found && node.Address == "" {
			node.Address = current.Node(existing).Address
		}
	}
	return next
}

// checkNodeRoles rejects a relay that becomes a site, or the reverse, because its certificate names its role.
func checkNodeRoles(before, after *topology.Graph) error {
	for node := range topology.NodeIndex(after.NodeCount()) {
		if previous, found := before.FindNode(after.NodeID(node)); found && before.IsRelay(previous) != after.IsRelay(node) {
			return newInvalidProblem("node %s cannot change between relay and site; remove it first", after.NodeID(node))
		}
	}
	return nil
}

// DiffTopology returns what changed between the topologies of two states.
func DiffTopology(before, after *state.State) api.TopologyDiff {
	diff := diffGraphs(before.Graph(), after.Graph())
	diff.Version = after.TopologyVersion()
	return diff
}

func diffGraphs(before, after *topology.Graph) api.TopologyDiff {
	var diff api.TopologyDiff
	diff.AddedNodes, diff.ChangedNodes = diffNodes(before, after)
	diff.RemovedNodes, _ = diffNodes(after, before)
	diff.AddedLinks, diff.ChangedLinks = diffLinks(before, after)
	diff.RemovedLinks, _ = diffLinks(after, before)
	return diff
}

func diffNodes(from, to *topology.Graph) (added, changed []string) {
	for node := range topology.NodeIndex(to.NodeCount()) {
		if previous, found := from.FindNode(to.NodeID(node)); !found {
			added = append(added, to.NodeID(node))
		} else if !haveEqualJSON(listNodeEntries(from, previous), listNodeEntries(to, node)) {
			changed = append(changed, to.NodeID(node))
		}
	}
	return added, changed
}

// listNodeEntries returns the topology's entry for a relay, or those for a gateway and for its site, without the partner.
func listNodeEntries(graph *topology.Graph, node topology.NodeIndex) []api.TopologyNode {
	if graph.IsRelay(node) {
		return []api.TopologyNode{graph.Node(node)}
	}
	site := graph.Site(graph.NodeSite(node))
	if site.Gateways = nil; site.ID == graph.NodeID(node) {
		site = api.TopologyNode{ID: site.ID} // The gateway inherits the other fields, and a new partner does not change it.
	}
	return []api.TopologyNode{graph.Node(node), site}
}

func diffLinks(from, to *topology.Graph) (added, changed []string) {
	for link := range topology.LinkIndex(to.LinkCount()) {
		if previous, found := from.FindLink(to.LinkID(link)); !found {
			added = append(added, to.LinkID(link))
		} else if !haveEqualJSON(normalizeLink(from, previous), normalizeLink(to, link)) {
			changed = append(changed, to.LinkID(link))
		}
	}
	return added, changed
}

// normalizeLink returns the topology's entry for a link with its defaults filled in, and its ends in order of id.
func normalizeLink(graph *topology.Graph, index topology.LinkIndex) api.TopologyLink {
	link := graph.Link(index)
	link.ID, link.MTU, link.StandbyFeeds = topology.GetExplicitID(link), cmp.Or(link.MTU, topology.DefaultMTU), new(graph.AllowsStandbyFeeds(index))
	link.ReverseCapacityMbps = cmp.Or(link.ReverseCapacityMbps, new(link.CapacityMbps))
	if link.A > link.B {
		link.A, link.B, link.AAddress, link.BAddress = link.B, link.A, link.BAddress, link.AAddress
		link.CapacityMbps, link.ReverseCapacityMbps = *link.ReverseCapacityMbps, new(link.CapacityMbps)
	}
	return link
}

// haveEqualJSON compares values as the log stores them, so an empty list or map equals an absent one.
func haveEqualJSON(a, b any) bool {
	first, firstErr := json.Marshal(a)
	second, secondErr := json.Marshal(b)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}

// summarizeDiff returns "" for an empty diff.
func summarizeDiff(diff api.TopologyDiff) string {
	var parts []string
	addPart := func(verb string, nodes, links []string) {
		if ids := slices.Concat(nodes, links); len(ids) > 0 {
			parts = append(parts, verb+" "+formatIDs(ids))
		}
	}
	addPart("added", diff.AddedNodes, diff.AddedLinks)
	addPart("removed", diff.RemovedNodes, diff.RemovedLinks)
	addPart("changed", diff.ChangedNodes, diff.ChangedLinks)
	return strings.Join(parts, "; ")
}
