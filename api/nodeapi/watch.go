package nodeapi

import (
	"cmp"
	"time"
)

// WatchPath is the manager endpoint that takes a POSTed WatchRequest and answers
// with an endless sequence of CBOR byte strings (RFC 8742), each an encoded WatchUpdate.
// The client certificate names the node.
const WatchPath = "/node/v2/watch"

// HeartbeatInterval is the longest time between two WatchUpdates from a replica that
// is in contact with a leader.
const HeartbeatInterval = 250 * time.Millisecond

// Position identifies a committed log entry.
type Position struct {
	// Epoch is the cluster epoch. Only an operator's explicit command raises it.
	Epoch uint64 `json:"epoch" cbor:"1,keyasint,omitempty"`
	Term  uint64 `json:"term" cbor:"2,keyasint,omitempty"`
	Index uint64 `json:"index" cbor:"3,keyasint,omitempty"`
}

// Compare orders positions by epoch, then term, then index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// WatchRequest opens a watch. The first WatchUpdate is at or after Position.
type WatchRequest struct {
	Position Position `json:"position"`
	// Resume means that the node has the tables of an earlier watch at Position, and accepts deltas to them.
	Resume bool `json:"resume,omitempty"`
	// PublicKey is the X25519 key for which the manager seals the node's own table.
	PublicKey []byte `json:"public_key"`
	// AcceptsPending allows updates with IsPending.
	AcceptsPending bool `json:"accepts_pending,omitempty"`
}

// WatchUpdate brings a node to Position.
type WatchUpdate struct {
	Position Position `cbor:"1,keyasint"`
	// Previous is the position that the deltas apply to. On a mismatch the node opens a new watch.
	Previous Position `cbor:"2,keyasint"`
	// Tables has the node's own table, followed by that of each neighbour with a registered
	// key. It is empty in a heartbeat, whose Position equals Previous.
	Tables []SealedTable `cbor:"3,keyasint,omitempty"`
	// UnixNano is the managers' time when the update was sent. IsTimeAgreed is true if a majority of their clocks supports it.
	UnixNano     int64 `cbor:"4,keyasint,omitempty"`
	IsTimeAgreed bool  `cbor:"5,keyasint,omitempty"`
	// IsPending marks a heartbeat that precedes the first tables of a watch. It has no position.
	IsPending bool `cbor:"6,keyasint,omitempty"`
}

// Update is a snapshot of a node's table or a delta to it, as the node installs it.
type Update struct {
	Position Position `json:"position"`
	Snapshot bool     `json:"snapshot,omitempty"`
	// Links replaces all the node's links when it is not nil.
	Links []Link `json:"links,omitzero"`
	// Revocations is set in a snapshot. Any change of it causes one.
	Revocations Revocations `json:"revocations,omitzero"`
	// IsDrained, in a snapshot, tells a gateway to hand its leases over to its partners.
	IsDrained bool `json:"drained,omitempty"`
	// HeartbeatBypasses, in a snapshot, adds paths to the other gateway of a pair, while one in the entries of the streams is out of service.
	HeartbeatBypasses Partner `json:"heartbeat_bypasses,omitzero"`
	// ClusterVersion, in a snapshot, is the cluster version, or zero if that is below ClusterVersion2.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// GrantKey, in a snapshot, is the Ed25519 public key that verifies a Grant. It is empty below cluster version 4.
	GrantKey []byte `json:"grant_key,omitempty"`
	// Streams are added or replaced, and RemovedStreams are deleted, by number.
	Streams        []Stream `json:"streams,omitempty"`
	RemovedStreams []uint32 `json:"removed_streams,omitempty"`
	// ManagerClockOrigin is set by the node. It is the managers' time at the origin of its monotonic clock, or zero while that is unknown.
	ManagerClockOrigin time.Time `json:"-"`
}
