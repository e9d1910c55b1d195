package daemon

import (
	"context"
	"maps"
	"net/http"
	"path/filepath"
	"runtime"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/drivers"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/nativeio"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/poller"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// prepareGateway mounts the native protocol on routes, and returns the constructor
// of a gateway with the standard drivers.
func prepareGateway(ctx context.Context, routes *http.ServeMux, options Options, history *historyRecorder) func(*forwarding.Engine, *poller.Poller) node.Gateway {
	allDrivers, nativeDriver := drivers.New(options.Credentials, options.Logger)
	maps.Copy(allDrivers, options.Gateway.Drivers)
	routes.Handle(native.Path, nativeDriver)
	go closeRevokedConnections(ctx, nativeDriver, options.Credentials)
	gatewayOptions := options.Gateway
	gatewayOptions.Drivers, gatewayOptions.Logger = allDrivers, options.Logger
	gatewayOptions.Workers = sendpool.Options{MaxWorkerCount: max(runtime.NumCPU()-1, 1), ReserveProcessors: node.ReserveProcessors}
	checkpoints := checkpointFile{path: filepath.Join(options.Config.DataDirectory, checkpointFileName), logger: options.Logger}
	gatewayOptions.Checkpoint, gatewayOptions.SaveCheckpoint = checkpoints.load(), checkpoints.save
	selections := sourceStateFile[[]pipeline.SpentSelection]{path: filepath.Join(options.Config.DataDirectory, selectionFileName), logger: options.Logger}
	gatewayOptions.SpentSelections, gatewayOptions.SaveSpentSelections = selections.loadValue(), selections.startWriter(ctx)
	terms := sourceStateFile[uint32]{path: filepath.Join(options.Config.DataDirectory, termFileName), logger: options.Logger}
	gatewayOptions.PreviousTerm, gatewayOptions.SaveTerm = terms.loadValue(), terms.startWriter(ctx)
	return func(engine *forwarding.Engine, events *poller.Poller) node.Gateway {
		gatewayOptions.EventLoop, gatewayOptions.History = events, history.log
		history.gateway = gateway.New(engine, gatewayOptions)
		return history.gateway
	}
}

// closeRevokedConnections ends the native connections of each token that is revoked, until ctx ends.
func closeRevokedConnections(ctx context.Context, driver *nativeio.Driver, credentials *pki.Credentials) {
	for {
		changed := credentials.Changed()
		driver.SetAuthorizer(credentials.AuthorizeGrant)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
