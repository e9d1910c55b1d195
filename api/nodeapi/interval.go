package nodeapi

// Mark is a lower bound on the ingest time of a message: the managers' time in Unix nanoseconds. The zero value bounds nothing.
type Mark int64

// OutputInterval is what distinguishes one output's interval from that of its stream.
type OutputInterval struct {
	// Start excludes the messages that were ingested before it.
	Start Mark `json:"start,omitempty" cbor:"1,keyasint,omitempty"`
	// TakeRank orders the streams that have the output's address at the same time. The highest one sends.
	TakeRank uint64 `json:"take_rank,omitempty" cbor:"2,keyasint,omitempty"`
	// TakenAt is when the interval got TakeRank, from ClusterVersion4. It tells a restarted gateway whether the take has cut.
	TakenAt Mark `json:"taken_at,omitempty" cbor:"3,keyasint,omitempty"`
	// Move is set from the first change of the output's key within a pair, from ClusterVersion4.
	Move OutputMove `json:"move,omitzero" cbor:"4,keyasint,omitzero"`
	// Subrank orders the intervals with one TakeRank. A gateway sets it to the number of the stream to which a Take lends the output.
	Subrank uint32 `json:"subrank,omitempty" cbor:"5,keyasint,omitempty"`
	// Loan is set by a gateway together with Subrank.
	Loan LoanPhase `json:"-" cbor:"-"`
}

// GetRank returns TakeRank in the upper half and Subrank in the lower.
func (i OutputInterval) GetRank() uint64 { return i.TakeRank<<32 | uint64(i.Subrank) }

// OutputMove is the latest change of the gateways that may send an output. Such an output has a lease of its own.
type OutputMove struct {
	// LeaseID is not zero. It stays the same at further moves, and when another URL replaces the output's.
	LeaseID uint32 `json:"lease_id" cbor:"1,keyasint"`
	// At is where a gateway starts or stops if it cannot agree on a position with its partner.
	At Mark `json:"at" cbor:"2,keyasint"`
	// FromGateway is the only gateway that could send the output before. It is empty if both could.
	FromGateway string `json:"from_gateway,omitempty" cbor:"3,keyasint,omitempty"`
	// FirstGateway is the FromGateway of the output's first move. That gateway sends without a lease until it learns of any move.
	FirstGateway string `json:"first_gateway,omitempty" cbor:"4,keyasint,omitempty"`
}
