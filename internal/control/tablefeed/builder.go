package tablefeed

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// cursor is what a feed remembers of one table that it has sent.
type cursor struct {
	owner string
	// key is nil until the feed has sent the table.
	key    *sealedtable.Key
	digest sealedtable.Digest
}

// tableBuilder builds one table of one update.
type tableBuilder struct {
	feed       *Feed
	cursor     *cursor
	privateKey []byte
	current    *state.State
	// ownerView is the table to build, and holderView is that of the watching node.
	ownerView, holderView state.TableView
	table                 nodeapi.SealedTable
}

// start adds a snapshot, or the first delta of a resumed watch. For any other
// delta it returns needsChanges, and the caller passes each of diffs to addChange.
func (b *tableBuilder) start(publicKey []byte, isDelta bool, diffs []state.StreamDiff) (needsChanges bool, err error) {
	b.ownerView, b.holderView = b.current.ViewTable(b.cursor.owner), b.current.ViewTable(b.feed.nodeID)
	b.table = nodeapi.SealedTable{Owner: b.cursor.owner, Position: b.current.Position(), IsDelta: isDelta}
	switch {
	case !isDelta:
		return false, b.addWholeTable(publicKey)
	case b.cursor.key == nil:
		return false, b.addChangesSinceCheckpoint(publicKey, diffs)
	}
	return true, nil
}

// finish sorts and seals the manifest.
func (b *tableBuilder) finish() (err error) {
	slices.SortFunc(b.table.Manifest, nodeapi.RecordVersion.CompareNumber)
	b.table.SealedDigest, err = b.cursor.key.SealDigest(b.feed.random, b.table.Position, b.cursor.digest)
	return err
}

func (b *tableBuilder) addWholeTable(publicKey []byte) error {
	streams, err := b.resetCursor(publicKey)
	if err != nil {
		return err
	}
	for _, stream := range streams {
		if err := b.addStream(stream); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBuilder) addChange(diff state.StreamDiff) error {
	hadEntry := b.ownerView.HasEntry(diff.Before)
	if hadEntry {
		b.cursor.key.ToggleVersion(&b.cursor.digest, getVersion(diff.Before))
	}
	if b.ownerView.HasEntry(diff.After) {
		b.cursor.key.ToggleVersion(&b.cursor.digest, getVersion(diff.After))
		return b.addStream(diff.After)
	}
	if hadEntry {
		b.table.Removed = append(b.table.Removed, diff.Before.Number)
	}
	return nil
}

// addChangesSinceCheckpoint builds the first delta of a resumed watch. The node's tables are
// newer than the checkpoint, so they may have any stream that has changed or was created since.
func (b *tableBuilder) addChangesSinceCheckpoint(publicKey []byte, diffs []state.StreamDiff) error {
	if _, err := b.resetCursor(publicKey); err != nil {
		return err
	}
	// A delta removes before it adds, so Removed may include the streams that follow.
	b.table.Removed = b.current.ListNewStreamNumbers(b.feed.sent)
	for _, diff := range diffs {
		if b.ownerView.HasEntry(diff.After) {
			if err := b.addStream(diff.After); err != nil {
				return err
			}
		} else if diff.Before != nil {
			b.table.Removed = append(b.table.Removed, diff.Before.Number)
		}
	}
	return nil
}

// resetCursor derives the key and the digest of the current table, and adds the manager's
// certificate and the settings. It returns the streams for which the owner has an entry.
func (b *tableBuilder) resetCursor(publicKey []byte) (streams []*state.Stream, err error) {
	key, err := sealedtable.DeriveKey(b.privateKey, publicKey, b.cursor.owner)
	if err != nil {
		return nil, err
	}
	settings, err := sealedtable.Encode(b.ownerView.BuildSettings())
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(settings)
	version := nodeapi.RecordVersion{Number: nodeapi.SettingsNumber, Revision: binary.BigEndian.Uint64(hash[:])}
	b.cursor.key, b.cursor.digest, b.table.Certificates = key, sealedtable.Digest{}, [][]byte{b.feed.certificate}
	key.ToggleVersion(&b.cursor.digest, version)
	for _, stream := range b.current.ListTableStreams() {
		if b.ownerView.HasEntry(stream) {
			streams = append(streams, stream)
			key.ToggleVersion(&b.cursor.digest, getVersion(stream))
		}
	}
	b.table.Manifest = append(b.table.Manifest, version)
	return streams, b.addRecord(version, settings)
}

// addStream lists stream in the manifest, and adds its record if the watching node holds it.
// A node holds all of its own table and of a gateway's, and of a relay's the streams on their link.
func (b *tableBuilder) addStream(stream *state.Stream) error {
	b.table.Manifest = append(b.table.Manifest, getVersion(stream))
	holdsAll := b.cursor.owner == b.feed.nodeID || !b.ownerView.IsRelay()
	if !holdsAll && !b.holderView.HasEntry(stream) {
		return nil
	}
	entry := &b.feed.entry
	*entry = b.ownerView.BuildEntry(stream)
	if !holdsAll && !entry.HasNeighbor(b.feed.nodeID) {
		return nil
	}
	plaintext, err := sealedtable.EncodeInBuffer(&b.feed.plaintext, entry)
	if err != nil {
		return err
	}
	return b.addRecord(getVersion(stream), plaintext)
}

func (b *tableBuilder) addRecord(version nodeapi.RecordVersion, plaintext []byte) error {
	record, err := b.cursor.key.SealRecord(b.feed.random, b.table.Position, version, plaintext)
	b.table.Records = append(b.table.Records, record)
	return err
}

func getVersion(stream *state.Stream) nodeapi.RecordVersion {
	return nodeapi.RecordVersion{Number: stream.Number, Revision: stream.TableRevision}
}
