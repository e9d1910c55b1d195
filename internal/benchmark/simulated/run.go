package simulated

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

var discardLogger = slog.New(slog.DiscardHandler)

// Options selects what a node does besides its watch and its reports.
type Options struct {
	// SavesTables makes the agent save its table with fsync.
	SavesTables bool
	// IsWitness makes a relay serve the witness protocol.
	IsWitness bool
	// IsOnAir makes the node measure and record each of its streams as if it flowed.
	IsOnAir bool
}

// AddNode adds the relay or gateway of settings to the network. The caller must call run, which serves
// the node until ctx ends. Its neighbours then report their links to it down.
func (n *Network) AddNode(settings *config.Node, managerURLs []string, options Options) (run func(ctx context.Context) error, err error) {
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return nil, err
	}
	added := &node{network: n, id: settings.ID, isOnAir: options.IsOnAir, changes: make(chan struct{}, 1)}
	agentOptions := agent.Options{
		Node: added, ManagerURLs: managerURLs, Logger: discardLogger, Client: agent.NewClient(credentials), Credentials: credentials,
		Replica: tablesync.Config{NodeID: settings.ID, IsGateway: settings.Role == pki.RoleGateway, Credentials: credentials},
	}
	if options.SavesTables {
		agentOptions.DataDirectory = settings.DataDirectory
		if err := os.MkdirAll(settings.DataDirectory, 0o700); err != nil {
			return nil, err
		}
	}
	n.nodes.Store(added.id, added)
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		defer agentOptions.Client.CloseIdleConnections()
		defer tasks.Wait()
		defer n.removeNode(added)
		defer cancel()
		nodeAgent := agent.New(agentOptions)
		tasks.Go(func() { nodeAgent.Run(ctx) })
		if options.IsOnAir {
			tasks.Go(func() { added.uploadHistory(ctx, nodeAgent) })
		}
		if options.IsWitness && settings.Role == pki.RoleRelay {
			return added.serveWitness(ctx, settings.ListenAddress, credentials)
		}
		<-ctx.Done()
		return nil
	}, nil
}

func (n *Network) removeNode(removed *node) {
	n.nodes.Delete(removed.id)
	removed.signalNeighbors()
}

func (n *node) serveWitness(ctx context.Context, address string, credentials *pki.Credentials) error {
	server := &http.Server{
		Addr: address, Handler: witness.NewHandler(n.getPosition), TLSConfig: credentials.NewServerTLSConfig(pki.RoleManager),
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServeTLS("", ""); ctx.Err() == nil {
		return fmt.Errorf("witness %s: %w", n.id, err)
	}
	return nil
}
