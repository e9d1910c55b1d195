package manager

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/manager/consistency"
	"github.com/palomar-broadcast/treecast/internal/control/manager/httpapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const comparisonInterval = time.Second

// compareReplicas compares the state with those of the other managers, until ctx ends or a majority of them have another.
func (m *manager) compareReplicas(ctx context.Context) error {
	fetcher := newReportFetcher[consistency.Summary](m.Credentials, pki.AnyManager, httpapi.SummaryPath, comparisonInterval)
	defer fetcher.client.CloseIdleConnections()
	var loggedWarnings []string
	for {
		m.consistency.SetAlarms(m.listOwnAlarms())
		own, err := m.consistency.GetSummary()
		if err != nil {
			return err
		}
		addresses := m.listOtherAddresses()
		if err := m.consistency.Compare(own, fetcher.fetchReports(ctx, addresses), len(addresses)+1); err != nil {
			return err
		}
		warnings := m.consistency.ListWarnings(m.listMemberIDs())
		if len(warnings) > 0 && !slices.Equal(warnings, loggedWarnings) {
			m.Logger.Error("replicas have diverged", "warnings", warnings)
		}
		loggedWarnings = warnings
		if err := ctxtime.Sleep(ctx, comparisonInterval); err != nil {
			return err
		}
	}
}

// listOtherAddresses returns the API address of each other manager.
func (m *manager) listOtherAddresses() (addresses []string) {
	for _, member := range m.replica.ListMembers() {
		if member.ID != m.Node.ID {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func (m *manager) listMemberIDs() (ids []string) {
	for _, member := range m.replica.ListMembers() {
		ids = append(ids, member.ID)
	}
	return ids
}
