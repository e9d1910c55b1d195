package daemon

import (
	"net/http"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

// prepareGateway mounts the native protocol on routes, and returns the constructor
// of a gateway with the standard drivers.
func prepareGateway(routes *http.ServeMux, options Options) func(*forwarding.Engine) node.Gateway {
	gatewayOptions := options.Gateway
	gatewayOptions.Logger = options.Logger
	return func(engine *forwarding.Engine) node.Gateway { return gateway.New(engine, gatewayOptions) }
}
