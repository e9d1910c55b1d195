package tablesync

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// message is the body of one Table frame, in CBOR. It has one field. A node ignores
// the fields that it does not know, here and in the parts.
type message struct {
	Status  *status  `cbor:"1,keyasint,omitempty"`
	Request *request `cbor:"2,keyasint,omitempty"`
	Chunk   *chunk   `cbor:"3,keyasint,omitempty"`
}

// status tells a neighbour what the sender can give it.
type status struct {
	// SenderTable and ReceiverTable are the positions at which the sender has the tables of the two ends.
	SenderTable   nodeapi.Position `cbor:"1,keyasint"`
	ReceiverTable nodeapi.Position `cbor:"2,keyasint"`
	// Query, unless zero, asks for an immediate status that has this value as its Echo.
	// That proves that the status has not waited in a buffer while the node was paused.
	Query uint64 `cbor:"3,keyasint,omitempty"`
	Echo  uint64 `cbor:"4,keyasint,omitempty"`
	// UnixNano, unless zero, is the sender's copy of the managers' time. TimeAge is how long ago a manager gave it.
	UnixNano int64         `cbor:"5,keyasint,omitempty"`
	TimeAge  time.Duration `cbor:"6,keyasint,omitempty"`
	// Only a gateway sets the remaining fields, for its partner. IsLeaf tells that it has no channel but this one.
	IsLeaf bool `cbor:"7,keyasint,omitempty"`
	// IsHeld tells that it is not current itself.
	IsHeld bool `cbor:"8,keyasint,omitempty"`
	// CatchUpPosition is Replica.catchUpPosition.
	CatchUpPosition nodeapi.Position `cbor:"9,keyasint,omitzero"`
	// HasSwitched tells that a take has just started or ended. One gateway may feed the other, so neither can wait for its watch.
	HasSwitched bool `cbor:"10,keyasint,omitempty"`
}

// request asks for chunks of an encoded nodeapi.SealedTable. All requests of one transfer refer to the same encoding.
type request struct {
	TransferID uint64 `cbor:"1,keyasint"`
	// IsForSenderTable selects the table of the node that sends the request, and not that of its receiver.
	IsForSenderTable bool `cbor:"2,keyasint,omitempty"`
	// Since excludes the records that were sealed at or before this position.
	Since        nodeapi.Position `cbor:"3,keyasint"`
	ChunkIndices []uint32         `cbor:"4,keyasint"`
}

// chunk is one part of a transfer. A Count of zero means that the sender has no table to give.
type chunk struct {
	TransferID uint64 `cbor:"1,keyasint"`
	Index      uint32 `cbor:"2,keyasint"`
	Count      uint32 `cbor:"3,keyasint"`
	Data       []byte `cbor:"4,keyasint"`
}
