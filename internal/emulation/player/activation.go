package player

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

const activationPollInterval = 100 * time.Millisecond

// activationWatcher waits for any number of streams to become active, with one request in each interval.
type activationWatcher struct {
	mutex   sync.Mutex
	pending map[string]chan struct{}
}

// watchStream returns a channel that is closed when a listing that starts after
// the call no longer shows the stream as installing. It replaces any earlier channel for id.
func (w *activationWatcher) watchStream(id string) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending == nil {
		w.pending = map[string]chan struct{}{}
	}
	w.pending[id] = make(chan struct{})
	return w.pending[id]
}

func (w *activationWatcher) pollStreams(ctx context.Context, source *client.Client) {
	repeatTask(ctx, activationPollInterval, func() {
		w.mutex.Lock()
		activated := maps.Clone(w.pending)
		w.mutex.Unlock()
		if len(activated) == 0 {
			return
		}
		installing, err := source.ListStreams(ctx, client.StreamFilter{State: string(api.StreamInstalling), Summary: true})
		if err != nil {
			return
		}
		for _, stream := range installing {
			delete(activated, stream.ID)
		}
		w.notifyWatchers(activated)
	})
}

func (w *activationWatcher) notifyWatchers(activated map[string]chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, channel := range activated {
		if w.pending[id] == channel {
			close(channel)
			delete(w.pending, id)
		}
	}
}
