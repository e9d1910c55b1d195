package store

import (
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// recentStateCount covers the entries of a few seconds under load.
const recentStateCount = 256

// recentTables holds the tables of the newest states, also of those that a restart has replayed.
type recentTables struct {
	mutex sync.Mutex
	// states is a ring, in which the element before nextIndex is the newest.
	states    [recentStateCount]*state.State
	nextIndex int
}

func (r *recentTables) addState(next *state.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.states[r.nextIndex] = next.CloneTables()
	r.nextIndex = (r.nextIndex + 1) % recentStateCount
}

// FindRecentTables returns the result of CloneTables for the recent state at position, or nil.
func (s *Store) FindRecentTables(position nodeapi.Position) *state.State {
	s.recent.mutex.Lock()
	defer s.recent.mutex.Unlock()
	for _, tables := range s.recent.states {
		if tables != nil && tables.Position() == position {
			return tables
		}
	}
	return nil
}
