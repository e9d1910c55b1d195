package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ListManagerIDs returns the managers that an emulated cluster runs for
// network: those that it names, or else manager-1 to manager-3.
func ListManagerIDs(network api.Topology) []string {
	if len(network.Managers) == 0 {
		return []string{"manager-1", "manager-2", "manager-3"}
	}
	ids := make([]string, len(network.Managers))
	for index, manager := range network.Managers {
		ids[index] = manager.ID
	}
	return ids
}

// CheckReferences verifies that every site, node and link that events name is
// in network, and that an earlier event creates every stream that they name.
// An error starts with name and the line number.
func CheckReferences(name string, events []Event, network api.Topology) error {
	known := newKnownIDs(network)
	for _, event := range events {
		check := known.checkStreamEvent
		if event.Op.IsFault() {
			check = known.checkFault
		}
		if err := check(event); err != nil {
			return fmt.Errorf("%s: line %d: %w", name, event.Line, err)
		}
	}
	return nil
}

// knownIDs holds the ids that the next event may name.
type knownIDs struct {
	network api.Topology
	// targets lacks the links and risk groups.
	sites, targets, streams map[string]bool
}

func newKnownIDs(network api.Topology) knownIDs {
	known := knownIDs{
		network: network,
		sites:   map[string]bool{},
		streams: map[string]bool{},
		targets: map[string]bool{
			TargetBusiestRelay: true, TargetBusiestLink: true, TargetLeader: true, TargetFollower: true,
			TargetManagers: true, TargetNodes: true,
		},
	}
	for _, id := range ListManagerIDs(network) {
		known.targets[id] = true
	}
	for _, relay := range network.Relays {
		known.targets[relay.ID] = true
	}
	for _, site := range network.Sites {
		known.sites[site.ID] = true
		for _, gateway := range topology.ListGateways(site) {
			known.sites[gateway.ID], known.targets[gateway.ID] = true, true
		}
	}
	return known
}

func (k knownIDs) checkFault(event Event) error {
	switch target := event.Fault.Target; {
	case event.After != "" && !k.streams[event.After]:
		return fmt.Errorf("after is %q, but no earlier event creates that stream", event.After)
	case event.Op == OpCPULoss:
		return nil
	case event.Op.IsLinkFault() && k.targets[target] && target != TargetBusiestLink && target != TargetLast:
		return newCutTargetError(event.Op, target)
	case event.Op.IsNodeFault() && IsCutTarget(k.network, target):
		return fmt.Errorf("target of %s is %q, must be a node; cut takes a link or a risk group", event.Op, target)
	case event.Op == OpBlackhole && k.targets[target] && target != TargetLast:
		k.targets[TargetLast] = true
		return event.Fault.CheckNodeTarget(event.Op, k.network)
	case k.targets[target] || IsCutTarget(k.network, target):
		k.targets[TargetLast] = true
		return nil
	case target == TargetLast:
		return errors.New(`target is "last", but no fault precedes this one`)
	default:
		return fmt.Errorf("target is %q, which is not in the topology", target)
	}
}

func (k knownIDs) checkStreamEvent(event Event) error {
	if event.Op != OpCreate {
		if !k.streams[event.ID] {
			return fmt.Errorf("id is %q, but no earlier event creates that stream", event.ID)
		}
		return k.checkSites("add_receivers", event.Patch.AddReceivers)
	}
	k.streams[event.ID] = true
	if !k.sites[event.Spec.Source] {
		return fmt.Errorf("source is %q, which is not a site of the topology", event.Spec.Source)
	}
	if slices.Equal(event.Spec.Receivers, []string{event.Spec.Source}) {
		return fmt.Errorf("receivers contains %q, which is the source, and no other site", event.Spec.Source)
	}
	return k.checkSites("receivers", event.Spec.Receivers)
}

func (k knownIDs) checkSites(field string, ids []string) error {
	for _, id := range ids {
		if !k.sites[id] && !strings.Contains(id, "=") {
			return fmt.Errorf("%s contains %q, which is not a site of the topology", field, id)
		}
	}
	return nil
}
