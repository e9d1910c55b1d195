// Package manager assembles the manager process from its parts:
//
//	store        the applied state, which the Raft replica drives
//	leader       the admission pipeline and the reconciler, while this replica leads
//	remoteplan   the plans that followers make for a busy leader
//	watch        each node's table, as a snapshot and deltas
//	consistency  the comparison of the replicas' states and builds
//	view         the API's documents
//	httpapi      the HTTPS handlers
//	metrics      the Prometheus metrics
package manager

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager/consistency"
	"github.com/palomar-broadcast/treecast/internal/control/manager/httpapi"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/metrics"
	"github.com/palomar-broadcast/treecast/internal/control/manager/remoteplan"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/manager/watch"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/httpserver"
	"github.com/palomar-broadcast/treecast/internal/logqueue"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// Config holds the parameters of Run.
type Config struct {
	Node        *config.Node
	Credentials *pki.Credentials
	Admission   admission.Options
	Logger      *slog.Logger
	// ReadHostClock defaults to time.Now.
	ReadHostClock func() time.Time
}

type manager struct {
	Config
	store       *store.Store
	replica     *replica.Replica
	watches     *watch.Hub
	consistency *consistency.Checker
	// database is this replica's part of archive, which holds the history.
	database *archive.Database
	archive  *archive.Archive
	// session is nil unless this replica is the leader.
	session atomic.Pointer[leader.Session]
}

// Run runs one manager. It returns nil when ctx ends, and an error when its disk or a listener fails.
func Run(ctx context.Context, config Config) (err error) {
	logger, stopLogging := logqueue.Start(config.Logger)
	defer stopLogging()
	config.Logger = logger
	m := &manager{Config: config, store: store.New()}
	recovery := replica.Recovery{DataDirectory: m.Node.DataDirectory, Members: m.Node.Managers, ClientTLS: m.buildClientTLS}
	if err = m.openReplica(ctx); errors.Is(err, replica.ErrUnreadableStorage) && recovery.DiscardStorageForNewEpoch(ctx) {
		m.Logger.Warn("a new epoch replaces this manager's storage", "error", err)
		err = m.openReplica(ctx)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.replica.Close()) }()
	if err := m.openArchive(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.database.Close()) }()
	m.watches = watch.NewHub(m.store, m.Credentials, func() bool { return m.replica.GetRecentRole().IsCurrent })
	m.consistency = consistency.NewChecker(m.Node.ID, m.store.Load)

	lifetime, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var tasks sync.WaitGroup
	tasks.Go(func() { m.watches.Run(lifetime) })
	tasks.Go(func() { m.logEvents(lifetime) })
	tasks.Go(func() { m.archive.Run(lifetime) })
	tasks.Go(func() { m.archiveEvents(lifetime) })
	tasks.Go(func() { m.trackQuorum(lifetime) })
	tasks.Go(func() { m.followRevocations(lifetime) })
	tasks.Go(func() { m.fetchPeerRevocations(lifetime) })
	tasks.Go(func() { stop(m.compareReplicas(lifetime)) })
	tasks.Go(func() { stop(m.serveAPI(lifetime)) })
	stop(m.runSessions(lifetime))
	tasks.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(lifetime)
}

func (m *manager) openReplica(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", m.Node.RaftListenAddress)
	if err != nil {
		return fmt.Errorf("raft_listen_address: %w", err)
	}
	m.replica, err = replica.Open(replica.Config{
		ID:             m.Node.ID,
		DataDirectory:  m.Node.DataDirectory,
		Listener:       listener,
		ServerTLS:      m.Credentials.NewServerTLSConfig(pki.RoleManager),
		ClientTLS:      m.buildClientTLS,
		VerifyPeer:     m.Credentials.VerifyPeer,
		StateMachine:   m.store,
		IsRelayDrained: m.store.IsNodeDrained,
		ReadHostClock:  m.ReadHostClock,
		Logger:         m.Logger,
	})
	return err
}

func (m *manager) buildClientTLS(peerID string) *tls.Config {
	return m.Credentials.NewClientTLSConfig(pki.FormatServerName(peerID))
}

// runSessions runs a session whenever this replica leads. It returns when ctx ends or the replica stops.
func (m *manager) runSessions(ctx context.Context) error {
	for ctx.Err() == nil {
		leadership, err := m.replica.WaitForLeadership(ctx)
		if err != nil {
			return err
		}
		m.runSession(ctx, leadership)
	}
	return nil
}

