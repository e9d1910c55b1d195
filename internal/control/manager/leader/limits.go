package leader

import (
	"context"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

const (
	// planningTimeout bounds one decision or preview. It is half the time for which a command waits by default.
	planningTimeout = 30 * time.Second
	// suggestionTimeout is the time after which a refusal starts no further probe for other times or for victims.
	suggestionTimeout = time.Second
)

// limitPlanning returns in with the limits of one decision, which starts now and ends with ctx.
func limitPlanning(ctx context.Context, yield yieldFunc, in admission.Input) admission.Input {
	startedAt, getSuggestionStart := time.Now(), sync.OnceValue(time.Now)
	in.IsSuggestionOverdue = func() bool { return time.Since(getSuggestionStart()) > suggestionTimeout }
	in.GetCancellation = func() error {
		if ctx.Err() != nil {
			return newNoQuorumProblem(context.Cause(ctx))
		}
		if time.Since(startedAt) > planningTimeout {
			return api.NewProblem(api.ProblemRefused, "planning needs more than %v; with start_at and end_at, the request would concern fewer bookings", planningTimeout)
		}
		return yield()
	}
	return in
}
