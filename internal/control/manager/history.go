package manager

import (
	"cmp"
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/history"
	"github.com/palomar-broadcast/treecast/internal/control/manager/httpapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	historyFileName     = "history.db"
	defaultHistoryMaxMB = 16_000
	// archiveInterval lets a burst of changes share one comparison of the streams.
	archiveInterval = 100 * time.Millisecond

	// maxEventBatchSize and maxVersionWriteSize bound one write, and maxVersionBatchCount the changes that wait for a history which cannot be written.
	maxEventBatchSize    = 5000
	maxVersionWriteSize  = 1000
	maxVersionBatchCount = 10_000
)

func (m *manager) openArchive() (err error) {
	limits := archive.Limits{Retention: api.HistoryRetention, MaxSize: int64(cmp.Or(m.Node.HistoryMaxMB, defaultHistoryMaxMB)) * 1e6, GetTime: m.replica.GetTime}
	if m.database, err = archive.OpenDatabase(filepath.Join(m.Node.DataDirectory, historyFileName), limits, m.Logger); err != nil {
		return err
	}
	// While this replica's disk lags, each node's upload asks the peers. With HTTP/1 most of those calls would need a TLS handshake.
	transport := httpapi.NewReplicaTransport(m.Credentials)
	m.archive = archive.New(archive.Config{Database: m.database, ListPeers: m.listArchivePeers, Client: &http.Client{Transport: transport}, Logger: m.Logger})
	return nil
}

func (m *manager) listArchivePeers() (peers []archive.Peer) {
	statuses := m.replica.GetStatus().Members
	for _, member := range m.replica.ListMembers() {
		isUnreachable := slices.ContainsFunc(statuses, func(status api.ManagerStatus) bool {
			return status.ID == member.ID && status.State == api.ManagerUnreachable
		})
		if member.ID != m.Node.ID {
			peers = append(peers, archive.Peer{ID: member.ID, URL: "https://" + member.Address, IsUnreachable: isUnreachable})
		}
	}
	return peers
}

// archiveEvents copies the applied events to this replica's database and calls releaseStoredDiffs, until ctx ends. Every replica does that for itself.
func (m *manager) archiveEvents(ctx context.Context) {
	for lastSequence := uint64(0); ctxtime.Sleep(ctx, time.Second) == nil; {
		for events := m.store.TakeEventsAfter(lastSequence, maxEventBatchSize); len(events) > 0; events = m.store.TakeEventsAfter(lastSequence, maxEventBatchSize) {
			if err := m.database.Put(ctx, history.EncodeEvents(events)); err != nil {
				if ctx.Err() == nil {
					m.Logger.Error("cannot store events in the history", "error", err)
				}
				break
			}
			lastSequence = events[len(events)-1].Sequence
		}
		m.releaseStoredDiffs()
	}
}

// releaseStoredDiffs keeps only the changes of streams that this replica would have to store if it became the leader.
func (m *manager) releaseStoredDiffs() {
	isStored, err := history.FindStoredDiffs(m.archive, m.store.ListAppliedDiffs())
	if err != nil {
		m.Logger.Warn("cannot read the history of the streams", "error", err)
		return
	}
	m.store.ReleaseAppliedDiffs(func(diff *state.AppliedDiff) bool { return isStored[diff] })
}

// archiveStreams stores each change of a stream or of the links, until ctx ends. Only the leader does that, because only its state is never late.
func (m *manager) archiveStreams(ctx context.Context) {
	var catalog history.Catalog
	var linkCatalog history.LinkCatalog
	var writer sync.WaitGroup
	defer writer.Wait()
	backfill, err := history.BackfillVersions(ctx, m.archive, m.store.Load(), m.store.ListAppliedDiffs(), m.replica.GetTime())
	if err != nil {
		m.Logger.Warn("cannot read the history of the streams", "error", err)
	}
	batches := make(chan []archive.Entry, maxVersionBatchCount)
	writer.Go(func() { m.storeVersions(ctx, backfill, batches) })
	for ; ctx.Err() == nil; _ = ctxtime.Sleep(ctx, archiveInterval) {
		applied, now := m.store.Load(), m.replica.GetTime()
		if entries := append(catalog.Update(now, applied), linkCatalog.Update(now, applied)...); len(entries) > 0 {
			select {
			case batches <- entries:
			case <-ctx.Done():
			}
		}
		// The catalog also renews the versions of streams that do not change.
		waitContext, cancel := context.WithTimeout(ctx, time.Minute)
		m.store.WaitUntil(waitContext, func(current *state.State) bool { return current != applied })
		cancel()
	}
}

// storeVersions writes pending and then each of batches to the archive, until ctx ends. It repeats a write that fails.
func (m *manager) storeVersions(ctx context.Context, pending []archive.Entry, batches <-chan []archive.Entry) {
	for ctx.Err() == nil {
		for len(pending) == 0 || (len(batches) > 0 && len(pending) < maxVersionWriteSize) {
			select {
			case batch := <-batches:
				pending = append(pending, batch...)
			case <-ctx.Done():
				return
			}
		}
		count := min(len(pending), maxVersionWriteSize)
		if err := m.archive.Put(ctx, pending[:count]); err == nil {
			pending = pending[count:]
		} else if ctxtime.Sleep(ctx, time.Second) == nil {
			m.Logger.Warn("cannot replicate the history of changed streams", "error", err)
		}
	}
}
