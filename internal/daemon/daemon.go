// Package daemon assembles the process of a relay or a gateway: the event loop,
// the agent that connects to the managers, the control endpoint and the metrics.
package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/spool"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/logqueue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const dataDirectoryMode = 0o700

// Options describes a relay or gateway. Config, Credentials and Logger are required.
type Options struct {
	Config      *config.Node
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// Period, Listen, OnEvent, OnLateness and PayloadMode are those of node.Options.
	Period      time.Duration
	Listen      udpbatch.ListenFunc
	OnEvent     func(forwarding.Event)
	OnLateness  func(deadline, now monotime.Time)
	PayloadMode streamkey.Mode
	// ShardCount and CoreCount are also those of node.Options.
	ShardCount, CoreCount int
	// Gateway configures a gateway. Its Drivers are added to the standard ones.
	Gateway pipeline.Options
	// OnStart, if set, is called once the event loop runs. It must not block.
	OnStart func(*node.Node)
}

// Run serves as the node of options.Config until ctx ends or a listener fails.
// It tunes the Go runtime for that job, so it should have the process to itself.
func Run(ctx context.Context, options Options) error {
	if err := os.MkdirAll(options.Config.DataDirectory, dataDirectoryMode); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	node.TuneRuntime()
	logger, stopLogging := logqueue.Start(options.Logger)
	defer stopLogging()
	options.Logger = logger

	routes, nodeOptions := http.NewServeMux(), buildNodeOptions(options)
	history, finishes := newHistoryRecorder(), agent.NewFinishQueue()
	options.Gateway.Finishes = finishes
	history.observeNode(&nodeOptions)
	if options.Config.Role == pki.RoleGateway {
		nodeOptions.NewGateway = prepareGateway(ctx, routes, options, history)
	}
	dataPlane, err := node.New(nodeOptions)
	if err != nil {
		return err
	}
	if options.Config.Role == pki.RoleRelay {
		routes.Handle(witness.Path, options.Credentials.RequireManager(witness.NewHandler(dataPlane.GetInstalledPosition)))
	}
	routes.Handle("GET "+nodeapi.CredentialsPath, options.Credentials.NewReportHandler())
	history.Node = dataPlane
	return runServices(ctx, options, history, finishes, routes)
}

func buildNodeOptions(options Options) node.Options {
	credentials := options.Credentials
	return node.Options{
		ID: options.Config.ID, Address: options.Config.ListenAddress,
		Identity: link.Identity{GetKey: credentials.GetLinkIdentity, VerifyPeer: credentials.VerifyLinkPeer},
		Period:   options.Period, Listen: options.Listen, OnEvent: options.OnEvent, Logger: options.Logger,
		OnLateness: options.OnLateness, PayloadMode: options.PayloadMode, ShardCount: options.ShardCount, CoreCount: options.CoreCount,
	}
}

// runServices runs the event loop, the agent, the history and the HTTP servers, and stops all when one fails.
func runServices(ctx context.Context, options Options, history *historyRecorder, finishes *agent.FinishQueue, routes *http.ServeMux) error {
	settings, dataPlane := options.Config, history.Node
	managerAgent := newAgent(options, history, finishes)
	addTableRoutes(routes, options, managerAgent)
	history.agent = managerAgent
	history.spool = spool.New(spool.Options{Path: filepath.Join(settings.DataDirectory, spoolFileName), Upload: managerAgent.UploadHistory, Logger: options.Logger})
	monitor := &monitor{history: history, node: dataPlane, agent: managerAgent, getCertificateExpiry: options.Credentials.Expiry}
	monitor.addHealthRoutes(routes)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return dataPlane.Run(ctx) })
	group.Go(func() error {
		history.run(ctx)
		return nil
	})
	group.Go(func() error {
		history.loopAlarm.run(ctx, dataPlane)
		return nil
	})
	group.Go(func() error {
		managerAgent.Run(ctx)
		return nil
	})
	group.Go(func() error {
		return serveHTTP(ctx, settings.ListenAddress, options.Credentials.NewOptionalClientTLSConfig(), routes, options.Logger)
	})
	if settings.MetricsAddress != "" {
		group.Go(func() error {
			return serveHTTP(ctx, settings.MetricsAddress, nil, monitor.newMetricsRoutes(), options.Logger)
		})
	}
	options.Logger.Info("node is running", "id", settings.ID, "role", settings.Role, "address", dataPlane.Address())
	if options.OnStart != nil {
		options.OnStart(dataPlane)
	}
	return group.Wait()
}

func newAgent(options Options, dataPlane *historyRecorder, finishes *agent.FinishQueue) *agent.Agent {
	urls := make([]string, len(options.Config.Managers))
	for index, manager := range options.Config.Managers {
		urls[index] = "https://" + manager.Address
	}
	return agent.New(agent.Options{
		Node: dataPlane, ManagerURLs: urls, DataDirectory: options.Config.DataDirectory, Logger: options.Logger,
		Client: agent.NewClient(options.Credentials), Credentials: options.Credentials, Finishes: finishes,

		Replica:     tablesync.Config{NodeID: options.Config.ID, IsGateway: options.Config.Role == pki.RoleGateway, Credentials: options.Credentials},
		TableEvents: dataPlane.OpenTableChannel(), SetLinkTests: dataPlane.SetLinkTests,
	})
}
