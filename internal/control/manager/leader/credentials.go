package leader

import (
	"context"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// CollectCredentialReports returns what each relay and gateway has last reported about credentials, by node id.
func (s *Session) CollectCredentialReports() map[string]nodeapi.CredentialReport {
	reports := map[string]nodeapi.CredentialReport{}
	if in := s.buildInput(s.config.Store.Load(), ""); in.Health != nil {
		for node := range topology.NodeIndex(in.State.Graph().NodeCount()) {
			report, _ := in.Health.GetReport(node)
			reports[in.State.Graph().NodeID(node)] = report.Credentials
		}
	}
	return reports
}

// SubmitPeriodicRequest commits request if it changes anything. If it does not, it sends no message to another node.
func (s *Session) SubmitPeriodicRequest(ctx context.Context, request admission.Request) {
	if decision, err := admission.Decide(s.buildInput(s.config.Store.Load(), ""), request); err != nil || decision.Command != nil {
		s.submitOwnRequest(ctx, request, nil)
	}
}
