package plan

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Generation is a plan with the wire rate that is reserved for it.
type Generation struct {
	Plan        *Plan
	ReservedBps int64
	// Floor is nil unless the stream's outputs have a take.
	Floor *Floor
}

// SpareReservation is the rate that an arc carries under one failure, in addition to its primary rate.
type SpareReservation struct {
	Failure topology.FailureIndex
	Bps     int64
}

// ArcReservation is what is reserved on one arc.
type ArcReservation struct {
	Arc        topology.ArcIndex
	PrimaryBps int64
	// Spare holds positive rates in order of Failure.
	Spare []SpareReservation
}

// SpareBps returns the spare rate under failure.
func (r *ArcReservation) SpareBps(failure topology.FailureIndex) int64 {
	// The planner's inner loop calls this, so the search avoids a comparison callback.
	low, high := 0, len(r.Spare)
	for low < high {
		if middle := (low + high) >> 1; r.Spare[middle].Failure < failure {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low < len(r.Spare) && r.Spare[low].Failure == failure {
		return r.Spare[low].Bps
	}
	return 0
}

// Reservations holds one stream's reservations in order of Arc. It is immutable once built.
type Reservations []ArcReservation

// FindArc returns the reservation on arc.
func (r Reservations) FindArc(arc topology.ArcIndex) (ArcReservation, bool) {
	offset, found := slices.BinarySearchFunc(r, arc, func(reservation ArcReservation, arc topology.ArcIndex) int {
		return cmp.Compare(reservation.Arc, arc)
	})
	if !found {
		return ArcReservation{Arc: arc}, false
	}
	return r[offset], true
}

// arcUse packs an arc, the failure under which it carries a generation
// (topology.NoFailure for always) and that generation's offset. It sorts in that order.
type arcUse uint64

const (
	arcUseFieldBits = 20
	arcUseFieldMask = 1<<arcUseFieldBits - 1
)

func packArcUse(arc topology.ArcIndex, failure topology.FailureIndex, generation int) arcUse {
	return arcUse(arc)<<(2*arcUseFieldBits) | arcUse(failure+1)<<arcUseFieldBits | arcUse(generation)
}

func (u arcUse) unpack() (arc topology.ArcIndex, failure topology.FailureIndex, generation int) {
	return topology.ArcIndex(u >> (2 * arcUseFieldBits)), topology.FailureIndex(u>>arcUseFieldBits&arcUseFieldMask) - 1, int(u & arcUseFieldMask)
}

// ComputeReservations returns what a stream with the given generations reserves.
// A stream is sent once on an arc, so under each failure the arc holds the highest
// rate among the generations that use it. Generations that each fit a ledger
// therefore also fit it together, unless they have contributions.
func ComputeReservations(graph *topology.Graph, generations ...Generation) Reservations {
	reservations := addContributions(graph, sumArcUses(graph, listArcUses(graph, generations), generations), generations)
	return raiseToFloor(reservations, generations)
}

// ComputeSelectedReservations is ComputeReservations for the arcs whose element of isSelected is true.
func ComputeSelectedReservations(graph *topology.Graph, isSelected []bool, generations ...Generation) Reservations {
	uses := slices.DeleteFunc(listArcUses(graph, generations), func(use arcUse) bool {
		arc, _, _ := use.unpack()
		return !isSelected[arc]
	})
	reservations := raiseToFloor(addContributions(graph, sumArcUses(graph, uses, generations), generations), generations)
	return slices.DeleteFunc(reservations, func(reservation ArcReservation) bool { return !isSelected[reservation.Arc] })
}

func listArcUses(graph *topology.Graph, generations []Generation) (uses []arcUse) {
	for offset, generation := range generations {
		t := generation.Plan.expandArcs(graph)
		t.detours = t.traceDetourPaths()
		uses = generation.Plan.omitOnDemandUses(graph, t.appendArcUses(uses, offset), len(uses))
	}
	return uses
}

func sumArcUses(graph *topology.Graph, uses []arcUse, generations []Generation) Reservations {
	uses = slices.Compact(sortArcUses(graph, uses))

	arcCount, spareCount := countArcUses(uses)
	reservations := make(Reservations, 0, arcCount)
	spare := make([]SpareReservation, spareCount) // one backing array for all arcs
	for len(uses) > 0 {
		arc, _, _ := uses[0].unpack()
		reservation := ArcReservation{Arc: arc, Spare: spare[:0]}
		for ; len(uses) > 0; uses = uses[1:] {
			nextArc, failure, generation := uses[0].unpack()
			if nextArc != arc {
				break
			}
			reservation.raiseRate(failure, generations[generation].ReservedBps)
		}
		spare = spare[len(reservation.Spare):]
		reservation.Spare = slices.Clip(reservation.Spare)
		reservations = append(reservations, reservation)
	}
	return reservations
}

// sortArcUses is a radix sort of uses, which must be in order of generation.
func sortArcUses(graph *topology.Graph, uses []arcUse) []arcUse {
	sorted := make([]arcUse, len(uses))
	for field, valueCount := range [...]int{graph.FailureCount() + 1, graph.ArcCount()} {
		shift, offsets := (field+1)*arcUseFieldBits, make([]int32, valueCount)
		for _, use := range uses {
			offsets[use>>shift&arcUseFieldMask]++
		}
		var total int32
		for value, count := range offsets {
			offsets[value], total = total, total+count
		}
		for _, use := range uses {
			offset := &offsets[use>>shift&arcUseFieldMask]
			sorted[*offset] = use
			*offset++
		}
		uses, sorted = sorted, uses
	}
	return uses
}

func countArcUses(uses []arcUse) (arcCount, spareCount int) {
	previousArc := topology.NoArc
	for _, use := range uses {
		arc, failure, _ := use.unpack()
		if arc != previousArc {
			arcCount++
		}
		if failure != topology.NoFailure {
			spareCount++
		}
		previousArc = arc
	}
	return arcCount, spareCount
}

// raiseRate makes the total rate under failure at least totalBps. Calls must be in order of failure.
func (r *ArcReservation) raiseRate(failure topology.FailureIndex, totalBps int64) {
	switch last := len(r.Spare) - 1; {
	case totalBps <= r.PrimaryBps:
	case failure == topology.NoFailure:
		r.PrimaryBps = totalBps
	case last >= 0 && r.Spare[last].Failure == failure:
		r.Spare[last].Bps = max(r.Spare[last].Bps, totalBps-r.PrimaryBps)
	default:
		r.Spare = append(r.Spare, SpareReservation{Failure: failure, Bps: totalBps - r.PrimaryBps})
	}
}

func (t *trees) appendArcUses(uses []arcUse, generation int) []arcUse {
	const typicalUsesPerNode = 6
	uses = slices.Grow(uses, typicalUsesPerNode*len(t.Nodes))
	for _, node := range t.Nodes {
		if arc := t.primary[node.Index]; arc != topology.NoArc {
			uses = append(uses, packArcUse(arc, topology.NoFailure, generation))
		}
		if arc := t.backup[node.Index]; arc != topology.NoArc && t.Hitless {
			uses = append(uses, packArcUse(arc, topology.NoFailure, generation))
		}
	}
	if uses = t.appendSourcePairUses(t.appendRemoteUses(uses, generation), generation); t.Hitless {
		return uses
	}
	for _, detour := range t.detours {
		for _, failure := range t.root.ListTriggers(t.graph, t.primary[detour.Node]) {
			for _, arc := range detour.Arcs {
				uses = append(uses, packArcUse(arc, failure, generation))
			}
		}
	}
	return uses
}

// ReservesArc reports whether ComputeReservations gives p a rate on arc under failure, which
// may be topology.NoFailure. It follows only the detours that failure activates.
func (p *Plan) ReservesArc(graph *topology.Graph, arc topology.ArcIndex, failure topology.FailureIndex) bool {
	if p.RemoteBackup != nil {
		reservation, _ := ComputeReservations(graph, Generation{Plan: p, ReservedBps: 1}).FindArc(arc)
		return reservation.PrimaryBps+reservation.SpareBps(failure) > 0
	}
	head, _ := p.FindForwardingNode(graph, graph.Arc(arc).To)
	switch {
	case head.IsOnDemand:
		return false
	case head.PrimaryArc == arc:
		return true
	case head.BackupArc != arc:
		return false
	case p.Hitless:
		return true
	case p.IsAtSource(graph, head.Index):
		return slices.Contains(p.GetRoot(graph).listPairLinkFailures(graph), failure)
	}
	for node := range p.IterateDetouredNodes(graph, failure) {
		if p.hasDetourInto(graph, node, head.Index) {
			return true
		}
	}
	return false
}

// hasDetourInto reports whether the detour of node includes the backup arc into head.
func (p *Plan) hasDetourInto(graph *topology.Graph, node Node, head topology.NodeIndex) bool {
	for range node.DetourHops {
		if node.Index == head {
			return true
		}
		node, _ = p.FindNode(graph.Arc(node.BackupArc).From)
	}
	return false
}
