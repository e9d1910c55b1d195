package simulation

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// takenArc is an arc on which the stream with a number uses the reservation of another.
type takenArc struct {
	number uint32
	arc    topology.ArcIndex
}

func (n *Network) trackTakes(owner *state.Stream) {
	for _, take := range owner.Takes {
		for _, arc := range state.ListInboundArcs(n.state.Graph(), take.Site, take.Links) {
			key := takenArc{take.TakerNumber, arc}
			n.takenBps[key] = max(n.takenBps[key], take.ReservedBps)
			n.takeOwners[key] = owner.Number
			n.takeOwners[takenArc{owner.Number, arc}] = owner.Number
		}
	}
}

// maxTakeOverlap is how long both streams of a take may have a guarantee on one arc without a failure.
// It covers the round trip of an access link, and the wait for a marker if the new stream has no packet.
const maxTakeOverlap = 100 * time.Millisecond

// deductTakes counts only the fastest of the streams that share a reservation, while the gateway changes from one to another.
func (n *node) deductTakes() {
	if len(n.network.takeOwners) == 0 {
		return
	}
	highestBps := map[takenArc]int64{}
	sharedBps := map[forwarding.PeerIndex]int64{}
	n.visitBranches(func(branch forwarding.BranchStatus) {
		arc := n.outgoingArcs[branch.Peer]
		if owner, found := n.network.takeOwners[takenArc{branch.Stream, arc}]; found && branch.Class <= scheduler.Backup {
			key := takenArc{owner, arc}
			sharedBps[branch.Peer] += min(highestBps[key], branch.RateBps)
			highestBps[key] = max(highestBps[key], branch.RateBps)
		}
	})
	previous := n.takeOverlaps
	n.takeOverlaps = map[forwarding.PeerIndex]monotime.Time{}
	for peer, bps := range sharedBps {
		if bps == 0 {
			continue
		}
		since, found := previous[peer]
		if !found || n.network.activeFailureCount > 0 {
			since = n.network.now
		}
		if n.network.now.Sub(since) <= maxTakeOverlap {
			n.claimedBps[peer] -= bps
		}
		n.takeOverlaps[peer] = since
		n.checkedInputs = branchInputs{} // The time alone can change the result.
	}
}
