package tablesync

import (
	"cmp"
	"fmt"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// tableCopy is what a node has of one table. The watch's version is kept apart, because
// its deltas apply only to what it has sent, also while a neighbour is ahead of it.
type tableCopy struct {
	watched *sealedtable.Table
	// merged combines watched with newer data from a neighbour or the disk. It is nil if there is none.
	merged *sealedtable.Table
}

// getTable returns the newest version, or nil.
func (c tableCopy) getTable() *sealedtable.Table { return cmp.Or(c.merged, c.watched) }

func (c tableCopy) getPosition() nodeapi.Position { return c.getTable().Position() }

// applyWatched applies one table of an update whose deltas start at previous.
func (c *tableCopy) applyWatched(previous nodeapi.Position, sealed *nodeapi.SealedTable) error {
	switch {
	case !sealed.IsDelta:
		table, err := sealedtable.NewTable(sealed)
		if err != nil {
			return err
		}
		c.watched = table
		return nil
	case c.watched == nil || c.watched.Position() != previous:
		return fmt.Errorf("delta applies to %+v, but the table is at %+v", previous, c.watched.Position())
	}
	return c.watched.ApplyDelta(sealed)
}

// setMerged keeps table, which may be nil, for as long as it is ahead of the watch.
func (c *tableCopy) setMerged(table *sealedtable.Table) {
	switch {
	case c.watched == nil:
		c.merged = table
	case table.Position().Compare(c.watched.Position()) > 0:
		c.merged = table.Merge(c.watched)
	default:
		c.merged = nil
	}
}

func selectLater(a, b nodeapi.Position) nodeapi.Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}
