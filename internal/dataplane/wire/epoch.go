package wire

// Epoch distinguishes the starts of a stream's source. Zero means none.
//
// With one source gateway, it is a 0 bit and 31 random bits. With two, it is a 1 bit, the
// term of their lease (15 bits) and 16 random bits, so that every node can tell which is newer.
type Epoch uint32

const (
	hasTermBit = 1 << 31
	termShift  = 16
	termMask   = 1<<15 - 1
)

// NewEpoch returns an epoch that is not zero. term is zero for a source without a lease.
func NewEpoch(term, random uint32) Epoch {
	if term == 0 {
		return Epoch(max(random&^hasTermBit, 1))
	}
	return Epoch(hasTermBit | term&termMask<<termShift | random>>termShift)
}

// GetTerm returns the low bits of the epoch's term, or zero if it has none.
func (e Epoch) GetTerm() uint32 {
	if e&hasTermBit == 0 {
		return 0
	}
	return uint32(e) >> termShift & termMask
}

// Supersedes reports whether e has a later term than other, in serial number arithmetic (RFC 1982).
func (e Epoch) Supersedes(other Epoch) bool {
	distance := (e.GetTerm() - other.GetTerm()) & termMask
	return e&hasTermBit != 0 && other != 0 && (other&hasTermBit == 0 || (distance > 0 && distance <= termMask/2))
}
