package leader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// squareTopology has room for 83 Mbit/s from site a to site b.
const squareTopology = `
relays: [{id: r1}, {id: r2}]
sites: [{id: a}, {id: b}]
links:
  - {a: a, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: a, b: r2, capacity_mbps: 100, delay_ms: 1}
  - {a: b, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: b, b: r2, capacity_mbps: 100, delay_ms: 1}
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 1}
`

var errDeposed = errors.New("deposed")

// manualLog is a Log whose test decides when and how each proposal ends.
type manualLog struct {
	test            *testing.T
	session         *Session
	store           *store.Store
	proposalResults chan error
	entryCount      uint64
	leadershipError error
	// withholdsReports keeps the nodes from reporting each entry as installed.
	withholdsReports bool
}

func (l *manualLog) Propose(ctx context.Context, entry []byte) (any, nodeapi.Position, error) {
	select {
	case err := <-l.proposalResults:
		if err != nil {
			return nil, nodeapi.Position{}, err
		}
		result, err := l.applyEntry(entry)
		if l.session != nil && !l.withholdsReports {
			l.sendReports()
		}
		return result, nodeapi.Position{}, err
	case <-ctx.Done():
		return nil, nodeapi.Position{}, ctx.Err()
	}
}

func (l *manualLog) sendReports() {
	for _, id := range []string{"r1", "r2", "a", "b"} {
		position := l.store.Load().Position()
		l.session.RecordReport(id, nodeapi.Report{Installed: position, NeighborCopies: position})
	}
}

func (l *manualLog) GetTime() time.Time { return time.Now() }

func (l *manualLog) ConfirmLeadership(context.Context) error { return l.leadershipError }

func (l *manualLog) applyEntry(entry []byte) (any, error) {
	l.entryCount++
	return l.store.Apply(nodeapi.Position{Index: l.entryCount}, entry)
}

// applyRequest commits request without the session's knowledge.
func (l *manualLog) applyRequest(request admission.Request) {
	decision, decideErr := admission.Decide(admission.Input{State: l.store.Load()}, request)
	entry, encodeErr := state.EncodeCommands([]*state.Command{decision.Command})
	if rejection, err := l.applyEntry(entry); rejection != nil || err != nil {
		l.test.Fatal(decideErr, encodeErr, rejection, err)
	}
}

// finishProposal ends the proposal in flight, and waits until every goroutine is blocked.
func (l *manualLog) finishProposal(result error) {
	l.proposalResults <- result
	synctest.Wait()
}

func runWithSession(t *testing.T, test func(*testing.T, *manualLog)) {
	synctest.Test(t, func(t *testing.T) {
		network, err := topology.Parse("square", []byte(squareTopology))
		if err != nil {
			t.Fatal(err)
		}
		log := &manualLog{test: t, store: store.New(), proposalResults: make(chan error)}
		log.applyRequest(admission.Bootstrap{Topology: network})
		log.session = NewSession(Config{ID: "m1", Log: log, Store: log.store, Logger: slog.New(slog.DiscardHandler)})
		go func() { _ = log.session.Run(t.Context()) }()
		log.finishProposal(nil) // the leader-elected event
		test(t, log)
	})
}

// call is a Submit in progress.
type call chan error

func (l *manualLog) startCall(ctx context.Context, request admission.Request) call {
	result := make(call, 1)
	go func() {
		result <- l.session.Submit(ctx, Change{Request: request})
	}()
	synctest.Wait()
	return result
}

const (
	pending   api.ProblemType = "pending"
	succeeded api.ProblemType = "succeeded"
)

func (c call) expectResult(t *testing.T, expected api.ProblemType) {
	t.Helper()
	select {
	case err := <-c:
		if (expected != succeeded || err != nil) && !api.IsProblem(err, expected) {
			t.Errorf("result is %#v, expected %s", err, expected)
		}
	default:
		if expected != pending {
			t.Errorf("the call is pending, expected %s", expected)
		}
	}
}

func newCreate(id string, rateMbps float64) admission.CreateStream {
	return admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: "a", Receivers: []string{"b"}, RateMbps: rateMbps}}
}

func TestRequestsDuringCommitShareNextEntry(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		var calls []call
		for index := range 10 {
			calls = append(calls, log.startCall(t.Context(), newCreate(fmt.Sprint("s", index), 1)))
		}
		calls[0].expectResult(t, pending)
		log.finishProposal(nil)
		calls[0].expectResult(t, succeeded)
		calls[1].expectResult(t, pending)
		log.finishProposal(nil)
		for _, call := range calls[1:] {
			call.expectResult(t, succeeded)
		}
	})
}

