package gateway

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// receiverSet is what the receivers of a gateway share.
type receiverSet struct {
	schedules bindingSet[Output, *streamOutput]
	// active holds the receivers that the next step must serve. Most of a
	// site's receivers have no work in a given step, and visiting one misses the cache.
	active []*receiver
	// sampledOutputStatus is the buffer of receiver.sample, in which a local variable would be allocated for each output.
	sampledOutputStatus api.OutputStatus
}

func (s *receiverSet) step(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	s.active = slices.DeleteFunc(s.active, func(r *receiver) bool {
		deadline = min(deadline, r.step(now))
		r.isActive = !r.onlyFlushes
		return !r.isActive
	})
	return deadline
}
