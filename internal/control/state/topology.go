package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// topologyConflict is an ErrConflict whose message suits the operator who asked for the topology.
type topologyConflict struct{ error }

func (topologyConflict) Is(target error) bool { return target == ErrConflict }

// applyTopology translates every stream and the ledger to the new graph.
// It fails if a plan loses a node, a link or its MTU, or if I3 would not hold.
func (s *State) applyTopology(command *Command) error {
	if command.Topology == nil {
		return nil
	}
	graph, err := topology.NewGraph(*command.Topology)
	if err != nil {
		return err
	}
	s.streams = slices.Clone(s.streams)
	for offset, stream := range s.streams {
		if s.streams[offset], err = stream.reindex(s.graph, graph); err != nil {
			return topologyConflict{fmt.Errorf("stream %s: %w", stream.ID, err)}
		}
	}
	s.metadata.ControlShare = command.ControlShare
	s.ledger = reindexLedger(s.ledger, s.newLedger(graph))
	if shortfalls := s.ledger.ListShortfalls(); len(shortfalls) > 0 {
		return topologyConflict{fmt.Errorf("capacity is below the reservations: %s", shortfalls[0].Describe(graph))}
	}
	s.graph = graph
	s.metadata.TopologyVersion++
	s.reindexDrains()
	s.indexOutages()
	return nil
}

func (s *Stream) reindex(from, to *topology.Graph) (*Stream, error) {
	stream := new(*s)
	stream.TableRevision++ // link delays determine each receiver's path delay
	stream.Generations = slices.Clone(s.Generations)
	for offset, generation := range s.Generations {
		reindexed, err := generation.Plan.Reindex(from, to)
		if err != nil {
			return nil, fmt.Errorf("%w; drain a relay or link before removing it", err)
		}
		if err := checkPlanMTU(to, reindexed, s.MTU); err != nil {
			return nil, err
		}
		stream.Generations[offset].Plan = reindexed
	}
	stream.UncoveredArcs = nil
	for _, previous := range s.UncoveredArcs {
		if arc, found := reindexArc(from, to, previous); found {
			stream.UncoveredArcs = append(stream.UncoveredArcs, arc)
		}
	}
	slices.Sort(stream.UncoveredArcs)
	return stream, nil
}

func (s *State) newLedger(graph *topology.Graph) *ledger.Ledger {
	return ledger.NewWithControlShare(graph, cmp.Or(s.metadata.ControlShare, formatOneControlShare))
}

// reindexLedger adds the reservations of previous to the empty ledger reindexed, which is far cheaper than summing
// the plans again. It requires a graph that has the relays and links of every plan, and so of every reservation.
func reindexLedger(previous, reindexed *ledger.Ledger) *ledger.Ledger {
	if previous == nil {
		return reindexed
	}
	from, to := previous.Graph(), reindexed.Graph()
	failures := make([]topology.FailureIndex, from.FailureCount())
	for failure := range topology.FailureIndex(len(failures)) {
		failures[failure], _ = to.FindFailure(from.FailureID(failure))
	}
	for arc := range topology.ArcIndex(from.ArcCount()) {
		if previous.LoadBps(arc) == 0 {
			continue
		}
		reservation := plan.ArcReservation{PrimaryBps: previous.PrimaryBps(arc)}
		reservation.Arc, _ = reindexArc(from, to, arc)
		for _, spare := range previous.ListSpare(arc) {
			reservation.Spare = append(reservation.Spare, plan.SpareReservation{Failure: failures[spare.Failure], Bps: spare.Bps})
		}
		slices.SortFunc(reservation.Spare, func(a, b plan.SpareReservation) int { return cmp.Compare(a.Failure, b.Failure) })
		reindexed.Add(plan.Reservations{reservation})
	}
	return reindexed
}

func reindexArc(from, to *topology.Graph, arc topology.ArcIndex) (topology.ArcIndex, bool) {
	parent, _ := to.FindNode(from.NodeID(from.Arc(arc).From))
	child, found := to.FindNode(from.NodeID(from.Arc(arc).To))
	if !found {
		return topology.NoArc, false
	}
	return to.FindArc(parent, child)
}

func checkPlanMTU(graph *topology.Graph, p *plan.Plan, streamMTU int) error {
	for _, node := range p.Nodes {
		for _, parent := range [...]topology.NodeIndex{node.PrimaryParent, node.BackupParent} {
			if arc, found := graph.FindArc(parent, node.Index); found && graph.Arc(arc).MTU < streamMTU {
				return fmt.Errorf("link %s: mtu is %d, but the stream sends packets of %d bytes; drain the link first",
					graph.LinkID(arc.Link()), graph.Arc(arc).MTU, streamMTU)
			}
		}
	}
	return nil
}
