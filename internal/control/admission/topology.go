package admission

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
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
	if err := cmp.Or(checkNodeRoles(in.State.Graph(), graph), checkMovedNodes(in.State, graph)); err != nil {
		return Decision{}, err
	}
	command := state.Command{TopologyVersion: version, Topology: &next, ControlShare: plan.GetControlShare()}
	if err := in.State.Clone().Apply(state.PendingPosition, &command); err != nil {
		if buildDrainedState(in.State).Apply(state.PendingPosition, &command) == nil {
			return in.awaitDeletions(r, in.State.ListDeletedStreams())
		}
		return Decision{}, api.NewProblem(api.ProblemRefused, "%v", err)
	}
	return commitWithEvent(command, in.newEvent(api.EventTopologyChanged, "", "version %d: %s", version+1, summary)), nil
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
		} else if !reflect.DeepEqual(from.Node(previous), to.Node(node)) || from.IsRelay(previous) != to.IsRelay(node) {
			changed = append(changed, to.NodeID(node))
		}
	}
	return added, changed
}

func diffLinks(from, to *topology.Graph) (added, changed []string) {
	for link := range topology.LinkIndex(to.LinkCount()) {
		previous, found := from.FindLink(to.LinkID(link))
		if !found {
			added = append(added, to.LinkID(link))
			continue
		}
		if arcs := link.Arcs(); !hasEqualArc(from, to, arcs[0]) || !hasEqualArc(from, to, arcs[1]) ||
			from.AllowsStandbyFeeds(previous) != to.AllowsStandbyFeeds(link) ||
			!slices.Equal(from.Link(previous).RiskGroups, to.Link(link).RiskGroups) {
			changed = append(changed, to.LinkID(link))
		}
	}
	return added, changed
}

// hasEqualArc reports whether from has an arc of to with the same settings.
func hasEqualArc(from, to *topology.Graph, arc topology.ArcIndex) bool {
	previous, found := from.TranslateArc(to, arc)
	if !found {
		return false
	}
	before, after := from.BuildTableLink(previous), to.BuildTableLink(arc)
	before.Address = after.Address // It is the address of a node, or the LocalAddress of the reverse arc.
	return before == after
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
