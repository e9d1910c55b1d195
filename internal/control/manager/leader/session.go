// Package leader is the part of a manager that runs only while it leads: the
// admission pipeline and the reconciler's loop.
//
// Requests are decided in parallel on the staged state, which is the applied
// state plus the commands in flight. Each command is checked against the newest
// staged state and joins the open batch, and each batch is one log entry.
package leader

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/fence"
)

const (
	// maxRequestQueueDelay is the expected wait for a planner above which a request is refused as overload.
	maxRequestQueueDelay = 2 * time.Second
	// maxReplanQueueDelay is long because the reconciler backs off after a dropped request.
	maxReplanQueueDelay = time.Minute
)

// Log is the replicated log. replica.Replica implements it.
type Log interface {
	// Propose returns the result of store.Store.Apply for entry.
	Propose(ctx context.Context, entry []byte) (any, nodeapi.Position, error)
	// ConfirmLeadership makes a following read of the store linearizable.
	ConfirmLeadership(ctx context.Context) error
	// ReleaseWitnesses returns once no quorum depends on relayIDs, or on a relay that is drained or has left the topology.
	ReleaseWitnesses(ctx context.Context, relayIDs ...string) error
	// GetTime returns the managers' time.
	GetTime() time.Time
}

// Config holds the parameters of NewSession.
type Config struct {
	// ID is this replica's id.
	ID      string
	Log     Log
	Store   *store.Store
	Options admission.Options
	Logger  *slog.Logger
	// SuggestPlan, unless nil, has another replica plan a new stream or a bypass.
	SuggestPlan func(context.Context, admission.SuggestionRequest) (*admission.PlanSuggestion, error)
}

// Session is the soft state of one leadership. It is safe for concurrent use.
type Session struct {
	config    Config
	monitor   admission.Monitor
	views     view.Cache
	committer *committer
	// Operators and the reconciler have separate planner pools, so that re-protection never queues behind creates.
	// Previews of drains and deratings replan many streams, so they have a third.
	requestPool, replanPool, previewPool *plannerPool
	// rearrangementPool continues the creates that lack capacity, so that they do not delay those that fit.
	rearrangementPool *plannerPool
	// hasReplanBacklog is true while at least minRemoteBacklog streams in the tables wait for a ReplanStream during an outage.
	hasReplanBacklog atomic.Bool

	// suggestionCount counts the creates and replans that wait for a follower.
	suggestionCount  atomic.Int64
	suggestionWindow *semaphore.Weighted

	streamLocks  keyedLocks
	attemptLocks keyedLocks
	clock        fence.LeaderClock
	linkTests    linkTests
	// stagingMutex is shared while a command is staged. A decision that holds it exclusively meets the state that it was made on.
	stagingMutex sync.RWMutex
	// begun is closed once the first request has ended. Until then, the state may lack starts and ends that have passed.
	begun chan struct{}
	// lifetime ends with Run's context, and ends the requests that wait for nodes or other streams.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewSession returns a session for a leader whose store has applied every entry of earlier terms.
func NewSession(config Config) *Session {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Session{
		lifetime:    lifetime,
		endLifetime: endLifetime,
		config:      config,
		clock:       fence.NewLeaderClock(),
		committer:   newCommitter(config.Log, config.Store),
		requestPool: newPlannerPool(runtime.GOMAXPROCS(0), maxRequestQueueDelay).addSlowWorkers(),
		replanPool:  newPlannerPool(runtime.GOMAXPROCS(0), maxReplanQueueDelay),
		previewPool: newPlannerPool(max(1, runtime.GOMAXPROCS(0)/2), planningTimeout),
		begun:       make(chan struct{}),

		rearrangementPool: newPlannerPool(max(1, runtime.GOMAXPROCS(0)/2), maxRequestQueueDelay),
		suggestionWindow:  semaphore.NewWeighted(int64(suggestionsPerWorker * runtime.GOMAXPROCS(0))),
	}
}

// Run commits batches and reconciles until ctx ends or a commit fails. The
// staged state is then unreliable, so the session refuses all further requests.
func (s *Session) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.endLifetime)
	tasks.Go(func() error { return s.committer.run(ctx) })
	tasks.Go(func() error { return s.committer.forwardBackgroundWakeups(ctx) })
	tasks.Go(func() error {
		s.submitOwnRequest(ctx, Change{Request: admission.BeginLeadership{ManagerID: s.config.ID}}, nil)
		close(s.begun)
		store.FillTimingCaches(s.config.Store.Load())
		s.runReconciler(ctx)
		return nil
	})
	return tasks.Wait()
}

// RecordReport stores a node's report, which the caller must not modify afterwards, and returns the response to it.
func (s *Session) RecordReport(nodeID string, report nodeapi.Report) nodeapi.ReportResponse {
	measurementID := s.monitor.RecordReport(s.config.Log.GetTime(), nodeID, report)
	return nodeapi.ReportResponse{MeasurementID: measurementID, LinkTests: s.linkTests.exchange(nodeID, report.Links)}
}

// ConfirmLeadership makes a following read of the store linearizable.
func (s *Session) ConfirmLeadership(ctx context.Context) error {
	select {
	case <-s.begun:
	case <-ctx.Done():
		return newNoQuorumProblem(context.Cause(ctx))
	}
	if err := s.config.Log.ConfirmLeadership(ctx); err != nil {
		return newNoQuorumProblem(err)
	}
	return nil
}

// BuildView joins current with the nodes' latest reports.
func (s *Session) BuildView(current *state.State) view.View {
	return s.views.NewView(s.config.Log.GetTime(), current, &s.monitor)
}

func (s *Session) buildInput(current *state.State, actor string) admission.Input {
	now := s.config.Log.GetTime()
	return admission.Input{
		State: current, Health: s.monitor.GetRecentHealth(now, current), Now: now, Actor: actor, Options: s.config.Options,
		HasReplanBacklog: s.hasReplanBacklog.Load(),
	}
}

func newNoQuorumProblem(cause error) error {
	return api.NewProblem(api.ProblemNoQuorum, "the request had no effect and is safe to retry: %v", cause)
}
