package state

import (
	"bytes"
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// CloneTables returns a copy of s that serves only as the earlier state of a delta, and keeps no ledger or index in memory.
func (s *State) CloneTables() *State {
	return &State{metadata: s.metadata, graph: s.graph, streams: s.streams, outage: s.outage, unavailable: s.unavailable}
}

// StreamDiff holds the two values of a stream whose table entries differ. One of them is nil for a new or a removed stream.
type StreamDiff struct{ Before, After *Stream }

// CanDiffTables reports whether the tables in s differ from those in previous only by ListStreamDiffs.
func (s *State) CanDiffTables(previous *State) bool { return !s.hasOtherLinks(previous) }

// ListStreamDiffs returns the changes since previous, an earlier state of the same log.
func (s *State) ListStreamDiffs(previous *State) (diffs []StreamDiff) {
	for before, after := range diffStreams(previous.streams, s.streams) {
		diffs = append(diffs, StreamDiff{before, after})
	}
	return diffs
}

// ListReplacedStreams returns the streams of s that previous, an earlier state of the same log, lacks or has with another value.
func (s *State) ListReplacedStreams(previous *State) (replaced []*Stream) {
	before := previous.streams
	for _, stream := range s.streams {
		for len(before) > 0 && before[0] != stream && before[0].compareKey(stream.ID, stream.Number) <= 0 {
			before = before[1:]
		}
		if len(before) > 0 && before[0] == stream {
			before = before[1:]
		} else {
			replaced = append(replaced, stream)
		}
	}
	return replaced
}

// ListNewStreamNumbers returns the numbers of the streams created since previous, including those already removed.
func (s *State) ListNewStreamNumbers(previous *State) (numbers []uint32) {
	for number := s.metadata.LastStreamNumber; number > previous.metadata.LastStreamNumber; number-- {
		numbers = append(numbers, number)
	}
	return numbers
}

// ListAffectedNodes returns the ids of the nodes whose table may differ from
// that in previous. If affectsAll is true, every table may differ and ids is nil.
func (s *State) ListAffectedNodes(previous *State) (ids []string, affectsAll bool) {
	if !s.HasTopology() || s.hasOtherLinks(previous) {
		return nil, true
	}
	isListed := make([]bool, s.graph.NodeCount())
	listNode := func(node topology.NodeIndex) {
		if !isListed[node] {
			isListed[node], ids = true, append(ids, s.graph.NodeID(node))
		}
	}
	for node := range topology.NodeIndex(len(isListed)) {
		if s.HasOtherHeartbeatBypasses(previous, node) {
			for _, neighbor := range s.graph.Neighbors(node) { // its partner, and the relays that hold a copy of its table
				listNode(neighbor.Node)
			}
		}
	}
	listNodes := func(stream *Stream) {
		if stream == nil || !stream.IsInTables() {
			return
		}
		for _, generation := range stream.Generations {
			for _, node := range generation.Plan.ListAllNodes() {
				listNode(node.Index)
			}
		}
	}
	for before, after := range diffStreams(previous.streams, s.streams) {
		listNodes(before)
		listNodes(after)
	}
	return ids, false
}

// hasOtherLinks reports whether the links or the revocations of some node may differ from those in previous.
func (s *State) hasOtherLinks(previous *State) bool {
	return s.metadata.Applied.Epoch != previous.metadata.Applied.Epoch || s.TopologyVersion() != previous.TopologyVersion() ||
		s.ClusterVersion() != previous.ClusterVersion() || s.HasOtherRevocations(previous) || !slices.Equal(s.metadata.Deratings, previous.metadata.Deratings) ||
		!slices.Equal(s.listDrainedTargets(), previous.listDrainedTargets()) || !bytes.Equal(s.metadata.GrantKey, previous.metadata.GrantKey)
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
