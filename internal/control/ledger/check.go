package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Shortfall is a violation of I3 on one arc, or of the throughput limit of one node.
type Shortfall struct {
	Arc topology.ArcIndex
	// Failure is the failure with the highest load on Arc, or topology.NoFailure if Arc has no spare.
	Failure topology.FailureIndex
	// Bps is the rate by which that load exceeds the reservable capacity.
	Bps int64
	// Throughput is set for a node. Arc is then one of its arcs on which the checked reservations take part.
	Throughput *topology.ThroughputLimit
}

// Describe names the link, the direction, the failure and the missing rate.
func (s Shortfall) Describe(graph *topology.Graph) string {
	condition := "without any failure"
	if s.Failure != topology.NoFailure {
		condition = "if " + graph.FailureID(s.Failure) + " fails"
	}
	if s.IsOfNode() {
		return fmt.Sprintf("node %s lacks %v Mbit/s of its throughput_mbps %v %s", graph.NodeID(s.Throughput.Node),
			topology.ConvertBpsToMbps(s.Bps), topology.ConvertBpsToMbps(s.Throughput.Bps), condition)
	}
	arc := graph.Arc(s.Arc)
	return fmt.Sprintf("link %s lacks %v Mbit/s from %s to %s %s", graph.LinkID(s.Arc.Link()),
		topology.ConvertBpsToMbps(s.Bps), graph.NodeID(arc.From), graph.NodeID(arc.To), condition)
}

// Check returns the shortfalls that reservations would take part in if they were
// added: those of arcs, largest first, and then those of nodes. An empty result means that they fit.
func (l *Ledger) Check(reservations plan.Reservations) []Shortfall {
	return append(l.CheckArcs(reservations), l.CheckThroughput(reservations, nil, nil)...)
}

// CheckArcs is Check without the nodes.
func (l *Ledger) CheckArcs(reservations plan.Reservations) []Shortfall {
	var shortfalls []Shortfall
	for _, reservation := range reservations {
		if shortfall := l.computeShortfall(reservation); shortfall.Bps > 0 {
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return sortShortfalls(shortfalls)
}

func (l *Ledger) computeShortfall(reservation plan.ArcReservation) Shortfall {
	arc := reservation.Arc
	freeBps := l.ReservableBps(arc) - l.PrimaryBps(arc) - reservation.PrimaryBps
	worst := Shortfall{Arc: arc}
	if reservation.PrimaryBps > 0 && l.MaxSpareBps(arc) > freeBps {
		worst.Failure, worst.Bps = l.FindWorstFailure(arc), l.MaxSpareBps(arc)-freeBps
	}
	for _, spare := range reservation.Spare {
		if l.MaxSpareBps(arc)+spare.Bps <= freeBps {
			continue // It fits under any failure, which saves the search.
		}
		if excessBps := l.SpareBps(arc, spare.Failure) + spare.Bps - freeBps; excessBps > worst.Bps {
			worst.Failure, worst.Bps = spare.Failure, excessBps
		}
	}
	return worst
}

// ListShortfalls returns the arcs on which the ledger violates I3, largest shortfall first.
func (l *Ledger) ListShortfalls() []Shortfall {
	var shortfalls []Shortfall
	for arc := range topology.ArcIndex(len(l.rows)) {
		if excessBps := l.LoadBps(arc) - l.ReservableBps(arc); excessBps > 0 {
			shortfalls = append(shortfalls, Shortfall{Arc: arc, Failure: l.FindWorstFailure(arc), Bps: excessBps})
		}
	}
	return sortShortfalls(shortfalls)
}

func sortShortfalls(shortfalls []Shortfall) []Shortfall {
	slices.SortStableFunc(shortfalls, func(a, b Shortfall) int { return cmp.Compare(b.Bps, a.Bps) })
	return shortfalls
}
