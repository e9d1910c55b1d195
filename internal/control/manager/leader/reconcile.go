package leader

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// reconcileInterval adds at most this much to the time until a stream is active.
const reconcileInterval = 25 * time.Millisecond

// runReconciler submits the reconciler's requests until ctx ends.
func (s *Session) runReconciler(ctx context.Context) {
	reconciler := admission.NewReconciler(&s.monitor)
	planning := planningTasks{session: s}
	defer planning.tasks.Wait()
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		// The next step would repeat a request that does not plan, so it waits until those are applied.
		var inlineRequests sync.WaitGroup
		for _, request := range reconciler.Step(s.config.Log.GetTime(), s.config.Store.Load()) {
			if admission.IsPlanningRequest(request) {
				planning.startRequest(ctx, request)
			} else {
				inlineRequests.Go(func() { s.submitOwnRequest(ctx, request, nil) })
			}
		}
		inlineRequests.Wait()
	}
}

// planningTasks runs the reconciler's slow requests in the background.
type planningTasks struct {
	session *Session
	tasks   sync.WaitGroup
	// replannedStreams holds the ids of the streams that have a ReplanStream in progress.
	replannedStreams sync.Map
}

func (p *planningTasks) startRequest(ctx context.Context, request admission.Request) {
	p.tasks.Go(func() {
		if replan, isReplan := request.(admission.ReplanStream); isReplan {
			if _, isInProgress := p.replannedStreams.LoadOrStore(replan.ID, nil); isInProgress {
				return
			}
			defer p.replannedStreams.Delete(replan.ID)
		}
		p.session.submitOwnRequest(ctx, request, p.session.replanPool)
	})
}

// submitOwnRequest only logs a failure, because the reconciler repeats what is still due.
func (s *Session) submitOwnRequest(ctx context.Context, request admission.Request, pool *plannerPool) {
	// Each new leader would repeat the request, so a panic in one decision would stop every replica.
	// Recovery is safe because a decision modifies no shared state.
	defer func() {
		if value := recover(); value != nil {
			s.config.Logger.Error("reconciler request panicked", "panic", value, "stack", string(debug.Stack()))
		}
	}()
	if err := s.executeChange(ctx, Change{Request: request, isBackground: true}, pool); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("reconciler request failed", "request", fmt.Sprintf("%T", request), "error", err)
	}
}
