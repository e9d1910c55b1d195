package planner

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Residual holds the free capacity of each arc under one failure. It proves that a
// stream has no plan at the cost of two graph traversals.
type Residual struct {
	graph   *topology.Graph
	failure topology.FailureIndex
	// freeBps is indexed by arc. It is disabledBps for an arc that has failed or is avoided.
	freeBps []int64
}

const disabledBps = math.MinInt64

// NewResidual returns the Residual of l without avoided. failure may be topology.NoFailure.
func NewResidual(l *ledger.Ledger, failure topology.FailureIndex, avoided []topology.FailureIndex) Residual {
	r := Residual{graph: l.Graph(), failure: failure, freeBps: make([]int64, l.Graph().ArcCount())}
	failures := append(slices.Clip(avoided), failure)
	for arc := range topology.ArcIndex(len(r.freeBps)) {
		r.freeBps[arc] = l.ReservableBps(arc) - l.PrimaryBps(arc) - l.SpareBps(arc, failure)
		if slices.ContainsFunc(failures, func(f topology.FailureIndex) bool { return r.graph.DisablesArc(f, arc) }) {
			r.freeBps[arc] = disabledBps
		}
	}
	return r
}

// HasSaturatedCut reports whether every remaining path to some receiver lacks capacity for request.
func (r Residual) HasSaturatedCut(request Request) bool {
	return r.HasSaturatedCutFunc(request, func(arc topology.ArcIndex) int64 {
		if request.IsHeldReleased {
			return 0
		}
		held, _ := request.Held.FindArc(arc)
		return held.PrimaryBps + held.SpareBps(r.failure)
	})
}

// HasSaturatedCutFunc is HasSaturatedCut with getHeldBps instead of request.Held.
// getHeldBps returns the stream's own load on an arc under the failure.
func (r Residual) HasSaturatedCutFunc(request Request, getHeldBps func(topology.ArcIndex) int64) bool {
	reservedBps := request.ReservedBps()
	isUsable := func(arc topology.ArcIndex) bool {
		return r.freeBps[arc] != disabledBps && r.graph.Arc(arc).MTU >= request.MTU
	}
	hasCapacity := r.graph.MarkReachable(request.Source, func(arc topology.ArcIndex) bool {
		return isUsable(arc) && (r.freeBps[arc] >= reservedBps || r.freeBps[arc]+getHeldBps(arc) >= reservedBps)
	})
	hasPath := r.graph.MarkReachable(request.Source, isUsable)
	return slices.ContainsFunc(request.Receivers, func(receiver topology.NodeIndex) bool {
		return hasPath[receiver] && !hasCapacity[receiver]
	})
}
