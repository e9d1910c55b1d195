package tablesync

import (
	"bytes"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// installedTable is the decrypted table that the replica has given to the node.
type installedTable struct {
	// isOutdated is true if the sealed table has changed since. marked has the numbers of the entries that may differ.
	isOutdated bool
	marked     []uint32

	position           nodeapi.Position
	settings           nodeapi.Update
	settingsCiphertext []byte
	entries            map[uint32]*installedEntry
}

type installedEntry struct {
	stream     nodeapi.Stream
	ciphertext []byte
}

// findLink returns a link to peer. Without one, peer is not a neighbour in the node's table.
func (t *installedTable) findLink(peer string) (nodeapi.Link, bool) {
	if index := slices.IndexFunc(t.settings.Links, func(link nodeapi.Link) bool { return link.Peer == peer }); index >= 0 {
		return t.settings.Links[index], true
	}
	return nodeapi.Link{}, false
}

func (t *installedTable) hasLink(peer string) bool {
	_, found := t.findLink(peer)
	return found
}

// markDelta keeps the cost of installing a delta independent of the size of the table.
func (t *installedTable) markDelta(delta *nodeapi.SealedTable) {
	t.isOutdated, t.marked = true, append(t.marked, delta.Removed...)
	for _, version := range delta.Manifest {
		t.marked = append(t.marked, version.Number)
	}
}

func (t *installedTable) markTable(table *sealedtable.Table) {
	t.isOutdated, t.marked = true, append(slices.AppendSeq(t.marked, maps.Keys(t.entries)), table.ListNumbers()...)
}

// CountStreams returns the number of streams in the node's sealed table.
func (r *Replica) CountStreams() int { return len(r.installed.entries) }

// BuildTable returns a snapshot of the node's table, with the bookings that have not started.
func (r *Replica) BuildTable() *nodeapi.Update { return r.installed.buildSnapshot() }

// installTable outputs the difference between the sealed table and the installed one: a
// snapshot if the settings have changed, and otherwise a delta.
func (r *Replica) installTable() {
	installed, table := &r.installed, r.own.getTable()
	if !installed.isOutdated {
		return
	}
	installed.isOutdated = false
	hasNewSettings, err := installed.updateSettings(r.opener, table)
	if err != nil {
		r.reportError(err)
		return
	}
	update, err := installed.updateEntries(r.opener, table)
	if err != nil {
		r.reportError(err)
	} else {
		installed.position = r.position
	}
	if hasNewSettings {
		update = installed.buildSnapshot()
		maps.DeleteFunc(r.held, func(owner string, _ tableCopy) bool { return !installed.hasLink(owner) })
		r.resetOpener() // The settings say which managers the node trusts.
	}
	update.Position = installed.position
	r.output.Update = update
}

func (t *installedTable) updateSettings(opener *sealedtable.Opener, table *sealedtable.Table) (hasChanged bool, err error) {
	record, found := table.FindRecord(nodeapi.SettingsNumber)
	if found && bytes.Equal(record.Ciphertext, t.settingsCiphertext) {
		return false, nil
	}
	var settings nodeapi.Update
	if err := opener.OpenRecord(record, &settings); err != nil {
		return false, err
	}
	t.settings, t.settingsCiphertext = settings, record.Ciphertext
	return true, nil
}

// updateEntries returns the delta also with an error. A record that cannot be opened leaves its entry as it was.
func (t *installedTable) updateEntries(opener *sealedtable.Opener, table *sealedtable.Table) (delta *nodeapi.Update, err error) {
	if delta = new(nodeapi.Update); t.entries == nil {
		t.entries = map[uint32]*installedEntry{}
	}
	marked := t.marked
	slices.Sort(marked)
	t.marked = nil
	var opened []*installedEntry
	for _, number := range slices.Compact(marked) {
		record, found := table.FindRecord(number)
		previous := t.entries[number]
		if !found && previous != nil {
			delete(t.entries, number)
			delta.RemovedStreams = append(delta.RemovedStreams, number)
		}
		if !found || number == nodeapi.SettingsNumber || (previous != nil && bytes.Equal(previous.ciphertext, record.Ciphertext)) {
			continue
		}
		entry := &installedEntry{ciphertext: record.Ciphertext}
		if openErr := opener.OpenRecord(record, &entry.stream); openErr != nil {
			t.marked, err = append(t.marked, number), openErr
			continue
		}
		t.entries[number], opened = entry, append(opened, entry)
	}
	delta.Streams = slices.Grow(delta.Streams, len(opened))
	for _, entry := range opened {
		delta.Streams = append(delta.Streams, entry.stream)
	}
	return delta, err
}

func (t *installedTable) buildSnapshot() *nodeapi.Update {
	snapshot := t.settings
	snapshot.Snapshot, snapshot.Streams = true, slices.Grow(snapshot.Streams, len(t.entries))
	for _, number := range slices.Sorted(maps.Keys(t.entries)) {
		snapshot.Streams = append(snapshot.Streams, t.entries[number].stream)
	}
	return &snapshot
}
