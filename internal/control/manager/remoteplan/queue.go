package remoteplan

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
)

var errNoFollower = errors.New("no follower is up")

// callQueue gives each call the follower with the fewest calls in progress, in order of arrival.
// Calls wait here and not at a follower, so none is tied to a follower that then turns out to be slow.
type callQueue struct {
	// listFollowers returns the other members that are up.
	listFollowers func() []api.TopologyManager
	// maxCallCount limits the calls in progress at one follower.
	maxCallCount int

	mutex sync.Mutex
	// callCounts is keyed by address.
	callCounts map[string]int
	// Each of waiters gets the address of its follower, or "" if none is up.
	waiters []chan string
}

// beginCall returns the address of a follower, for which the caller must call endCall.
func (q *callQueue) beginCall(ctx context.Context) (string, error) {
	waiter := make(chan string, 1)
	q.update(func() { q.waiters = append(q.waiters, waiter) })
	stop := context.AfterFunc(ctx, func() {
		q.update(func() {
			if index := slices.Index(q.waiters, waiter); index >= 0 {
				q.waiters = slices.Delete(q.waiters, index, index+1)
				close(waiter)
			}
		})
	})
	defer stop()
	address, isOpen := <-waiter
	switch {
	case !isOpen:
		return "", context.Cause(ctx)
	case address == "":
		return "", errNoFollower
	}
	return address, nil
}

func (q *callQueue) endCall(address string) {
	q.update(func() { q.callCounts[address]-- })
}

// update calls change under the mutex, and then serves the waiters that it can.
func (q *callQueue) update(change func()) {
	followers := q.listFollowers()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	for ; len(q.waiters) > 0; q.waiters = q.waiters[1:] {
		if len(followers) == 0 {
			q.waiters[0] <- ""
			continue
		}
		address := slices.MinFunc(followers, func(a, b api.TopologyManager) int {
			return q.callCounts[a.Address] - q.callCounts[b.Address]
		}).Address
		if q.callCounts[address] >= q.maxCallCount {
			return
		}
		q.callCounts[address]++
		q.waiters[0] <- address
	}
}
