package leader

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestPreviewEndsWithItsClientOrItsTimeoutAndDelaysNoCreate(t *testing.T) {
	for timeout, expected := range map[time.Duration]api.ProblemType{5 * time.Second: api.ProblemNoQuorum, time.Hour: api.ProblemRefused} {
		runWithSession(t, func(t *testing.T, log *manualLog) {
			log.acceptProposals()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			previews := make(call, runtime.GOMAXPROCS(0))
			for range cap(previews) {
				go func() {
					previews <- log.session.Preview(ctx, func(in admission.Input) error {
						time.Sleep(time.Minute) // The first batches of a long evacuation.
						_, err := admission.PreviewDrain(in, admission.Drain{Target: "r1"})
						return err
					})
				}()
			}
			synctest.Wait()
			log.startCall(t.Context(), newCreate("news", 1)).expectResult(t, succeeded)
			var last error
			for range cap(previews) {
				last = <-previews
			}
			if !api.IsProblem(last, expected) {
				t.Errorf("with a timeout of %v, the preview returned %v, expected %s", timeout, last, expected)
			}
		})
	}
}

func TestNewLeaderAnswersOnlyAfterRecordingWhatHasStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &manualLog{test: t, store: store.New(), proposalResults: make(chan error)}
		log.acceptProposals()
		log.applyRequest(admission.Bootstrap{Topology: must.Get(topology.Parse("square", []byte(squareTopology)))})
		booking := newCreate("match", 1)
		booking.Spec.StartAt = time.Time{}.Add(time.Minute) // applyRequest decides at the zero Time.
		log.applyRequest(booking)
		log.session = NewSession(Config{ID: "m1", Log: log, Store: log.store, Logger: slog.New(slog.DiscardHandler)})
		go func() { _ = log.session.Run(t.Context()) }()
		if err := log.session.ConfirmLeadership(t.Context()); err != nil || log.store.Load().FindStream("match").GetState() == api.StreamScheduled {
			t.Errorf("the first read has the error %v, or finds the booking scheduled after its start", err)
		}
	})
}

func TestCreateIsAnsweredWhileEveryPlannerHasASlowRequest(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		log.acceptProposals()
		var slowRequests sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			slowRequests.Go(func() { _ = log.session.requestPool.run(t.Context(), func(yieldFunc) { time.Sleep(6 * time.Second) }) })
		}
		synctest.Wait()
		sentAt := time.Now()
		if err := <-log.startCall(t.Context(), newCreate("news", 1)); err != nil {
			t.Error(err)
		} else if time.Since(sentAt) > maxRequestQueueDelay {
			t.Errorf("the create waited %v, expected at most %v", time.Since(sentAt), maxRequestQueueDelay)
		}
		slowRequests.Wait()
	})
}
