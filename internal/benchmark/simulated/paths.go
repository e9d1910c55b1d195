package simulated

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Tables is a copy of the routes that the running nodes have installed.
type Tables struct {
	network *Network
	// streams is keyed by stream id and then by node id.
	streams map[string]map[string]Entry
}

// Entry is one node's part of a stream.
type Entry struct {
	Routes               []nodeapi.Route
	IsSource, IsReceiver bool
	// GenerationAddedAt is when the node got the newest of Routes.
	GenerationAddedAt time.Time
}

// CopyTables returns the entries of the streams whose id isSelected accepts.
func (n *Network) CopyTables(isSelected func(streamID string) bool) Tables {
	tables := Tables{network: n, streams: map[string]map[string]Entry{}}
	for _, value := range n.nodes.Range {
		running, _ := value.(*node)
		running.mutex.Lock()
		for _, installed := range running.streams {
			entry := &installed.entry
			if entry.IsDeleted || !isSelected(entry.ID) {
				continue
			}
			if tables.streams[entry.ID] == nil {
				tables.streams[entry.ID] = map[string]Entry{}
			}
			tables.streams[entry.ID][running.id] = Entry{entry.Routes, entry.Input != nil, entry.Output != nil, installed.generationAddedAt}
		}
		running.mutex.Unlock()
	}
	return tables
}

// GetStreams returns the entries by stream id and then by node id. The caller must not modify them.
func (t Tables) GetStreams() map[string]map[string]Entry { return t.streams }

// HasPath reports whether links that are up connect receiverID to the stream's source, along the parents and detours of one generation.
func (t Tables) HasPath(streamID, receiverID string) bool {
	return slices.ContainsFunc(t.streams[streamID][receiverID].Routes, func(route nodeapi.Route) bool {
		return t.traceGeneration(t.streams[streamID], receiverID, route.Generation)
	})
}

func (t Tables) traceGeneration(entries map[string]Entry, nodeID string, generation uint32) bool {
	backupHopCount := 0
	for range 2 * len(entries) { // Under several failures, detours can form a loop.
		entry := entries[nodeID]
		index := slices.IndexFunc(entry.Routes, func(route nodeapi.Route) bool { return route.Generation == generation })
		if index < 0 || entry.IsSource {
			return index >= 0
		}
		route := entry.Routes[index]
		parentID, _ := nodeapi.SplitLinkKey(route.PrimaryParent)
		if backupHopCount == 0 && !t.network.isLinkUp(nodeID, parentID) {
			backupHopCount = route.DetourHops
		}
		if backupHopCount > 0 {
			parentID, _ = nodeapi.SplitLinkKey(route.BackupParent)
			backupHopCount--
		}
		if !t.network.isLinkUp(nodeID, parentID) {
			return false
		}
		nodeID = parentID
	}
	return false
}
