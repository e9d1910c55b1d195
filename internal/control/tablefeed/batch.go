package tablefeed

import (
	"bytes"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Batch holds the nodes' entries for the streams that have changed on the way to one state. Without it,
// the feeds of a node and of each neighbour build the same entry, each from a plan that is not in its
// processor's cache. A Batch never changes what a feed sends. It is safe for concurrent use.
type Batch struct {
	State   *state.State
	streams map[*state.Stream]*encodedStream
	// isWatcher has the nodes whose own and neighbours' entries are in streams.
	isWatcher map[string]bool
	// changeSets maps a changeSetKey to a function that returns its changeSet, and computes that once.
	changeSets sync.Map

	indexOnce sync.Once
	// tableStreams is the result of State.IndexTableStreams, which only snapshots and resumptions need.
	tableStreams [][]*state.Stream
}

// encodedStream holds the entries of one stream.
type encodedStream struct {
	// The entry of node n is plaintexts[offsets[n]:offsets[n+1]], which is empty if it has none.
	plaintexts []byte
	offsets    []int32
	// sharedArcs holds each arc from a relay whose entry names the node at the other end.
	sharedArcs []topology.ArcIndex
}

var plaintextBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// NewBatch encodes the streams that differ between previous and current, unless the nodes need snapshots.
// It omits the entries that no feed of watcherIDs sends.
func NewBatch(previous, current *state.State, watcherIDs []string, runTasks state.TaskRunner) *Batch {
	batch := &Batch{State: current, streams: map[*state.Stream]*encodedStream{}, isWatcher: map[string]bool{}}
	if !current.HasTopology() || !current.CanDiffTables(previous) {
		return batch
	}
	views := make([]*state.TableView, current.Graph().NodeCount())
	for _, id := range watcherIDs {
		view := current.ViewTable(id)
		if view.GetNode() == topology.NoNode {
			continue
		}
		batch.isWatcher[id], views[view.GetNode()] = true, &view
		for _, neighbor := range current.Graph().Neighbors(view.GetNode()) {
			if views[neighbor.Node] == nil {
				views[neighbor.Node] = new(current.ViewTable(current.Graph().NodeID(neighbor.Node)))
			}
		}
	}
	diffs := slices.DeleteFunc(current.ListStreamDiffs(previous), func(diff state.StreamDiff) bool { return diff.After == nil })
	encoded := make([]*encodedStream, len(diffs))
	runTasks(len(diffs), func(index int) { encoded[index] = encodeStream(current.Graph(), views, diffs[index].After) })
	for index, diff := range diffs {
		batch.streams[diff.After] = encoded[index]
	}
	return batch
}

// listTableStreams returns the streams in the table of node, which may be topology.NoNode.
func (b *Batch) listTableStreams(node topology.NodeIndex) []*state.Stream {
	if node == topology.NoNode {
		return nil
	}
	b.indexOnce.Do(func() { b.tableStreams = b.State.IndexTableStreams() })
	return b.tableStreams[node]
}

type changeSetKey struct {
	since     nodeapi.Position
	isWatcher bool
}

// getChanges returns the changes since sent for the feed of nodeID.
func (b *Batch) getChanges(nodeID string, sent *state.State) *changeSet {
	key := changeSetKey{sent.Position(), b.isWatcher[nodeID]}
	stored, isStored := b.changeSets.Load(key)
	if !isStored {
		encoded := b.streams
		if !key.isWatcher {
			encoded = nil
		}
		stored, _ = b.changeSets.LoadOrStore(key, sync.OnceValue(func() *changeSet { return newChangeSet(sent, b.State, encoded) }))
	}
	getChangeSet, _ := stored.(func() *changeSet)
	return getChangeSet()
}

// encodeStream skips the nodes whose view is nil.
// It returns nil after an error. A feed then builds the entry itself, and reports the error.
func encodeStream(graph *topology.Graph, views []*state.TableView, stream *state.Stream) *encodedStream {
	encoded := &encodedStream{offsets: make([]int32, len(views)+1)}
	plaintexts, _ := plaintextBuffers.Get().(*bytes.Buffer)
	defer plaintextBuffers.Put(plaintexts)
	plaintexts.Reset()
	var entry nodeapi.Stream
	for node := range topology.NodeIndex(len(views)) {
		if view := views[node]; view != nil && view.HasEntry(stream) {
			if entry = view.BuildEntry(stream); sealedtable.AppendEncoded(plaintexts, &entry) != nil {
				return nil
			}
			for _, neighbor := range graph.Neighbors(node) {
				if view.IsRelay() && entry.HasNeighbor(graph.NodeID(neighbor.Node)) {
					encoded.sharedArcs = append(encoded.sharedArcs, neighbor.Arc)
				}
			}
		}
		encoded.offsets[node+1] = int32(plaintexts.Len())
	}
	encoded.plaintexts = bytes.Clone(plaintexts.Bytes())
	return encoded
}

// getPlaintext returns an empty slice if node has no entry.
func (e *encodedStream) getPlaintext(node topology.NodeIndex) []byte {
	return e.plaintexts[e.offsets[node]:e.offsets[node+1]]
}
