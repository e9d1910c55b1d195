package daemon

import (
	"context"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/nativeio"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// credentialedNode is the node that the agent serves. It passes the revocations of each
// table to the credentials, and adds the state of the credentials to each report.
type credentialedNode struct {
	*node.Node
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
