package state

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// TableView gives the parts of one node's table in one state, without building the others.
type TableView struct {
	state  *State
	nodeID string
	node   topology.NodeIndex
}

// ViewTable returns the view of a node's table.
func (s *State) ViewTable(nodeID string) TableView {
	return TableView{s, nodeID, s.findServedNode(nodeID)}
}

// ListTableStreams returns every stream that has entries in tables.
func (s *State) ListTableStreams() []*Stream { return s.streams }

// GetNode returns the index of the node, or topology.NoNode if it is unknown or revoked.
func (v TableView) GetNode() topology.NodeIndex { return v.node }

// IsRelay reports whether the table is that of a relay.
func (v TableView) IsRelay() bool { return v.node != topology.NoNode && v.state.graph.IsRelay(v.node) }

// HasEntry reports whether stream gives the node an entry. stream may be nil, or the Before of a StreamDiff.
func (v TableView) HasEntry(stream *Stream) bool { return v.state.isInTable(stream, v.node) }

// BuildEntry returns the node's entry for a stream of the state for which HasEntry is true.
func (v TableView) BuildEntry(stream *Stream) nodeapi.Stream {
	return v.state.buildTableEntry(stream, v.node)
}

// BuildSettings returns the table without its position and its streams.
func (v TableView) BuildSettings() nodeapi.Update {
	withoutStreams := v.state.Clone()
	withoutStreams.streams = nil
	settings := withoutStreams.BuildTable(v.nodeID)
	settings.Position = nodeapi.Position{}
	return settings
}
