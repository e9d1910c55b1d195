package daemon

import (
	"encoding/json"
	"net/http"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// addTableRoutes serves the node's table to the managers. A restore compares it with its backup, because they may have lost every later state.
func addTableRoutes(routes *http.ServeMux, options Options, source *agent.Agent) {
	addRoute := func(path string, selectDocument func(*nodeapi.Update) any) {
		routes.Handle("GET "+path, options.Credentials.RequireManager(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			table := source.BuildTable()
			if options.Config.Role == pki.RoleRelay {
				table.Streams = nil
			}
			_ = json.NewEncoder(response).Encode(selectDocument(table)) // A write fails only if the client has gone.
		})))
	}
	addRoute(nodeapi.InstalledTablePath, func(table *nodeapi.Update) any { return table })
	addRoute(nodeapi.InstalledStreamsPath, func(table *nodeapi.Update) any { return table.Streams })
}
