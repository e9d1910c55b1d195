package replica

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// The cluster epoch occupies the high bits of Raft's terms and indices. Raft
// therefore treats a replica of an earlier epoch as one that is far behind, and
// replaces its state with a snapshot.
const (
	counterBits = 44
	counterMask = 1<<counterBits - 1
	// maxEpoch is the highest cluster epoch.
	maxEpoch = 1<<(63-counterBits) - 1
)

func packCounter(epoch, counter uint64) uint64 { return epoch<<counterBits | counter }

func unpackTerm(raftTerm uint64) witness.Term {
	return witness.Term{Epoch: raftTerm >> counterBits, Number: raftTerm & counterMask}
}

func unpackPosition(raftTerm, raftIndex uint64) nodeapi.Position {
	term := unpackTerm(raftTerm)
	return nodeapi.Position{Epoch: term.Epoch, Term: term.Number, Index: raftIndex & counterMask}
}
