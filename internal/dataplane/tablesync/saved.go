package tablesync

import (
	"errors"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// ListTables returns what the node saves: its own table first, and then the copies of its neighbours' tables.
// It returns nil while the node has no sealed table of its own.
func (r *Replica) ListTables() []nodeapi.SealedTable {
	if r.own.getTable() == nil {
		return nil
	}
	copies := []tableCopy{r.own}
	for _, owner := range slices.Sorted(maps.Keys(r.held)) {
		copies = append(copies, r.held[owner])
	}
	var tables []nodeapi.SealedTable
	for _, stored := range copies {
		if table := stored.getTable(); table != nil {
			tables = append(tables, table.BuildSnapshot(func(nodeapi.Record) bool { return true }))
		}
	}
	return tables
}

// RestoreTables takes an earlier result of ListTables. It may be called at any time, and never moves a table back.
func (r *Replica) RestoreTables(tables []nodeapi.SealedTable) (err error) {
	for index := range tables {
		err = errors.Join(err, r.mergeSnapshot(&tables[index]))
	}
	return err
}

// RestoreUnsealedTable takes a snapshot that was saved before tables were sealed. The node
// uses it until it has a sealed table, and cannot give it to its neighbours.
func (r *Replica) RestoreUnsealedTable(snapshot *nodeapi.Update) {
	if r.own.getTable() == nil {
		r.position, r.output.Update = snapshot.Position, snapshot
		r.installed = installedTable{position: snapshot.Position, settings: nodeapi.Update{Links: snapshot.Links}}
	}
}