func TestAnswerAndItsRepetitionWaitForTheNodes(t *testing.T) {
	for name, test := range map[string]struct {
		request          admission.Request
		expectedOnRepeat api.ProblemType
	}{
		"create": {newCreate("new", 1), succeeded},
		"delete": {admission.DeleteStream{ID: "old"}, api.ProblemNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSession(t, func(t *testing.T, log *manualLog) {
				log.startCall(t.Context(), newCreate("old", 1))
				log.finishProposal(nil)
				log.finishProposal(nil) // the confirmation
				log.withholdsReports = true
				first := log.startCall(t.Context(), test.request)
				log.finishProposal(nil)
				first.expectResult(t, pending)
				time.Sleep(admission.InstallationTimeout + installationPollInterval)
				first.expectResult(t, api.ProblemUnknownOutcome)

				repeated := log.startCall(t.Context(), test.request)
				repeated.expectResult(t, pending)
				log.sendReports()
				time.Sleep(2 * installationPollInterval)
				repeated.expectResult(t, test.expectedOnRepeat)
			})
		})
	}
}

func TestDeposedLeaderDoesNotTakeSilentNodesForDead(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		log.withholdsReports = true
		time.Sleep(admission.ReportTimeout)
		create := log.startCall(t.Context(), newCreate("news", 1))
		log.leadershipError = errDeposed
		log.finishProposal(nil)
		time.Sleep(admission.InstallationTimeout + installationPollInterval)
		create.expectResult(t, api.ProblemUnknownOutcome)
	})
}

func TestRefusalWaitsForCommandThatCausedIt(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		holder := log.startCall(t.Context(), newCreate("holder", 60))
		refused := log.startCall(t.Context(), newCreate("refused", 60))
		refused.expectResult(t, pending)
		log.finishProposal(nil)
		log.finishProposal(nil) // the stream-refused event
		holder.expectResult(t, succeeded)
		refused.expectResult(t, api.ProblemRefused)
	})
}

func TestFailedCommitIsNeverReportedAsRefusal(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		holder := log.startCall(t.Context(), newCreate("holder", 60))
		blocked := log.startCall(t.Context(), newCreate("blocked", 60))
		retry := log.startCall(t.Context(), newCreate("holder", 60))
		log.finishProposal(errDeposed)
		holder.expectResult(t, api.ProblemUnknownOutcome)
		blocked.expectResult(t, api.ProblemNoQuorum)
		retry.expectResult(t, api.ProblemNoQuorum)
	})
}

func TestDeposedLeaderDoesNotAnswerFromItsState(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		log.startCall(t.Context(), newCreate("news", 60))
		log.finishProposal(nil)
		log.leadershipError = errDeposed
		for _, request := range []admission.Request{newCreate("news", 60), newCreate("news", 1), newCreate("b", 60), admission.DeleteStream{ID: "c"}} {
			log.startCall(t.Context(), request).expectResult(t, api.ProblemNoQuorum)
		}
	})
}

func TestCommandRejectedOnApplyIsNotAcknowledged(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		second := log.startCall(t.Context(), newCreate("second", 60))
		log.applyRequest(newCreate("first", 60))
		log.finishProposal(nil)
		second.expectResult(t, api.ProblemUnknownOutcome)
		if log.store.Load().FindStream("second") != nil {
			t.Error("the same capacity was granted twice")
		}
	})
}

func TestDeleteDoesNotQueueBehindCreates(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		log.startCall(t.Context(), newCreate("old", 1))
		log.finishProposal(nil)
		pool := log.session.requestPool
		if !pool.workers.TryAcquire(int64(pool.workerCount)) {
			t.Fatal("a planner is still in use")
		}
		ctx, cancel := context.WithCancel(t.Context())
		queued := log.startCall(ctx, newCreate("queued", 1))
		deletion := log.startCall(t.Context(), admission.DeleteStream{ID: "old"})
		log.finishProposal(nil)
		deletion.expectResult(t, succeeded)
		queued.expectResult(t, pending)

		cancel()
		pool.workers.Release(int64(pool.workerCount))
		synctest.Wait()
		if staged, _ := log.session.committer.getStagedState(); staged.FindStream("queued") != nil || len(log.session.streamLocks.locks) > 0 {
			t.Error("a canceled request left a stream or a lock")
		}
	})
}

func (*manualLog) ReleaseWitnesses(context.Context, ...string) error { return nil }

func TestBusyLeaderPlansOnlyForAFollowerThatHasFailed(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		log.session.config.SuggestPlan = func(context.Context, admission.SuggestionRequest) (*admission.PlanSuggestion, error) {
			return nil, errors.New("connection refused")
		}
		log.session.replanPool.addCallers(log.session.requestPool.workerCount)
		windowSize := int64(suggestionsPerWorker * log.session.requestPool.workerCount)
		log.session.suggestionWindow.TryAcquire(windowSize)
		refused := log.startCall(t.Context(), newCreate("news", 1))
		time.Sleep(suggestionWindowTimeout)
		synctest.Wait()
		refused.expectResult(t, api.ProblemOverloaded)
		log.session.suggestionWindow.Release(windowSize)
		create := log.startCall(t.Context(), newCreate("news", 1))
		log.finishProposal(nil)
		create.expectResult(t, succeeded)
	})
}
