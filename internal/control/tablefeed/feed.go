// Package tablefeed turns a sequence of states into the updates of one node's watch.
// Each update carries the node's own table and a copy of each neighbour's, sealed
// for their owners (I11). The package does no I/O and reads no clock.
package tablefeed

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// Feed is the manager's end of one watch. It is not safe for concurrent use.
type Feed struct {
	identity  sealedtable.Identity
	random    io.Reader
	nodeID    string
	publicKey []byte

	// The node has the tables at position. sent is the state at that position, or an
	// earlier one after Resume. It is nil while the node has no tables.
	position nodeapi.Position
	sent     *state.State
	// certificate sealed the previous update.
	certificate []byte
	// cursors has the node's own table first, and then one for each neighbour.
	cursors []*cursor
}

// New returns the feed of the node nodeID, whose own table is sealed for publicKey. random supplies the nonces.
func New(manager sealedtable.Identity, random io.Reader, nodeID string, publicKey []byte) *Feed {
	_, certificate := manager.GetLinkIdentity()
	return &Feed{identity: manager, random: random, nodeID: nodeID, publicKey: publicKey, certificate: certificate}
}

// Resume lets the first update be a delta from position. checkpoint is any state of the same
// log at or before position, or nil if the caller has none.
func (f *Feed) Resume(position nodeapi.Position, checkpoint *state.State) {
	f.position, f.sent = position, checkpoint
}

// IsUpToDate reports whether the update to current would be a heartbeat.
func (f *Feed) IsUpToDate(current *state.State) bool {
	_, certificate := f.identity.GetLinkIdentity()
	return f.sent != nil && current.Position() == f.position && bytes.Equal(certificate, f.certificate)
}

// BuildUpdate returns the update that brings the node to current. After an error the feed is unusable.
func (f *Feed) BuildUpdate(current *state.State) (*nodeapi.WatchUpdate, error) {
	return f.BuildBatchUpdate(&Batch{State: current})
}

// BuildBatchUpdate is BuildUpdate for batch.State, with the entries that batch has already encoded.
func (f *Feed) BuildBatchUpdate(batch *Batch) (*nodeapi.WatchUpdate, error) {
	current := batch.State
	update := &nodeapi.WatchUpdate{Position: current.Position(), Previous: f.position}
	privateKey, certificate := f.identity.GetLinkIdentity()
	if !bytes.Equal(certificate, f.certificate) {
		f.certificate, f.sent = certificate, nil // The authority of the old certificate may be retired next.
	}
	isDelta := f.sent != nil && current.CanDiffTables(f.sent)
	if isDelta && update.Position == update.Previous {
		return update, nil
	}
	if !isDelta || f.cursors == nil {
		f.resetCursors(current)
	}
	var changes *changeSet
	if isDelta {
		changes = batch.getChanges(f.nodeID, f.sent)
	}
	for _, cursor := range f.cursors {
		publicKey := f.getPublicKey(current, cursor.owner)
		if publicKey == nil {
			continue
		}
		builder := tableBuilder{feed: f, cursor: cursor, privateKey: privateKey, batch: batch}
		table, err := builder.build(publicKey, isDelta && bytes.Equal(publicKey, f.getPublicKey(f.sent, cursor.owner)), changes)
		if err != nil {
			return nil, fmt.Errorf("table of %s: %w", cursor.owner, err)
		}
		update.Tables = append(update.Tables, table)
	}
	f.position, f.sent = current.Position(), current.CloneTables()
	return update, nil
}

func (f *Feed) resetCursors(current *state.State) {
	holder := current.ViewTable(f.nodeID).GetNode()
	f.cursors = []*cursor{{owner: f.nodeID, node: holder}}
	for _, link := range current.ViewTable(f.nodeID).BuildSettings().Links {
		// Parallel links share one copy.
		if !slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.owner == link.Peer }) {
			owner := current.ViewTable(link.Peer).GetNode()
			arc, _ := current.Graph().FindArc(owner, holder)
			f.cursors = append(f.cursors, &cursor{owner: link.Peer, node: owner, holderArc: arc})
		}
	}
}

func (f *Feed) getPublicKey(registry *state.State, owner string) []byte {
	if owner == f.nodeID {
		return f.publicKey
	}
	return registry.GetNodeKey(owner)
}
