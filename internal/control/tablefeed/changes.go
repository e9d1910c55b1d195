package tablefeed

import (
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// streamDiff is a changed stream. encoded has the entries of After, or is nil if no Batch has them.
type streamDiff struct {
	state.StreamDiff
	encoded *encodedStream
}

// changeSet holds the streams that differ between two states. It is indexed by node, so
// that a table costs only its own changes (I18). It is immutable.
type changeSet struct {
	diffs []streamDiff
	// The changes of node n are entryChanges[offsets[n]:offsets[n+1]], in the order of diffs. offsets is nil without diffs.
	entryChanges []entryChange
	offsets      []int32
	// sharedBits has a row for each arc, with a bit for each element of diffs whose sharedArcs hold it.
	// A table reads one row. A flag in each stream would cost it a cache miss for each change.
	sharedBits []byte
}

// entryChange is the effect of one element of changeSet.diffs on one table.
type entryChange struct {
	diffIndex          int32
	hadEntry, hasEntry bool
	// plaintext is the encoded entry, or nil if no Batch has it.
	plaintext []byte
}

// newChangeSet returns the changes from sent to current. encoded may be nil.
func newChangeSet(sent, current *state.State, encoded map[*state.Stream]*encodedStream) *changeSet {
	set := new(changeSet)
	for _, diff := range current.ListStreamDiffs(sent) {
		set.diffs = append(set.diffs, streamDiff{diff, encoded[diff.After]})
	}
	if len(set.diffs) == 0 {
		return set
	}
	nodeCount := current.Graph().NodeCount()
	set.offsets = make([]int32, nodeCount+1)
	var nodes []topology.NodeIndex
	var changes []entryChange
	// latestEnds holds, for each node, the length of changes after its latest one.
	latestEnds := make([]int32, nodeCount)
	getChange := func(node topology.NodeIndex, diffIndex int32) *entryChange {
		if end := latestEnds[node]; end == 0 || changes[end-1].diffIndex != diffIndex {
			nodes = append(nodes, node)
			changes = append(changes, entryChange{diffIndex: diffIndex})
			latestEnds[node] = int32(len(changes))
			set.offsets[node]++
		}
		return &changes[latestEnds[node]-1]
	}
	for index, diff := range set.diffs {
		for node := range current.IterateTableNodes(diff.Before) {
			getChange(node, int32(index)).hadEntry = true
		}
		for node := range current.IterateTableNodes(diff.After) {
			change := getChange(node, int32(index))
			change.hasEntry = true
			if diff.encoded != nil {
				change.plaintext = diff.encoded.getPlaintext(node)
			}
		}
	}
	set.indexSharedArcs(current.Graph().ArcCount())
	set.sortByNode(nodes, changes)
	return set
}

func (s *changeSet) indexSharedArcs(arcCount int) {
	s.sharedBits = make([]byte, (arcCount*len(s.diffs)+7)/8)
	for index, diff := range s.diffs {
		if diff.encoded == nil {
			continue
		}
		for _, arc := range diff.encoded.sharedArcs {
			bit := int(arc)*len(s.diffs) + index
			s.sharedBits[bit/8] |= 1 << (bit % 8)
		}
	}
}

// isShared reports whether the sharedArcs of the encoded stream of change hold arc.
func (s *changeSet) isShared(change entryChange, arc topology.ArcIndex) bool {
	bit := int(arc)*len(s.diffs) + int(change.diffIndex)
	return s.sharedBits[bit/8]&(1<<(bit%8)) != 0
}

// sortByNode is a stable counting sort of changes, whose nodes are parallel to them. s.offsets must hold the count of each node.
func (s *changeSet) sortByNode(nodes []topology.NodeIndex, changes []entryChange) {
	for node := 1; node < len(s.offsets); node++ {
		s.offsets[node] += s.offsets[node-1]
	}
	s.entryChanges = make([]entryChange, len(changes))
	for index := len(changes) - 1; index >= 0; index-- {
		s.offsets[nodes[index]]--
		s.entryChanges[s.offsets[nodes[index]]] = changes[index]
	}
}

// listEntryChanges returns the changes to the table of node, which may be topology.NoNode.
func (s *changeSet) listEntryChanges(node topology.NodeIndex) []entryChange {
	if node == topology.NoNode || s.offsets == nil {
		return nil
	}
	return s.entryChanges[s.offsets[node]:s.offsets[node+1]]
}
