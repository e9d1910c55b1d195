package leader

import (
	"context"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// CollectCredentialReports returns what each relay and gateway has last reported about credentials, by node id.
func (s *Session) CollectCredentialReports() map[string]nodeapi.CredentialReport {
	return s.buildInput(s.config.Store.Load(), "").CollectCredentialReports()
}

// SubmitPeriodicRequest commits request if it changes anything. If it does not, it sends no message to another node.
func (s *Session) SubmitPeriodicRequest(ctx context.Context, request admission.Request) {
	if decision, err := admission.Decide(s.buildInput(s.config.Store.Load(), ""), request); err != nil || decision.Command != nil {
		s.submitOwnRequest(ctx, Change{Request: request}, nil)
	}
}
