package daemon

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
)

// installedStreams is an agent.Node that remembers the entries that it has installed. A restore
// compares them with its backup, because the managers may have lost every later state.
type installedStreams struct {
	agent.Node
	mutex   sync.Mutex
	entries map[uint32]nodeapi.Stream
}

func newInstalledStreams(node agent.Node) *installedStreams {
	return &installedStreams{Node: node, entries: map[uint32]nodeapi.Stream{}}
}

// Apply implements agent.Node.
func (s *installedStreams) Apply(ctx context.Context, update *nodeapi.Update) error {
	s.mutex.Lock()
	if update.Snapshot {
		clear(s.entries)
	}
	for _, entry := range update.Streams {
		entry.Routes, entry.ContributionRoutes = nil, nil
		s.entries[entry.Number] = entry
	}
	for _, number := range update.RemovedStreams {
		delete(s.entries, number)
	}
	s.mutex.Unlock()
	return s.Node.Apply(ctx, update)
}

// ServeHTTP serves nodeapi.InstalledStreamsPath.
func (s *installedStreams) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	s.mutex.Lock()
	entries := slices.Collect(maps.Values(s.entries))
	s.mutex.Unlock()
	_ = json.NewEncoder(response).Encode(entries) // A write fails only if the client has gone.
}
