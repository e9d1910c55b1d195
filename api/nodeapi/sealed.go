package nodeapi

import "cmp"

// SettingsNumber is the number of the record that holds a node's Update without its
// position and streams. Every other record holds the Stream with that number.
const SettingsNumber = 0

// SealedTable is a node's table, or a delta to it, in the form that other nodes store and
// pass on. Only the owner can read the records, and only a manager can create them.
type SealedTable struct {
	Owner    string   `cbor:"1,keyasint"`
	Position Position `cbor:"2,keyasint"`
	// IsDelta means that Manifest lists only the changed records, and Removed the deleted ones.
	// A delta may repeat records that the node has, and remove records that it does not have.
	IsDelta bool `cbor:"3,keyasint,omitempty"`
	// Manifest lists every record of the owner's table, in order of number.
	Manifest []RecordVersion `cbor:"4,keyasint,omitempty"`
	Removed  []uint32        `cbor:"5,keyasint,omitempty"`
	// SealedDigest authenticates the whole manifest at Position.
	SealedDigest []byte `cbor:"6,keyasint"`
	// Records may be a subset of the manifest, because a relay's neighbour holds only the streams that they share.
	Records []Record `cbor:"7,keyasint,omitempty"`
	// Certificates are those of the managers that sealed the table, in DER. The first one sealed
	// the digest. A delta has none, because it comes from the manager of the previous digest.
	Certificates [][]byte `cbor:"8,keyasint,omitempty"`
}

// RecordVersion identifies the content of one record within a cluster epoch.
type RecordVersion struct {
	_        struct{} `cbor:",toarray"`
	Number   uint32
	Revision uint64
}

// CompareNumber orders the versions of a manifest.
func (v RecordVersion) CompareNumber(other RecordVersion) int {
	return cmp.Compare(v.Number, other.Number)
}

// Record is one sealed entry of a table.
type Record struct {
	Version RecordVersion `cbor:"1,keyasint"`
	// SealedAt is a position at which the table had this version. Zero stands for SealedTable.Position.
	SealedAt Position `cbor:"2,keyasint,omitzero"`
	// CertificateIndex selects the sealing manager in SealedTable.Certificates.
	CertificateIndex uint   `cbor:"3,keyasint,omitempty"`
	Ciphertext       []byte `cbor:"4,keyasint"`
}
