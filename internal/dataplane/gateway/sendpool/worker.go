package sendpool

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// startWorkers lets up to neededCount workers serve the queues that are due, and sets the timer for the others. It needs p.mutex.
func (p *Pool) startWorkers(neededCount int) {
	for range min(neededCount, len(p.due)-p.dueIndex, p.workerLimit-p.workerCount) {
		p.workerCount++
		go p.runWorker()
	}
	deadline := p.timers.GetDeadline()
	if deadline >= p.timerAt {
		return
	}
	p.timerAt = deadline
	if delay := deadline.Sub(monotime.Now()); p.timer == nil {
		p.timer = time.AfterFunc(delay, p.handleTimer)
	} else {
		p.timer.Reset(delay)
	}
}

func (p *Pool) handleTimer() {
	p.mutex.Lock()
	p.timerAt = monotime.Never
	isAllowed := p.workerCount < p.workerLimit // Otherwise a running worker serves the queue, or sets the timer.
	if isAllowed {
		p.workerCount++
	}
	p.mutex.Unlock()
	if isAllowed {
		p.runWorker()
	}
}

// runWorker serves queues until none is due. The caller has counted it in workerCount.
func (p *Pool) runWorker() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for now := monotime.Now(); p.canSend(now); now = monotime.Now() {
		p.collectExpired(now)
		queue := p.takeDue()
		if queue == nil {
			p.startWorkers(0)
			break
		}
		p.mutex.Unlock()
		nextAt := queue.serve(now)
		p.mutex.Lock()
		p.schedule(now, queue, nextAt)
	}
	p.workerCount--
}
