package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/witness"
)

// maxProbeCount is how often a recovery asks a node before it takes the node as unreachable.
const maxProbeCount = 3

// ErrUnreachableWitnesses means that a recovery has left the storage unchanged, because it cannot end the previous epoch.
var ErrUnreachableWitnesses = errors.New("the previous epoch could still acknowledge changes, which would be lost")

// reserveEpoch ends the previous epoch on nodes, and returns the ids of those that have reserved epoch.
// A node that has stopped has lost its incarnation, so only the unreachable ones can still be witnesses.
func (r Recovery) reserveEpoch(ctx context.Context, client *witness.Client, previous membership, nodes []witness.Node, epoch uint64) ([]string, error) {
	unreachable := nodes
	for probeCount := 0; probeCount < maxProbeCount && r.checkUnreachable(previous, unreachable) != nil; probeCount++ {
		unreachable = client.ListUnreachable(ctx, unreachable)
	}
	if err := errors.Join(ctx.Err(), r.checkUnreachable(previous, unreachable)); err != nil {
		return nil, err
	}
	respondingIDs, unreachable, err := client.ReserveEpoch(ctx, nodes, epoch)
	if err != nil {
		return nil, fmt.Errorf("reserve epoch %d: %w; run only one restore or new-epoch at a time", epoch, err)
	}
	if err := r.checkUnreachable(previous, unreachable); err != nil {
		return nil, fmt.Errorf("epoch %d is reserved on only some nodes, so the command must be repeated: %w", epoch, err)
	}
	return respondingIDs, nil
}

// checkUnreachable returns ErrUnreachableWitnesses if nodes may hold a quorum. A leader that has continued without
// this replica may have selected any witnesses, but at least two, so only a single node is certainly no majority.
func (r Recovery) checkUnreachable(previous membership, nodes []witness.Node) error {
	isSoleReplica := len(previous) == 1 && previous.findIndex(r.ID) == 0 && len(r.Members) == 1
	if len(nodes) <= 1 || isSoleReplica || r.AssumeStopped {
		return nil
	}
	var ids []string
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	slices.Sort(ids)
	return fmt.Errorf("%w: %s are unreachable and may be its witnesses", ErrUnreachableWitnesses, strings.Join(ids, ", "))
}

// listKnownRelays returns the relays of the recovered state, and those that have become witnesses in previous since.
func (r Recovery) listKnownRelays(previous logSummary) []witness.Node {
	addresses := map[string]string{}
	for _, relay := range listRelayWitnesses(r.StateMachine) {
		addresses[relay.ID] = relay.Address
	}
	for _, member := range slices.Concat(previous.Witnesses.Members, previous.Witnesses.Next) {
		if previous.Members.findIndex(member.ID) < 0 {
			addresses[member.ID] = member.Address
		}
	}
	for _, manager := range r.Members {
		delete(addresses, manager.ID)
	}
	var relays []witness.Node
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		relays = append(relays, witness.Node{ID: id, Address: addresses[id]})
	}
	return relays
}
