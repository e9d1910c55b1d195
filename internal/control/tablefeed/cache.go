package tablefeed

import (
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// Cache lets the feeds of a node and of its neighbours share the work of building and
// encoding its entries. The zero value is ready to use, and it is safe for concurrent use.
type Cache struct {
	// entries maps an entryKey to an *encodedEntry.
	entries sync.Map
}

type entryKey struct {
	stream *state.Stream
	owner  string
}

type encodedEntry struct {
	entry     nodeapi.Stream
	plaintext []byte
}

// Clear frees the cache's memory. Streams are immutable, so no entry is ever outdated.
func (c *Cache) Clear() { c.entries.Clear() }

// getEntry returns the entry of owner, whose table is view, for stream. c may be nil.
func (c *Cache) getEntry(view state.TableView, owner string, stream *state.Stream) (_ *encodedEntry, err error) {
	key := entryKey{stream, owner}
	if c != nil {
		if cached, found := c.entries.Load(key); found {
			return cached.(*encodedEntry), nil
		}
	}
	built := &encodedEntry{entry: view.BuildEntry(stream)}
	if built.plaintext, err = sealedtable.Encode(&built.entry); err == nil && c != nil {
		c.entries.Store(key, built)
	}
	return built, err
}
