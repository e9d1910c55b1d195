package nodeapi

import (
	"cmp"
	"time"
)

// WatchPath is the manager endpoint that takes a POSTed WatchRequest and answers
// with an endless sequence of JSON Updates. The client certificate names the node.
const WatchPath = "/node/v1/watch"

// HeartbeatInterval is the longest time between two Updates from a replica that
// is in contact with a leader.
const HeartbeatInterval = 500 * time.Millisecond

// Position identifies a committed log entry.
type Position struct {
	// Epoch is the cluster epoch. Only an operator's explicit command raises it.
	Epoch uint64 `json:"epoch"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders positions by epoch, then term, then index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// WatchRequest opens a watch. The first Update is a snapshot at or after Position.
type WatchRequest struct {
	Position Position `json:"position"`
	// Resume also accepts a delta from Position as the first Update. That delta may
	// repeat streams that the node has, and remove streams that it does not have.
	Resume bool `json:"resume,omitempty"`
}

// Update is a snapshot of a node's table or a delta to it. A delta without
// changes is a heartbeat.
type Update struct {
	Position Position `json:"position"`
	Snapshot bool     `json:"snapshot,omitempty"`
	// Previous is the position that a delta applies to. On a mismatch the node opens a new watch.
	Previous Position `json:"previous,omitzero"`
	// Links replaces all the node's links when it is not nil.
	Links []Link `json:"links,omitzero"`
	// Revocations is set in a snapshot. Any change of it causes one.
	Revocations Revocations `json:"revocations,omitzero"`
	// Streams are added or replaced, and RemovedStreams are deleted, by number.
	Streams        []Stream `json:"streams,omitempty"`
	RemovedStreams []uint32 `json:"removed_streams,omitempty"`
}
