package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// commitGate holds the replicas' acknowledgements, including the leader's own, until the
// witnesses have saved their index. Raft commits only what has been acknowledged to it,
// so its commit index never passes the witnessed one.
type commitGate struct {
	// firstIndex is that of the leader's first entry. Raft commits earlier entries only together with a later one.
	firstIndex     uint64
	witnessedIndex uint64
	// storedIndices maps a Raft id to the last entry that the replica has acknowledged.
	storedIndices map[uint64]uint64
	held          []*raftpb.Message
}

// admit reports whether acknowledgement may pass now. Otherwise a later release returns it.
func (g *commitGate) admit(acknowledgement *raftpb.Message) bool {
	id, index := acknowledgement.GetFrom(), acknowledgement.GetIndex()
	mayPass := index < g.firstIndex || index <= g.witnessedIndex
	if index > g.storedIndices[id] {
		g.storedIndices[id] = index
		if !mayPass {
			g.held = append(g.held, acknowledgement)
		}
	}
	return mayPass
}

// release records that the witnesses have saved index, and returns the acknowledgements that may now pass.
func (g *commitGate) release(index uint64) (released []*raftpb.Message) {
	g.witnessedIndex = index
	var remaining []*raftpb.Message
	for _, acknowledgement := range g.held {
		if acknowledgement.GetIndex() <= index {
			released = append(released, acknowledgement)
		} else {
			remaining = append(remaining, acknowledgement)
		}
	}
	g.held = remaining
	return released
}

// forgetReplica discards what the replica with the Raft id has acknowledged.
func (g *commitGate) forgetReplica(id uint64) {
	delete(g.storedIndices, id)
	g.held = slices.DeleteFunc(g.held, func(acknowledgement *raftpb.Message) bool { return acknowledgement.GetFrom() == id })
}

// findIndexToWitness returns the last entry of this term that a majority of voterIDs has
// stored, or 0. A higher mark could name an entry that no surviving replica has.
func (g *commitGate) findIndexToWitness(voterIDs []uint64) uint64 {
	indices := make([]uint64, len(voterIDs))
	for i, id := range voterIDs {
		indices[i] = g.storedIndices[id]
	}
	slices.Sort(indices)
	if index := indices[(len(indices)-1)/2]; index >= g.firstIndex {
		return max(index, g.witnessedIndex)
	}
	return g.witnessedIndex
}
