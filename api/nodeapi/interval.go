package nodeapi

// Mark is a lower bound on the ingest time of a message: the managers' time in Unix nanoseconds. The zero value bounds nothing.
type Mark int64

// OutputInterval is what distinguishes one output's interval from that of its stream.
type OutputInterval struct {
	// Start excludes the messages that were ingested before it.
	Start Mark `json:"start,omitempty" cbor:"1,keyasint,omitempty"`
	// TakeRank orders the streams that have the output's address at the same time. The highest one sends.
	TakeRank uint64 `json:"take_rank,omitempty" cbor:"2,keyasint,omitempty"`
}
