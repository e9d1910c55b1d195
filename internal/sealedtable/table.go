package sealedtable

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Record is a sealed record and the certificate of the manager that sealed it.
type Record struct {
	nodeapi.Record
	certificate []byte
}

// Table is a sealed table in memory: the owner's whole manifest at one position, and some or
// all of its records. No method needs a key, so the owner and its neighbours use the same type.
type Table struct {
	owner        string
	position     nodeapi.Position
	sealedDigest []byte
	// certificate is that of the manager that sealed the digest.
	certificate []byte
	// manifest maps the number of each record to its revision.
	manifest map[uint32]uint64
	// records has only numbers of the manifest. After Merge, a record may be older than the manifest.
	records map[uint32]Record
}

// NewTable returns the table that snapshot describes. It does not authenticate it.
func NewTable(snapshot *nodeapi.SealedTable) (*Table, error) {
	if snapshot.IsDelta {
		return nil, fmt.Errorf("the table of %.80q is a delta, expected a snapshot", snapshot.Owner)
	}
	table := &Table{owner: snapshot.Owner, manifest: map[uint32]uint64{}, records: map[uint32]Record{}}
	if err := table.ApplyDelta(snapshot); err != nil {
		return nil, err
	}
	return table, nil
}

// ApplyDelta changes the table to the position of delta. After an error the table is unchanged.
func (t *Table) ApplyDelta(delta *nodeapi.SealedTable) error {
	certificates := t.selectCertificates(delta)
	if slices.ContainsFunc(delta.Records, func(record nodeapi.Record) bool { return record.CertificateIndex >= uint(len(certificates)) }) {
		return errors.New("a record refers to a certificate that the table lacks")
	}
	t.position, t.sealedDigest, t.certificate = delta.Position, delta.SealedDigest, certificates[0]
	for _, number := range delta.Removed {
		delete(t.manifest, number)
		delete(t.records, number)
	}
	for _, version := range delta.Manifest {
		t.manifest[version.Number] = version.Revision
		delete(t.records, version.Number)
	}
	for _, record := range delta.Records {
		record.SealedAt = cmp.Or(record.SealedAt, delta.Position)
		t.addRecord(Record{record, certificates[record.CertificateIndex]})
	}
	return nil
}

// selectCertificates returns the certificates that the records of next refer to. t may be nil.
func (t *Table) selectCertificates(next *nodeapi.SealedTable) [][]byte {
	switch {
	case len(next.Certificates) > 0:
		return next.Certificates
	case t == nil:
		return [][]byte{nil}
	}
	return [][]byte{t.certificate}
}

// addRecord ignores a record that the manifest does not list, that is newer than
// the manifest, or of which the table has a newer copy.
func (t *Table) addRecord(record Record) {
	number := record.Version.Number
	if _, isListed := t.manifest[number]; !isListed || record.SealedAt.Compare(t.position) > 0 {
		return
	}
	if existing, exists := t.records[number]; !exists || existing.SealedAt.Compare(record.SealedAt) < 0 {
		t.records[number] = record
	}
}

// Merge returns a new table with the newer of the two manifests, and the newest copy of each
// record that it lists. So a record that one table lacks is kept: only a manifest deletes. t may be nil.
func (t *Table) Merge(other *Table) *Table {
	if t == nil {
		t = other
	}
	merged := *t
	if other.position.Compare(t.position) > 0 {
		merged = *other
	}
	merged.manifest, merged.records = maps.Clone(merged.manifest), make(map[uint32]Record, len(t.records))
	for _, source := range [...]*Table{t, other} {
		for _, record := range source.records {
			merged.addRecord(record)
		}
	}
	return &merged
}

// Position returns the position of the manifest. It is zero for a nil table.
func (t *Table) Position() nodeapi.Position {
	if t == nil {
		return nodeapi.Position{}
	}
	return t.position
}

// FindRecord returns the table's copy of a record.
func (t *Table) FindRecord(number uint32) (Record, bool) {
	record, found := t.records[number]
	return record, found
}

// Numbers yields the number of each record, in no particular order.
func (t *Table) Numbers() iter.Seq[uint32] { return maps.Keys(t.records) }

// HasCurrentRecord reports whether the table has the version of a record that the manifest lists.
func (t *Table) HasCurrentRecord(number uint32) bool {
	record, found := t.records[number]
	return found && record.Version.Revision == t.manifest[number] && record.SealedAt.Epoch == t.position.Epoch
}

// IsComplete reports whether HasCurrentRecord holds for the whole manifest.
func (t *Table) IsComplete() bool {
	for number := range t.manifest {
		if !t.HasCurrentRecord(number) {
			return false
		}
	}
	return true
}

// ComputeSize returns an upper bound on the bytes that the records refer to.
func (t *Table) ComputeSize() (size int) {
	for _, record := range t.records {
		size += len(record.Ciphertext) + len(record.certificate)
	}
	return size
}

// BuildSnapshot returns the whole manifest and the records for which isIncluded is true.
func (t *Table) BuildSnapshot(isIncluded func(nodeapi.Record) bool) nodeapi.SealedTable {
	snapshot := nodeapi.SealedTable{Owner: t.owner, Position: t.position, SealedDigest: t.sealedDigest, Certificates: [][]byte{t.certificate}}
	certificateIndices := map[string]uint{string(t.certificate): 0}
	for _, number := range slices.Sorted(maps.Keys(t.manifest)) {
		snapshot.Manifest = append(snapshot.Manifest, nodeapi.RecordVersion{Number: number, Revision: t.manifest[number]})
		record, found := t.records[number]
		if !found || !isIncluded(record.Record) {
			continue
		}
		if record.CertificateIndex, found = certificateIndices[string(record.certificate)]; !found {
			record.CertificateIndex = uint(len(snapshot.Certificates))
			certificateIndices[string(record.certificate)] = record.CertificateIndex
			snapshot.Certificates = append(snapshot.Certificates, record.certificate)
		}
		snapshot.Records = append(snapshot.Records, record.Record)
	}
	return snapshot
}
