package sealedtable

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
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
	// manifest is in order of number. A new stream has the highest number, so most changes append.
	manifest []manifestEntry
}

type manifestEntry struct {
	version nodeapi.RecordVersion
	// record is nil if the table lacks it. After Merge, it may be older than version.
	record *storedRecord
}

// storedRecord is an immutable Record in compact form, because a relay holds tens of thousands.
type storedRecord struct {
	revision   uint64
	ciphertext []byte
	origin     *recordOrigin
}

// recordOrigin is shared by the records that one manager sealed at one position.
type recordOrigin struct {
	sealedAt    nodeapi.Position
	certificate []byte
}

// getRecord requires that e.record is not nil.
func (e manifestEntry) getRecord() Record {
	version := nodeapi.RecordVersion{Number: e.version.Number, Revision: e.record.revision}
	return Record{nodeapi.Record{Version: version, SealedAt: e.record.origin.sealedAt, Ciphertext: e.record.ciphertext}, e.record.origin.certificate}
}

func (e manifestEntry) isCurrent(epoch uint64) bool {
	return e.record != nil && e.record.revision == e.version.Revision && e.record.origin.sealedAt.Epoch == epoch
}

// NewTable returns the table that snapshot describes. It does not authenticate it.
func NewTable(snapshot *nodeapi.SealedTable) (*Table, error) {
	if snapshot.IsDelta {
		return nil, fmt.Errorf("the table of %.80q is a delta, expected a snapshot", snapshot.Owner)
	}
	table := &Table{owner: snapshot.Owner, manifest: make([]manifestEntry, 0, len(snapshot.Manifest))}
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
	// In any other order, a neighbour's snapshot could take quadratic time.
	if !slices.IsSortedFunc(delta.Manifest, nodeapi.RecordVersion.CompareNumber) {
		return errors.New("the manifest is not in order of number")
	}
	t.position, t.sealedDigest, t.certificate = delta.Position, delta.SealedDigest, certificates[0]
	for _, number := range delta.Removed {
		if index, found := t.findIndex(number); found {
			t.manifest = slices.Delete(t.manifest, index, index+1)
		}
	}
	for _, version := range delta.Manifest {
		if index, found := t.findIndex(version.Number); found {
			t.manifest[index] = manifestEntry{version: version}
		} else {
			t.manifest = slices.Insert(t.manifest, index, manifestEntry{version: version})
		}
	}
	origins := make([]*recordOrigin, len(certificates))
	for _, record := range delta.Records {
		sealedAt, origin := cmp.Or(record.SealedAt, delta.Position), origins[record.CertificateIndex]
		if origin == nil || origin.sealedAt != sealedAt {
			origin = &recordOrigin{sealedAt, certificates[record.CertificateIndex]}
			origins[record.CertificateIndex] = origin
		}
		t.addRecord(record.Version.Number, &storedRecord{record.Version.Revision, record.Ciphertext, origin})
	}
	return nil
}

// findIndex returns the index that number has or would have in the manifest.
func (t *Table) findIndex(number uint32) (index int, found bool) {
	if count := len(t.manifest); count == 0 || t.manifest[count-1].version.Number < number {
		return count, false
	}
	return slices.BinarySearchFunc(t.manifest, number, func(entry manifestEntry, number uint32) int {
		return cmp.Compare(entry.version.Number, number)
	})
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
// the manifest, or of which the table has a better copy. The listed revision precedes a newer one, because a record can change back.
func (t *Table) addRecord(number uint32, record *storedRecord) {
	index, isListed := t.findIndex(number)
	if !isListed || record.origin.sealedAt.Compare(t.position) > 0 {
		return
	}
	entry := &t.manifest[index]
	isBetter := entry.record == nil || entry.record.origin.sealedAt.Compare(record.origin.sealedAt) < 0
	isCurrent := manifestEntry{version: entry.version, record: record}.isCurrent(t.position.Epoch)
	if isCurrent != entry.isCurrent(t.position.Epoch) {
		isBetter = isCurrent
	}
	if isBetter {
		entry.record = record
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
	merged.manifest = slices.Clone(merged.manifest)
	for index := range merged.manifest {
		merged.manifest[index].record = nil
	}
	for _, source := range [...]*Table{t, other} {
		for _, entry := range source.manifest {
			if entry.record != nil {
				merged.addRecord(entry.version.Number, entry.record)
			}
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
	if index, found := t.findIndex(number); found && t.manifest[index].record != nil {
		return t.manifest[index].getRecord(), true
	}
	return Record{}, false
}

func (t *Table) iterateRecords() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, entry := range t.manifest {
			if entry.record != nil && !yield(entry.getRecord()) {
				return
			}
		}
	}
}

// ListNumbers returns the number of each record that the table has, in order.
func (t *Table) ListNumbers() (numbers []uint32) {
	for record := range t.iterateRecords() {
		numbers = append(numbers, record.Version.Number)
	}
	return numbers
}

// HasCurrentRecord reports whether the table has the version of a record that the manifest lists.
func (t *Table) HasCurrentRecord(number uint32) bool {
	index, found := t.findIndex(number)
	return found && t.manifest[index].isCurrent(t.position.Epoch)
}

// IsComplete reports whether HasCurrentRecord holds for the whole manifest.
func (t *Table) IsComplete() bool {
	return !slices.ContainsFunc(t.manifest, func(entry manifestEntry) bool { return !entry.isCurrent(t.position.Epoch) })
}

// ComputeSize returns an upper bound on the bytes that the records refer to.
func (t *Table) ComputeSize() (size int) {
	for record := range t.iterateRecords() {
		size += len(record.Ciphertext) + len(record.certificate)
	}
	return size
}

// BuildSnapshot returns the whole manifest and the records for which isIncluded is true.
func (t *Table) BuildSnapshot(isIncluded func(nodeapi.Record) bool) nodeapi.SealedTable {
	snapshot := nodeapi.SealedTable{Owner: t.owner, Position: t.position, SealedDigest: t.sealedDigest, Certificates: [][]byte{t.certificate}}
	certificateIndices := map[string]uint{string(t.certificate): 0}
	for _, entry := range t.manifest {
		snapshot.Manifest = append(snapshot.Manifest, entry.version)
		if entry.record == nil {
			continue
		}
		record := entry.getRecord()
		if !isIncluded(record.Record) {
			continue
		}
		var found bool
		if record.CertificateIndex, found = certificateIndices[string(record.certificate)]; !found {
			record.CertificateIndex = uint(len(snapshot.Certificates))
			certificateIndices[string(record.certificate)] = record.CertificateIndex
			snapshot.Certificates = append(snapshot.Certificates, record.certificate)
		}
		snapshot.Records = append(snapshot.Records, record.Record)
	}
	return snapshot
}
