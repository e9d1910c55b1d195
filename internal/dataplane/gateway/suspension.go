package gateway

import (
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// setSuspended stops the delivery at once, or resumes it with the next message. The receiver keeps its subscription and its outputs.
func (r *receiver) setSuspended(now monotime.Time, isSuspended bool) {
	wasSuspended := r.isSuspended
	if r.isSuspended = isSuspended; isSuspended {
		isObsolete := func(streampos.Position, monotime.Time) bool { return true }
		r.delivered.isActive = false
		if r.playout.DiscardWhile(isObsolete); r.site != nil {
			r.site.queue.DiscardWhile(isObsolete)
		}
		for _, output := range r.listOutputs() {
			output.backlog = nil
		}
	} else if wasSuspended {
		for _, output := range r.openOutputs {
			output.Notify(now, EventJoin)
		}
	}
}
