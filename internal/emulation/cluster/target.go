package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// ErrUnknownTarget is wrapped by the error for a fault whose target names nothing.
var ErrUnknownTarget = errors.New("unknown target")

const (
	// statusTimeout bounds how long a silent replica delays a fault.
	statusTimeout = 2 * time.Second
	// listingTimeout is long, because the managers of a loaded host get only its idle CPU time.
	listingTimeout      = 15 * time.Second
	electionTimeout     = 10 * time.Second
	replicaPollInterval = 20 * time.Millisecond
)

// TakeSnapshot lists the streams through source.
func (c *Cluster) TakeSnapshot(ctx context.Context, source *client.Client) (history.Snapshot, error) {
	startedAt := c.Clock.Now()
	streams, err := source.ListStreams(ctx, client.StreamFilter{})
	for index := range streams {
		streams[index].Outputs, streams[index].InputStatus, streams[index].ReceiverStatus = nil, nil, nil
	}
	return history.Snapshot{Interval: history.Interval{Start: startedAt, End: c.Clock.Now()}, Streams: streams}, err
}

// resolveTarget returns the node, link or risk group that target stands for.
func (c *Cluster) resolveTarget(ctx context.Context, op workload.Op, target string) (string, error) {
	if target == workload.TargetBusiestRelay || target == workload.TargetBusiestLink {
		if !c.waitForSnapshot(ctx) && len(c.faults.snapshot.Streams) == 0 {
			return "", fmt.Errorf("no manager has listed the streams, so %s is unknown", target)
		}
	} else if c.needsSnapshot(op, target) {
		c.refreshSnapshot(ctx)
	}
	switch target {
	case workload.TargetBusiestRelay:
		return findBusiestRelay(c.faults.network, c.faults.snapshot.Streams), nil
	case workload.TargetBusiestLink:
		return findBusiestArc(c.faults.network, c.faults.snapshot.Streams), nil
	case workload.TargetLeader:
		return c.waitForLeader(ctx)
	case workload.TargetFollower:
		return c.findFollower(ctx)
	case workload.TargetManagers, workload.TargetNodes:
		return target, nil
	case workload.TargetLast:
		if target = c.faults.lastNode; op.IsLinkFault() {
			target = c.faults.lastLink
		}
		if target == "" {
			return "", fmt.Errorf("%w: no earlier fault has a target that suits %s", ErrUnknownTarget, op)
		}
		return target, nil
	}
	return target, c.checkTarget(op, target)
}

func (c *Cluster) checkTarget(op workload.Op, target string) error {
	if _, isNode := c.hostIndices[target]; op.IsNodeFault() && !isNode {
		return fmt.Errorf("%w: the cluster has no node %q", ErrUnknownTarget, target)
	}
	if op.IsLinkFault() && !workload.IsCutTarget(c.faults.network, target) {
		return fmt.Errorf("%w: the cluster has no link %q, and no such risk group", ErrUnknownTarget, target)
	}
	return nil
}

// needsSnapshot reports whether a fault may wait for a listing of the streams. A
// failure in the data plane needs one, and so does the loss of the last manager.
func (c *Cluster) needsSnapshot(op workload.Op, target string) bool {
	isManager := target == workload.TargetLeader || target == workload.TargetFollower || c.managers[target] != nil
	return op != workload.OpResume && op != workload.OpHeal && (!isManager || len(c.listRunningManagers()) == 1)
}

// refreshSnapshot lists the streams on the most advanced replica, which needs no quorum. It reports success.
func (c *Cluster) refreshSnapshot(ctx context.Context) bool {
	statuses := c.listReplicaStatuses(ctx)
	if len(statuses) == 0 {
		return false
	}
	latest := slices.MaxFunc(statuses, func(a, b api.Status) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	snapshot, err := c.TakeSnapshot(ctx, c.managers[latest.Replica])
	if err == nil {
		snapshot.IsStale = true
		c.faults.snapshot = snapshot
	}
	return err == nil
}

// waitForSnapshot repeats refreshSnapshot for up to listingTimeout, if a manager is running.
func (c *Cluster) waitForSnapshot(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	for !c.refreshSnapshot(ctx) {
		if len(c.listRunningManagers()) == 0 || ctxtime.Sleep(ctx, replicaPollInterval) != nil {
			return false
		}
	}
	return true
}

func (c *Cluster) listRunningManagers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.managers)), func(id string) bool {
		return c.faults.latestOps[id] == workload.OpKill || c.faults.latestOps[id] == workload.OpPause
	})
}

