package cluster

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// faultState is what the resolution of a symbolic target remembers of earlier faults.
type faultState struct {
	// mutex orders the faults and the changes of the topology.
	mutex sync.Mutex
	// network is the latest topology.
	network            api.Topology
	lastNode, lastLink string
	// stoppedNodes holds the nodes that a fault has killed or paused.
	stoppedNodes map[string]bool
	// snapshot is the latest listing. It selects the busiest relay and link while no manager answers.
	snapshot history.Snapshot
}

// ApplyFault resolves the target of a valid fault and applies it. It returns the
// applied fault, and the latest listing of the streams from before it.
func (c *Cluster) ApplyFault(ctx context.Context, op workload.Op, fault workload.Fault) (history.Fault, history.Snapshot, error) {
	c.faults.mutex.Lock()
	defer c.faults.mutex.Unlock()
	applied := history.Fault{Op: op, Fault: fault}
	var err error
	if applied.Target, err = c.resolveTarget(ctx, op, fault.Target); err == nil {
		if op == workload.OpKill || op == workload.OpPause || op == workload.OpCut {
			applied.StreamCount = countCarriedStreams(applied.Target, c.faults.snapshot.Streams)
		}
		if op.IsLinkFault() {
			err = c.applyLinkFault(ctx, &applied)
		} else {
			err = c.applyNodeFault(ctx, &applied)
		}
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", fault.Describe(op), err)
	}
	return applied, c.faults.snapshot, err
}

func (c *Cluster) applyNodeFault(ctx context.Context, fault *history.Fault) error {
	var err error
	fault.At, err = host.ApplyNodeFault.Call(ctx, c.FindHost(fault.Target), host.NodeFault{ID: fault.Target, Op: fault.Op, Disk: fault.Disk})
	if err == nil {
		c.faults.lastNode = fault.Target
		c.faults.stoppedNodes[fault.Target] = fault.Op == workload.OpKill || fault.Op == workload.OpPause
	}
	return err
}

func (c *Cluster) applyLinkFault(ctx context.Context, fault *history.Fault) error {
	a, b, _ := strings.Cut(fault.Target, ":")
	arcs := []host.ArcConditions{{From: a, To: b}, {From: b, To: a}}
	if fault.OneWay {
		arcs = arcs[:1]
	}
	fault.At, c.faults.lastLink = c.Clock.Now(), fault.Target
	var group errgroup.Group
	for _, arc := range arcs {
		if fault.Op == workload.OpCut {
			arc.Conditions = convertImpairment(fault.Impairment)
		}
		group.Go(func() error { return host.SetConditions.Send(ctx, c.FindHost(arc.To), arc) })
	}
	return group.Wait()
}

func convertImpairment(impairment workload.Impairment) wan.Conditions {
	return wan.Conditions{
		Cut:              impairment == workload.Impairment{},
		LossPercent:      impairment.LossPercent,
		Jitter:           time.Duration(impairment.JitterMs * float64(time.Millisecond)),
		ReorderPercent:   impairment.ReorderPercent,
		DuplicatePercent: impairment.DuplicatePercent,
		MTU:              impairment.MTU,
	}
}
