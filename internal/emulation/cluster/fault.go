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

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// faultState is what the resolution of a symbolic target remembers of earlier faults.
type faultState struct {
	// mutex orders the faults and the changes of the topology.
	mutex sync.Mutex
	// network is the latest topology.
	network            api.Topology
	lastNode, lastLink string
	// latestOps holds the latest fault of each node.
	latestOps map[string]workload.Op
	// snapshot is the latest listing. It selects the busiest relay and link while no manager answers.
	snapshot history.Snapshot
}

// ApplyFault resolves the target of a valid fault, calls waitForTrigger, and applies the fault as soon as that
// returns. It returns one applied fault for each node or link that it hit, and the latest earlier listing of the streams.
func (c *Cluster) ApplyFault(ctx context.Context, op workload.Op, fault workload.Fault, waitForTrigger func() error) ([]history.Fault, history.Snapshot, error) {
	c.faults.mutex.Lock()
	defer c.faults.mutex.Unlock()
	applied, err := c.resolveAndApplyFault(ctx, history.Fault{Op: op, Fault: fault}, waitForTrigger)
	if err != nil {
		err = fmt.Errorf("%s: %w", fault.Describe(op), err)
	}
	return applied, c.faults.snapshot, err
}

func (c *Cluster) resolveAndApplyFault(ctx context.Context, fault history.Fault, waitForTrigger func() error) (applied []history.Fault, err error) {
	if fault.Op != workload.OpCPULoss {
		if fault.Target, err = c.resolveTarget(ctx, fault.Op, fault.Target); err != nil {
			return nil, err
		}
	}
	if fault.Op.IsNodeFault() {
		if err := fault.CheckNodeTarget(fault.Op, c.faults.network); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnknownTarget, err)
		}
	}
	if fault.StartsFailure() {
		fault.StreamCount = countCarriedStreams(workload.FindScope(c.faults.network, fault.Target), c.faults.snapshot.Streams)
	}
	if err := waitForTrigger(); err != nil {
		return nil, err
	}
	switch {
	case fault.Op == workload.OpCPULoss:
		return c.applyCPULoss(ctx, fault)
	case fault.Target == workload.TargetManagers:
		return c.applyNodeFaults(ctx, fault, slices.Sorted(maps.Keys(c.managers))...)
	case fault.Target == workload.TargetNodes:
		return c.applyToAllNodes(ctx, fault)
	case fault.Op.IsNodeFault():
		return c.applyNodeFaults(ctx, fault, fault.Target)
	}
	if err := c.applyLinkFault(ctx, &fault); err != nil {
		return nil, err
	}
	return []history.Fault{fault}, nil
}

// applyNodeFaults applies fault to all nodeIDs at once, and returns those that succeeded in order of time.
func (c *Cluster) applyNodeFaults(ctx context.Context, fault history.Fault, nodeIDs ...string) ([]history.Fault, error) {
	times, errs := make([]time.Duration, len(nodeIDs)), make([]error, len(nodeIDs))
	var running sync.WaitGroup
	for index, id := range nodeIDs {
		request := host.NodeFault{ID: id, Op: fault.Op, Disk: fault.Disk, StopTime: convertMs(fault.StopMs), RunTime: convertMs(fault.RunMs)}
		running.Go(func() { times[index], errs[index] = host.ApplyNodeFault.Call(ctx, c.FindHost(id), request) })
	}
	running.Wait()
	var applied []history.Fault
	for index, id := range nodeIDs {
		if errs[index] == nil {
			c.faults.lastNode = fault.Target
			c.faults.latestOps[id] = fault.Op
			nodeFault := fault
			nodeFault.At, nodeFault.Target = times[index], id
			applied = append(applied, nodeFault)
		}
	}
	slices.SortFunc(applied, func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	return applied, errors.Join(errs...)
}

// applyToAllNodes applies fault to workload.TargetNodes, and returns it as one fault with the time of the first node.
func (c *Cluster) applyToAllNodes(ctx context.Context, fault history.Fault) ([]history.Fault, error) {
	var nodeIDs []string
	for _, node := range topology.ListNodes(c.faults.network) {
		if _, isLaunched := c.hostIndices[node.ID]; isLaunched && !(history.Fault{Op: c.faults.latestOps[node.ID]}).StartsFailure() {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	applied, err := c.applyNodeFaults(ctx, fault, nodeIDs...)
	if len(applied) == 0 {
		return nil, cmp.Or(err, errors.New("every relay and gateway has another fault"))
	}
	fault.At = applied[0].At
	return []history.Fault{fault}, err
}

// applyCPULoss starts fault on all hosts at once. Its time is that of the last host.
func (c *Cluster) applyCPULoss(ctx context.Context, fault history.Fault) ([]history.Fault, error) {
	times := make([]time.Duration, len(c.hosts))
	var group errgroup.Group
	for index, connection := range c.hosts {
		group.Go(func() (err error) {
			times[index], err = host.ApplyCPULoss.Call(ctx, connection, host.CPULoss{Percent: fault.CPUPercent, Duration: convertMs(fault.DurationMs)})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	fault.At = slices.Max(times)
	return []history.Fault{fault}, nil
}

// applyLinkFault also takes a risk group. Its nodes keep running, but lose all their links.
func (c *Cluster) applyLinkFault(ctx context.Context, fault *history.Fault) error {
	fault.At, c.faults.lastLink = c.Clock.Now(), fault.Target
	var group errgroup.Group
	for index, cut := range workload.FindScope(c.faults.network, fault.Target).Arcs {
		if fault.OneWay && index%2 == 1 {
			continue
		}
		arc := host.ArcConditions{From: cut.ReverseKey(), To: cut.To}
		if fault.Op == workload.OpCut {
			arc.Conditions = convertImpairment(fault.Impairment)
		}
		group.Go(func() error { return host.SetConditions.Send(ctx, c.FindHost(arc.To), arc) })
	}
	return group.Wait()
}

func convertMs(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func convertImpairment(impairment workload.Impairment) wan.Conditions {
	return wan.Conditions{
		Cut:              impairment == workload.Impairment{},
		LossPercent:      impairment.LossPercent,
		Jitter:           convertMs(impairment.JitterMs),
		ReorderPercent:   impairment.ReorderPercent,
		DuplicatePercent: impairment.DuplicatePercent,
		CapacityPercent:  impairment.CapacityPercent,
		MTU:              impairment.MTU,
	}
}
