package leader

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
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
		applied := s.config.Store.Load()
		for _, request := range reconciler.Step(s.config.Log.GetTime(), applied) {
			if admission.IsPlanningRequest(request) {
				planning.startRequest(ctx, applied, request)
			} else {
				inlineRequests.Go(func() { s.submitOwnRequest(ctx, Change{Request: request}, nil) })
			}
		}
		inlineRequests.Wait()
	}
}

// planningTasks runs the reconciler's slow requests in the background.
type planningTasks struct {
	session *Session
	tasks   sync.WaitGroup
	// replans holds a replanTask for the id of each stream that has a ReplanStream in progress.
	replans sync.Map
}

type replanTask struct {
	stream *state.Stream
	// decided is closed once the first decision is staged.
	decided <-chan struct{}
}

func (p *planningTasks) startRequest(ctx context.Context, applied *state.State, request admission.Request) {
	if replan, isReplan := request.(admission.ReplanStream); isReplan {
		p.startReplan(ctx, applied.FindStream(replan.ID), replan)
		return
	}
	p.tasks.Go(func() { p.session.submitOwnRequest(ctx, Change{Request: request}, p.session.replanPool) })
}

// startReplan decides request after those of more urgent streams, which thus get scarce capacity. Equally urgent ones are decided in parallel.
func (p *planningTasks) startReplan(ctx context.Context, stream *state.Stream, request admission.ReplanStream) {
	decided := make(chan struct{})
	if _, isInProgress := p.replans.LoadOrStore(request.ID, replanTask{stream, decided}); isInProgress {
		return
	}
	p.tasks.Go(func() {
		markDecided := sync.OnceFunc(func() { close(decided) })
		defer p.replans.Delete(request.ID)
		defer markDecided()
		for _, value := range p.replans.Range {
			if other, _ := value.(replanTask); other.stream.IsDormant() == stream.IsDormant() && admission.CompareUrgency(other.stream, stream) < 0 {
				<-other.decided
			}
		}
		p.session.submitOwnRequest(ctx, Change{Request: request, onDecided: markDecided}, p.session.replanPool)
	})
}

// submitOwnRequest only logs a failure, because the reconciler repeats what is still due.
func (s *Session) submitOwnRequest(ctx context.Context, change Change, pool *plannerPool) {
	// Each new leader would repeat the request, so a panic in one decision would stop every replica.
	// Recovery is safe because a decision modifies no shared state.
	defer func() {
		if value := recover(); value != nil {
			s.config.Logger.Error("reconciler request panicked", "panic", value, "stack", string(debug.Stack()))
		}
	}()
	change.isBackground = true
	if err := s.executeChange(ctx, change, pool); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("reconciler request failed", "request", fmt.Sprintf("%T", change.Request), "error", err)
	}
}