// listReplicaStatuses returns the own view of each replica that answers.
func (c *Cluster) listReplicaStatuses(ctx context.Context) []api.Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ids := c.listRunningManagers()
	statuses := make([]api.Status, len(ids))
	var running sync.WaitGroup
	for index, id := range ids {
		running.Go(func() {
			if status, err := c.managers[id].GetStatus(ctx); err == nil && status.Replica == id {
				statuses[index] = status
			}
		})
	}
	running.Wait()
	return slices.DeleteFunc(statuses, func(status api.Status) bool { return status.Replica == "" })
}

// findLeader returns the replica that leads the highest term that any replica knows, or "".
func findLeader(statuses []api.Status) string {
	var leader string
	var highestTerm uint64
	for _, status := range statuses {
		if status.Term > highestTerm {
			leader, highestTerm = "", status.Term
		}
		if status.Term == highestTerm && status.Leader == status.Replica {
			leader = status.Replica
		}
	}
	return leader
}

func (c *Cluster) waitForLeader(ctx context.Context) (string, error) {
	runningCount := len(c.listRunningManagers())
	for startedAt := time.Now(); ctx.Err() == nil && time.Since(startedAt) < electionTimeout; time.Sleep(replicaPollInterval) {
		if leader := findLeader(c.listReplicaStatuses(ctx)); leader != "" {
			return leader, nil
		}
		if 2*runningCount <= len(c.managers) {
			break
		}
	}
	return "", fmt.Errorf("no manager is the leader, with %d of %d running", runningCount, len(c.managers))
}

func (c *Cluster) findFollower(ctx context.Context) (string, error) {
	statuses := c.listReplicaStatuses(ctx)
	var candidates []string
	for _, status := range statuses {
		candidates = append(candidates, status.Replica)
	}
	// A replica that is still catching up runs but does not answer.
	for _, id := range append(candidates, c.listRunningManagers()...) {
		if id != findLeader(statuses) {
			return id, nil
		}
	}
	return "", errors.New("no follower is running")
}

// countCarriedStreams returns how many primary trees cross scope.
func countCarriedStreams(scope workload.Scope, streams []api.Stream) (streamCount int) {
	for _, stream := range streams {
		if scope.IsOnTree(stream.Plan.Primary, stream.Plan.PrimaryLinks) {
			streamCount++
		}
	}
	return streamCount
}

// sumPrimaryRates returns the payload Mbit/s of the streams whose primary trees have arc.
func sumPrimaryRates(arc workload.Arc, streams []api.Stream) (rateMbps float64) {
	for index := range streams {
		if trees := &streams[index].Plan; arc.IsOnTree(trees.Primary, trees.PrimaryLinks) {
			rateMbps += streams[index].RateMbps
		}
	}
	return rateMbps
}

// findBusiestRelay returns the relay that sends the highest rate, or the first of several.
func findBusiestRelay(network api.Topology, streams []api.Stream) string {
	rates := map[string]float64{}
	for index := range streams {
		for _, parent := range streams[index].Plan.Primary {
			rates[parent] += streams[index].RateMbps
		}
	}
	var busiest string
	for _, relay := range network.Relays {
		if busiest == "" || rates[relay.ID] > rates[busiest] {
			busiest = relay.ID
		}
	}
	return busiest
}

// findBusiestArc returns the name of the arc with the highest rate, or of the first of several.
func findBusiestArc(network api.Topology, streams []api.Stream) string {
	busiest, highestMbps := "", -1.0
	for _, arc := range workload.ListArcs(network.Links...) {
		if rateMbps := sumPrimaryRates(arc, streams); rateMbps > highestMbps {
			busiest, highestMbps = arc.Name(), rateMbps
		}
	}
	return busiest
}
