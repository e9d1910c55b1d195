package daemon

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

// monitor serves a node's health and metrics.
type monitor struct {
	node                 *node.Node
	agent                *agent.Agent
	history              *historyRecorder
	getCertificateExpiry func() time.Time
}

// addHealthRoutes adds the two checks. A node is healthy while its event loop runs.
func (m *monitor) addHealthRoutes(routes *http.ServeMux) {
	routes.Handle("GET "+api.HealthPath, m.newCheckHandler(func(node.Status) error { return nil }))
	routes.Handle("GET "+api.ReadinessPath, m.newCheckHandler(checkReadiness))
}

func (m *monitor) newCheckHandler(check func(node.Status) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		status, err := m.node.GetStatus(request.Context())
		if err == nil {
			err = check(status)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// checkReadiness requires a table and a link that is up. It does not require a
// manager, because a node forwards without one (P4).
func checkReadiness(status node.Status) error {
	if status.Installed == (nodeapi.Position{}) {
		return errors.New("no table is installed")
	}
	reasons := make([]string, len(status.Links))
	for index, link := range status.Links {
		if link.Up && status.IsHeld {
			return errors.New("no manager or neighbour has confirmed that the table is current")
		}
		if link.Up {
			return nil
		}
		reasons[index] = link.DownReason
	}
	return fmt.Errorf("no link is up: %s", strings.Join(reasons, ", "))
}
