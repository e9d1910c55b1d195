package tablesync

import (
	"errors"
	"fmt"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

var errIncompleteTable = errors.New("the table lacks records that its manifest lists")

// mergeSnapshot adds a table that came from a neighbour or the disk. An older one changes nothing.
func (r *Replica) mergeSnapshot(snapshot *nodeapi.SealedTable) error {
	table, err := sealedtable.NewTable(snapshot)
	if err != nil {
		return err
	}
	if snapshot.Owner == r.config.NodeID {
		return r.mergeOwnTable(table)
	}
	// Only its owner can verify this table, and only its owner is harmed if it is wrong.
	held := r.held[snapshot.Owner]
	merged := held.getTable().Merge(table)
	if size := merged.ComputeSize(); size > maxTableSize {
		return fmt.Errorf("the table has %d bytes, must have at most %d", size, maxTableSize)
	}
	held.setMerged(merged)
	r.held[snapshot.Owner] = held
	return nil
}

// mergeOwnTable accepts a part of a relay's table, because each neighbour holds only a part. It
// accepts a gateway's table only as a whole: old and new entries together could send one
// stream's content to the receivers of another.
func (r *Replica) mergeOwnTable(table *sealedtable.Table) error {
	if table.Position().Compare(r.position) <= 0 {
		return nil
	}
	if err := r.opener.VerifyTable(table); err != nil {
		return err
	}
	merged := r.own.getTable().Merge(table)
	isComplete := merged.IsComplete()
	if !merged.HasCurrentRecord(nodeapi.SettingsNumber) || (r.config.IsGateway && !isComplete) {
		return errIncompleteTable
	}
	if isComplete {
		r.position = merged.Position()
	}
	r.own.setMerged(merged)
	r.installed.markTable(merged)
	return nil
}
