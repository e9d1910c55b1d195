package agent

import (
	"maps"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
)

// FinishQueue holds the ends of native transmissions until a report has carried them to the leader. It is safe for concurrent use.
type FinishQueue struct {
	additions chan struct{}
	mutex     sync.Mutex
	// pending has the latest end of each stream, by its number.
	pending map[uint32]api.Finish
}

// NewFinishQueue returns an empty FinishQueue.
func NewFinishQueue() *FinishQueue {
	return &FinishQueue{additions: make(chan struct{}, 1), pending: map[uint32]api.Finish{}}
}

// AddFinish implements gateway.FinishReporter.
func (q *FinishQueue) AddFinish(streamNumber uint32, finish api.Finish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending[streamNumber] = finish
	trySend(q.additions)
}

// IsPending implements gateway.FinishReporter.
func (q *FinishQueue) IsPending(streamNumber uint32) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isPending := q.pending[streamNumber]
	return isPending
}

func (q *FinishQueue) copyPending() map[uint32]api.Finish {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tryReceive(q.additions)
	return maps.Clone(q.pending)
}

func (q *FinishQueue) removeReported(reported map[uint32]api.Finish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.pending, func(streamNumber uint32, finish api.Finish) bool { return reported[streamNumber] == finish })
}
