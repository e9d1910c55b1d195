package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
		s.streams[offset].suspendRelabeledReceivers(s.graph, graph)
		if !slices.Equal(s.streams[offset].SuspendedReceivers, stream.SuspendedReceivers) {
			s.streams[offset].updateScheduleProgress(stream, s.metadata.Applied)
		}
	}
	s.metadata.ControlShare = command.ControlShare
	previous := s.ledger
	if err := s.moveLedger(graph); err != nil {
		return topologyConflict{fmt.Errorf("capacity is below the reservations: %w", err)}
	}
	if err := checkThroughputLimits(previous, s.ledger); err != nil {
		return topologyConflict{fmt.Errorf("throughput_mbps is below the reservations: %w", err)}
	}
	s.graph, s.addresses = graph, buildAddressIndex(s.streams)
	s.detourSum = new(detourSumCache)
	s.metadata.TopologyVersion++
	s.reindexDrains()
	s.updateDeratings()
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
			return nil, fmt.Errorf("%w; drain a relay or link, or revoke a gateway of a pair, before removing or renaming it", err)
		}
		if err := checkPlanMTU(to, reindexed, s.MTU); err != nil {
			return nil, err
		}
		stream.Generations[offset].Plan = reindexed
	}
	if err := cmp.Or(checkGatewayNames(from, to, s.Spec), checkTakenLinks(from, to, s.Takes)); err != nil {
		return nil, err
	}
	stream.updateFloor(to)
	stream.addresses, stream.UncoveredArcs = collectAddresses(to, s.Spec), nil
	for _, previous := range s.UncoveredArcs {
		if arc, found := to.TranslateArc(from, previous); found {
			stream.UncoveredArcs = append(stream.UncoveredArcs, arc)
		}
	}
	slices.Sort(stream.UncoveredArcs)
	return stream, nil
}

// analyzeStreams derives the ledger and the exposure of the reindexed streams from their plans.
func (s *State) analyzeStreams(graph *topology.Graph) {
	editor := ledger.NewEditor(s.newLedger(graph))
	for _, stream := range s.streams {
		for offset, generation := range stream.Generations {
			stream.Generations[offset].IsExposed = len(generation.Plan.ListExposedFailures(graph)) > 0
		}
		editor.AddHolding(stream.ComputeHolding(graph))
	}
	s.ledger = editor.Result
}

func (s *State) getControlShare() plan.ControlShare {
	return cmp.Or(s.metadata.ControlShare, formatOneControlShare)
}

func (s *State) newLedger(graph *topology.Graph) *ledger.Ledger {
	return ledger.NewWithControlShare(graph, s.getControlShare())
}

// moveLedger replaces the ledger by that of the reindexed streams on graph, and checks I3.
func (s *State) moveLedger(graph *topology.Graph) error {
	if s.HasTopology() && graph.HasEqualRiskGroups(s.graph) {
		// Without bookings, replicas of earlier releases keep the reservations whatever happens to the pairs.
		if previous := s.ledger; haveEqualPairs(s.graph, graph) || (!previous.HasBookings() && !s.HasClusterVersion(nodeapi.ClusterVersion3)) {
			if s.ledger = previous.Reindex(graph, s.getControlShare()); len(s.ledger.ListShortfallsSince(previous)) == 0 {
				return nil
			}
			return s.checkCapacity()
		}
	}
	s.analyzeStreams(graph)
	return s.checkCapacity()
}

// haveEqualPairs reports whether each gateway of both graphs keeps its partner, and then also
// the order of its links. The reservations of a stream from a pair depend on that order.
func haveEqualPairs(from, to *topology.Graph) bool {
	isSameLink := func(a, b topology.Neighbor) bool { return from.LinkKey(a.Arc) == to.LinkKey(b.Arc) }
	for node := range topology.NodeIndex(from.NodeCount()) {
		if next, found := to.FindNode(from.NodeID(node)); found && (from.HasPartner(node) || to.HasPartner(next)) && !slices.EqualFunc(from.Neighbors(node), to.Neighbors(next), isSameLink) {
			return false
		}
	}
	return true
}

func checkPlanMTU(graph *topology.Graph, p *plan.Plan, streamMTU int) error {
	for _, node := range p.ListAllNodes() {
		for _, arc := range [...]topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
			if arc != topology.NoArc && graph.Arc(arc).MTU < streamMTU {
				return fmt.Errorf("link %s: mtu is %d, but the stream sends packets of %d bytes; drain the link first",
					graph.LinkID(arc.Link()), graph.Arc(arc).MTU, streamMTU)
			}
		}
	}
	return nil
}