func (m *manager) runSession(ctx, leadership context.Context) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(leadership, func() { cancel(context.Cause(leadership)) })()
	planTransport := httpapi.NewReplicaTransport(m.Credentials)
	defer planTransport.CloseIdleConnections()
	followers := remoteplan.NewClient(&http.Client{Transport: planTransport}, func() []api.TopologyManager { return m.replica.GetRecentRole().UpPeers })
	session := leader.NewSession(leader.Config{
		ID: m.Node.ID, Log: m.replica, Store: m.store, Options: m.Admission, Logger: m.Logger, SuggestPlan: followers.SuggestPlan,
	})
	m.session.Store(session)
	// Requests are forwarded again as soon as the leadership ends, while Run may still wait for a planner.
	context.AfterFunc(ctx, func() { m.session.CompareAndSwap(session, nil) })
	var review sync.WaitGroup
	review.Go(func() { m.reviewCredentials(ctx, session) })
	review.Go(func() { m.reviewAlarms(ctx, session) })
	review.Go(func() { m.promoteLearners(ctx, session) })
	review.Go(func() { m.archiveStreams(ctx) })
	review.Go(func() { m.watches.HandOverWatches(ctx, func() int { return len(m.replica.GetRecentRole().UpPeers) }) })
	m.Logger.Info("admission stopped", "cause", session.Run(ctx))
	cancel(nil)
	review.Wait()
}

// promoteLearners completes each addition of a manager whose request has ended early, until ctx ends.
func (m *manager) promoteLearners(ctx context.Context, session *leader.Session) {
	for ctxtime.Sleep(ctx, reviewInterval) == nil {
		if added, isPromoted := m.replica.PromoteLearner(ctx); isPromoted {
			session.SubmitPeriodicRequest(ctx, admission.RecordEvent{Kind: api.EventManagerAdded, Subject: added.ID, Message: "at " + added.Address})
		}
	}
}

// logEvents copies the events of this replica's leaderships to its log.
func (m *manager) logEvents(ctx context.Context) {
	for lastSequence := uint64(0); ctx.Err() == nil; {
		current, _ := m.store.WaitUntil(ctx, func(current *state.State) bool { return current.LastEventSequence() != lastSequence })
		if m.session.Load() != nil {
			for _, event := range current.ListEvents(lastSequence, state.MaxEventCount) {
				m.Logger.Info("event", "kind", event.Kind, "subject", event.Subject, "actor", event.Actor, "detail", event.Message)
			}
		}
		lastSequence = current.LastEventSequence()
	}
}

func (m *manager) serveAPI(ctx context.Context) error {
	handler := httpapi.NewServer(httpapi.Config{
		Credentials: m.Credentials, Replica: m.replica, Store: m.store, Watches: m.watches, Consistency: m.consistency,
		Archive: m.archive, Metrics: metrics.NewRegistry(m.sampleMetrics), GetSession: m.session.Load, Logger: m.Logger,
		Planner: remoteplan.NewHandler(func(ctx context.Context, position nodeapi.Position) admission.Input {
			current, _ := m.store.WaitUntil(ctx, func(current *state.State) bool { return current.Position().Compare(position) >= 0 })
			return admission.Input{State: current, Now: m.replica.GetTime(), Options: m.Admission}
		}),
	})
	defer handler.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", m.Node.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer listener.Close()
	server := httpserver.New(handler, m.Logger)
	server.ConnContext, server.TLSConfig = fence.AddConnectionToContext, m.Credentials.NewOptionalClientTLSConfig()
	server.HTTP2.MaxConcurrentStreams = replica.MaxStreamsPerConnection
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	m.Logger.Info("manager started", "id", m.Node.ID, "address", m.Node.ListenAddress, "raft_address", m.Node.RaftListenAddress)
	return fmt.Errorf("listen_address: %w", server.ServeTLS(fence.Listener{Listener: listener}, "", ""))
}

func (m *manager) sampleMetrics() metrics.Sample {
	current := m.store.Load()
	sample := metrics.Sample{
		HasLeader: m.replica.IsCurrent(), Term: m.replica.GetStatus().Term, AppliedIndex: current.Position().Index,
		WatchCount: m.watches.CountWatches(), CertificateExpiry: m.Credentials.Expiry(),
	}
	if session := m.session.Load(); session != nil {
		sample.Cluster, sample.Managers = new(session.BuildView(current)), m.describeManagers()
	}
	return sample
}
