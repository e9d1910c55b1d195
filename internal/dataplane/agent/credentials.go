package agent

import (
	"context"
	"errors"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

var errUntrustedTables = errors.New("the node's tables were sealed for another key, or by a manager that it no longer trusts")

// credentialedNode passes the revocations of each table to credentials, and adds their state to each report.
type credentialedNode struct {
	Node
	credentials *pki.Credentials
}

func (n credentialedNode) Apply(ctx context.Context, update *nodeapi.Update) error {
	if update.Snapshot {
		n.credentials.AddRevocations(update.Revocations)
	}
	return n.Node.Apply(ctx, update)
}

func (n credentialedNode) BuildReport(ctx context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	report, err := n.Node.BuildReport(ctx, hasMeasurements)
	if err == nil {
		report.Credentials = n.credentials.BuildReport()
	}
	return report, err
}

// waitUntilTablesAreUntrusted returns errUntrustedTables once a change of the credentials has made the
// tables of the watch useless after a restart, or nil when ctx ends. A new watch then gets them sealed again.
func (a *Agent) waitUntilTablesAreUntrusted(ctx context.Context, changed <-chan struct{}) error {
	for {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
		changed = a.options.Credentials.Changed()
		a.mutex.Lock()
		isUntrusted := a.replica.HasUntrustedTables()
		a.mutex.Unlock()
		if isUntrusted {
			return errUntrustedTables
		}
	}
}
