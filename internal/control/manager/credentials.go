package manager

import (
	"context"
	"maps"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/certificate"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const reviewInterval = time.Second

// followRevocations gives the revocations of the applied state to the manager's credentials, until ctx ends.
func (m *manager) followRevocations(ctx context.Context) {
	for applied := m.store.Load(); ctx.Err() == nil; {
		m.Credentials.AddRevocations(applied.GetRevocations())
		applied = applied.CloneTables() // This keeps no old ledger in memory during the wait.
		applied, _ = m.store.WaitUntil(ctx, func(current *state.State) bool { return current.HasOtherRevocations(applied) })
	}
}

// reviewCredentials reviews the revocations and the certificates at once and then periodically, until ctx ends.
func (m *manager) reviewCredentials(ctx context.Context, session *leader.Session) {
	fetcher := newReportFetcher[nodeapi.CredentialReport](m.Credentials, pki.AnyManager, nodeapi.CredentialsPath, reviewInterval)
	defer fetcher.client.CloseIdleConnections()
	for ctx.Err() == nil {
		review := admission.ReviewRevocations{Reports: session.CollectCredentialReports(), Signer: m.Credentials}
		maps.Copy(review.Reports, fetcher.fetchReports(ctx, m.listOtherAddresses()))
		review.Reports[m.Node.ID] = m.Credentials.BuildReport()
		// The membership may have changed during the fetch.
		review.MemberIDs = m.listMemberIDs()
		if m.replica.ReleaseWitnesses(ctx, review.ListLostNodes(m.store.Load())...) == nil {
			session.SubmitPeriodicRequest(ctx, review)
		}
		session.SubmitPeriodicRequest(ctx, admission.CommandFunc(func(in admission.Input) *state.Command {
			return certificate.Review(in.Now, in.State, review.MemberIDs, review.Reports)
		}))
		_ = ctxtime.Sleep(ctx, reviewInterval) // The loop checks ctx.
	}
}

// fetchPeerRevocations asks the other members for their revocations while this replica has no leader. Its
// own state may be so old that it trusts a revoked manager, or rejects a leader that was removed and added again.
func (m *manager) fetchPeerRevocations(ctx context.Context) {
	fetcher := newReportFetcher[nodeapi.CredentialReport](m.Credentials, pki.AnyManager, nodeapi.CredentialsPath, reviewInterval)
	defer fetcher.client.CloseIdleConnections()
	for ctxtime.Sleep(ctx, reviewInterval) == nil {
		if m.replica.IsCurrent() {
			continue
		}
		for _, report := range fetcher.fetchReports(ctx, m.listOtherAddresses()) {
			for _, list := range report.Revocations {
				m.Credentials.EnforceRevocations(list)
			}
		}
	}
}
