package manager

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	reviewInterval = time.Second
	// maxCredentialReportBytes holds about 800,000 revoked tokens.
	maxCredentialReportBytes = 16 << 20
)

// followRevocations gives the revocations of the applied state to the manager's credentials, until ctx ends.
func (m *manager) followRevocations(ctx context.Context) {
	for applied := m.store.Load(); ctx.Err() == nil; {
		m.Credentials.AddRevocations(applied.GetRevocations())
		applied = applied.CloneTables() // This keeps no old ledger in memory during the wait.
		applied, _ = m.store.WaitUntil(ctx, func(current *state.State) bool { return current.HasOtherRevocations(applied) })
	}
}

// reviewCredentials submits admission.ReviewCredentials at once and then periodically, until ctx ends.
func (m *manager) reviewCredentials(ctx context.Context, session *leader.Session) {
	fetcher := newReportFetcher(m.Credentials, reviewInterval)
	defer fetcher.client.CloseIdleConnections()
	for ctx.Err() == nil {
		review := admission.ReviewCredentials{Reports: session.CollectCredentialReports(), Signer: m.Credentials}
		var addresses []string
		for _, member := range m.replica.ListMembers() {
			if member.ID != m.Node.ID {
				addresses = append(addresses, member.Address)
			}
		}
		maps.Copy(review.Reports, fetcher.fetchReports(ctx, addresses))
		review.Reports[m.Node.ID] = m.Credentials.BuildReport()
		// The membership may have changed during the fetch.
		for _, member := range m.replica.ListMembers() {
			review.MemberIDs = append(review.MemberIDs, member.ID)
		}
		session.SubmitPeriodicRequest(ctx, review)
		_ = ctxtime.Sleep(ctx, reviewInterval) // The loop checks ctx.
	}
}

// reportFetcher is the client of nodeapi.CredentialsPath.
type reportFetcher struct {
	credentials *pki.Credentials
	client      *http.Client
}

func newReportFetcher(credentials *pki.Credentials, timeout time.Duration) reportFetcher {
	// Any node of the cluster may answer. Its certificate tells whose report it is.
	transport := credentials.NewTransport(pki.AnyNode, timeout, timeout)
	return reportFetcher{credentials, &http.Client{Transport: transport, Timeout: timeout}}
}

// fetchReports returns the reports of the nodes at addresses that answer in time, by node id.
func (f reportFetcher) fetchReports(ctx context.Context, addresses []string) map[string]nodeapi.CredentialReport {
	reports := map[string]nodeapi.CredentialReport{}
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for _, address := range addresses {
		fetches.Go(func() {
			if nodeID, report, err := f.fetchReport(ctx, address); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[nodeID] = report
			}
		})
	}
	fetches.Wait()
	return reports
}

func (f reportFetcher) fetchReport(ctx context.Context, address string) (nodeID string, report nodeapi.CredentialReport, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+nodeapi.CredentialsPath, nil)
	if err != nil {
		return "", report, err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return "", report, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", report, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	node, err := f.credentials.AuthenticatePeer(response.TLS)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(response.Body, maxCredentialReportBytes)).Decode(&report)
	}
	return node.ID, report, err
}
