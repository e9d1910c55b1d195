package tablediff

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// OutputChange is an output that gets another stream, or another input of the same stream.
type OutputChange struct {
	Gateway string `json:"gateway"`
	// URL holds no secret.
	URL string `json:"url"`
	// Before and After are stream ids, or empty for an output that gets nothing.
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

// content identifies what an output gets.
type content struct {
	streamID     string
	streamNumber uint32
	// input holds the id of a gateway and a URL.
	input [2]string
}

// listOutputChanges takes the arguments of ListChanges. The result is in order of gateway and URL.
func listOutputChanges(now time.Time, before, after map[string][]nodeapi.Stream) (changes []OutputChange) {
	previous, next := collectContents(now, before), collectContents(now, after)
	for _, gateway := range slices.Sorted(maps.Keys(before)) {
		for _, url := range listChangedKeys(previous[gateway], next[gateway]) {
			changes = append(changes, OutputChange{gateway, endpoint.Redact(url), previous[gateway][url].streamID, next[gateway][url].streamID})
		}
	}
	return changes
}

// collectContents returns the content of each output that gets one at now, by gateway and URL.
func collectContents(now time.Time, entries map[string][]nodeapi.Stream) map[string]map[string]content {
	tables, inputs := map[string]table{}, map[string][2]string{}
	for gateway := range entries {
		t := newTable(now, entries[gateway])
		maps.DeleteFunc(t.entries, func(id string, _ *nodeapi.Stream) bool { return !t.isOnAir(id) })
		for id, entry := range t.entries {
			if input := getSelectedInput(entry); input != nil {
				inputs[id] = [2]string{gateway, input.URL}
			}
		}
		tables[gateway] = t
	}
	contents := map[string]map[string]content{}
	for gateway, t := range tables {
		contents[gateway] = map[string]content{}
		for id, entry := range t.entries {
			for _, url := range listOutputURLs(entry) {
				if !isSuspended(entry) && !t.isTaken(entry, url) {
					contents[gateway][url] = content{id, entry.Number, inputs[id]}
				}
			}
		}
	}
	return contents
}

// getSelectedInput returns the input that an operator has last selected, or nil if that is at another gateway.
func getSelectedInput(entry *nodeapi.Stream) *nodeapi.Input {
	if getSelectedRole(entry.Selection) == api.InputBackup && entry.Selection.Mode != api.SourceModeMerge {
		return entry.BackupInput
	}
	return entry.Input
}
