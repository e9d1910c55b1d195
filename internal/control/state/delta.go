package state

import (
	"iter"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// BuildDelta returns the update that turns a node's table in previous, an
// earlier state of the same log, into its table in s.
func (s *State) BuildDelta(previous *State, nodeID string) nodeapi.Update {
	node := s.findServedNode(nodeID)
	if s.hasOtherLinks(previous) {
		return s.BuildTable(nodeID)
	}
	update := nodeapi.Update{Position: s.metadata.Applied, Previous: previous.metadata.Applied}
	for before, after := range diffStreams(previous.streams, s.streams) {
		if s.isInTable(after, node) {
			update.Streams = append(update.Streams, s.buildTableEntry(after, node))
		} else if s.isInTable(before, node) {
			update.RemovedStreams = append(update.RemovedStreams, before.Number)
		}
	}
	return update
}

// CloneTables returns a copy of s that serves only as the earlier state of a delta, and keeps no ledger in memory.
func (s *State) CloneTables() *State { return &State{metadata: s.metadata, streams: s.streams} }

// BuildCatchUp returns the update that turns a node's table at position into its table
// in s. checkpoint is any state of the same log at or before position.
func (s *State) BuildCatchUp(checkpoint *State, position nodeapi.Position, nodeID string) nodeapi.Update {
	if s.hasOtherLinks(checkpoint) {
		return s.BuildTable(nodeID)
	}
	// The table at position may hold any stream that has changed or was created since checkpoint.
	isRemoved := map[uint32]bool{}
	for number := s.metadata.LastStreamNumber; number > checkpoint.metadata.LastStreamNumber; number-- {
		isRemoved[number] = true
	}
	node, update := s.findServedNode(nodeID), nodeapi.Update{Position: s.metadata.Applied, Previous: position}
	for before, after := range diffStreams(checkpoint.streams, s.streams) {
		if s.isInTable(after, node) {
			update.Streams = append(update.Streams, s.buildTableEntry(after, node))
			delete(isRemoved, after.Number)
		} else if before != nil {
			isRemoved[before.Number] = true
		}
	}
	update.RemovedStreams = slices.Sorted(maps.Keys(isRemoved))
	return update
}

// ListAffectedNodes returns the ids of the nodes whose table may differ from
// that in previous. If affectsAll is true, every table may differ and ids is nil.
func (s *State) ListAffectedNodes(previous *State) (ids []string, affectsAll bool) {
	if !s.HasTopology() || s.hasOtherLinks(previous) {
		return nil, true
	}
	isListed := make([]bool, s.graph.NodeCount())
	listNodes := func(stream *Stream) {
		if stream == nil {
			return
		}
		for _, generation := range stream.Generations {
			for _, node := range generation.Plan.Nodes {
				if !isListed[node.Index] {
					isListed[node.Index] = true
					ids = append(ids, s.graph.NodeID(node.Index))
				}
			}
		}
	}
	for before, after := range diffStreams(previous.streams, s.streams) {
		listNodes(before)
		listNodes(after)
	}
	return ids, false
}

// hasOtherLinks reports whether the links of some node may differ from those in previous.
func (s *State) hasOtherLinks(previous *State) bool {
	return s.metadata.Applied.Epoch != previous.metadata.Applied.Epoch || s.TopologyVersion() != previous.TopologyVersion() ||
		len(s.metadata.RevokedNodes) != len(previous.metadata.RevokedNodes)
}

// diffStreams yields the two values of each stream whose table entries differ.
// One of them is nil for a created or deleted stream. Streams are immutable, so
// an unchanged one costs a pointer comparison and the state needs no change log.
func diffStreams(before, after []*Stream) iter.Seq2[*Stream, *Stream] {
	return func(yield func(*Stream, *Stream) bool) {
		for len(before) > 0 || len(after) > 0 {
			var removed, added *Stream
			switch {
			case len(before) > 0 && len(after) > 0 && (before[0] == after[0] || before[0].Number == after[0].Number):
				removed, added, before, after = before[0], after[0], before[1:], after[1:]
				if removed == added || removed.TableRevision == added.TableRevision {
					continue
				}
			case len(after) == 0 || (len(before) > 0 && before[0].ID <= after[0].ID):
				removed, before = before[0], before[1:]
			default:
				added, after = after[0], after[1:]
			}
			if !yield(removed, added) {
				return
			}
		}
	}
}
