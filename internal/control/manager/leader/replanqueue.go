package leader

import (
	"cmp"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// minRemoteBacklog is the number of waiting tasks from which the followers plan. Below it the leader keeps up, and its own plans are on a newer ledger.
const minRemoteBacklog = 64

// replanTask is one ReplanStream, with the stream as it was when the request became due.
type replanTask struct {
	request admission.ReplanStream
	stream  *state.Stream
	// isRemote is set at its start if a follower should plan it.
	isRemote bool
}

// compareHarm is negative if a must be decided before b, and thus gets scarce capacity first.
func compareHarm(a, b *replanTask) int {
	return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), admission.CompareUrgency(a.stream, b.stream))
}

// getRank is lowest for a stream with a cut-off receiver, and highest for one that has a bypass.
func (t *replanTask) getRank() int {
	switch {
	case t.request.IsCutOff:
		return 0
	case t.request.IsOptional:
		return 2
	}
	return 1
}

// replanQueue orders the re-protection of streams by harm. Tasks of equal harm are decided in
// parallel, and in order of arrival. It is safe for concurrent use.
type replanQueue struct {
	maxDecidingCount int
	// startTask must not block. The task must call markDecided once its command is staged, and then finishTask.
	startTask func(*replanTask)

	mutex sync.Mutex
	// waiting is in order of harm. tasks holds every task that has not finished, by stream id.
	waiting, deciding []*replanTask
	tasks             map[string]*replanTask
}

// addTasks ignores a stream that has a task, unless that is waiting and the new one has more harm.
func (q *replanQueue) addTasks(added []*replanTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, task := range added {
		switch existing := q.tasks[task.request.ID]; {
		case existing == nil:
			q.tasks[task.request.ID] = task
			q.waiting = append(q.waiting, task)
		case compareHarm(task, existing) < 0 && slices.Contains(q.waiting, existing):
			*existing = *task
		}
	}
	slices.SortStableFunc(q.waiting, compareHarm)
	q.startTasks()
}

// markDecided may be called more than once.
func (q *replanQueue) markDecided(task *replanTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deciding = slices.DeleteFunc(q.deciding, func(other *replanTask) bool { return other == task })
	q.startTasks()
}

func (q *replanQueue) finishTask(task *replanTask) {
	q.markDecided(task)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.tasks, task.request.ID)
}

func (q *replanQueue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

// getDecidingLimit gives cut-off receivers every worker. Protection leaves half of them for its tables and for operators' requests.
// While the followers plan, a task mostly waits, so more are in progress.
// Optional tasks run one at a time, because each deletion makes them due again.
func (q *replanQueue) getDecidingLimit(task *replanTask) int {
	switch {
	case task.request.IsCutOff:
		return q.maxDecidingCount
	case task.request.IsOptional:
		return 1
	case len(q.waiting) >= minRemoteBacklog:
		return q.maxDecidingCount + (q.maxDecidingCount+1)/2
	}
	return min(q.maxDecidingCount, max(2, q.maxDecidingCount/2))
}

// startTasks requires q.mutex.
func (q *replanQueue) startTasks() {
	for len(q.waiting) > 0 && len(q.deciding) < q.getDecidingLimit(q.waiting[0]) {
		next := q.waiting[0]
		if slices.ContainsFunc(q.deciding, func(other *replanTask) bool { return compareHarm(other, next) < 0 }) {
			return
		}
		next.isRemote = len(q.waiting) >= minRemoteBacklog
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.deciding = append(q.deciding, next)
		q.startTask(next)
	}
}
