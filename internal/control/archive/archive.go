package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// copyCount is the number of replicas that must store a write.
	copyCount = 2
	// commitInterval lets the writes of many nodes share one transaction, so that they take little of the Raft log's disk.
	commitInterval = 250 * time.Millisecond
)

// Peer is another replica.
type Peer struct {
	ID, URL string
	// IsUnreachable saves each call to the peer from waiting for its timeout.
	IsUnreachable bool
}

// Config holds the parameters of New. Every field is required.
type Config struct {
	Database  *Database
	ListPeers func() []Peer
	Client    *http.Client
	Logger    *slog.Logger
}

// Archive is the map as all replicas together hold it. It is safe for concurrent use.
type Archive struct {
	config Config
	writes chan write
	// repairer admits one repair or pull at a time, because both move the cursors of the peers.
	repairer *semaphore.Weighted
	progress catchUpProgress
}

type write struct {
	entries []Entry
	result  chan<- error
}

// New returns an Archive. Its Put succeeds only while Run runs.
func New(config Config) *Archive {
	return &Archive{config: config, writes: make(chan write), repairer: semaphore.NewWeighted(1)}
}

// Run commits writes, repairs this replica and deletes its old entries, until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer a.config.Client.CloseIdleConnections()
	defer tasks.Wait()
	tasks.Go(func() { a.repairPeriodically(ctx) })
	tasks.Go(func() { a.config.Database.EnforceLimits(ctx, a.config.Logger) })
	for {
		select {
		case first := <-a.writes:
			a.commitBatch(ctx, first)
			_ = ctxtime.Sleep(ctx, commitInterval) // The loop checks ctx.
		case <-ctx.Done():
			return
		}
	}
}

// GetHorizon is Database.GetHorizon of this replica, or that of its peers when they filled its empty disk, whichever is later.
func (a *Archive) GetHorizon() int64 {
	database := a.config.Database
	return max(database.GetHorizon(), min(database.inheritedHorizon.Load(), database.limits.GetTime().UnixNano()))
}

// Put returns nil once two replicas have stored entries, or the only one. After an error, one may still have them.
func (a *Archive) Put(ctx context.Context, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	result := make(chan error, 1)
	select {
	case a.writes <- write{entries, result}:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// commitBatch commits first and every other write that is waiting.
func (a *Archive) commitBatch(ctx context.Context, first write) {
	entries, results := slices.Clip(first.entries), []chan<- error{first.result}
	for hasMore := true; hasMore && len(entries) < maxBatchSize; {
		select {
		case next := <-a.writes:
			entries, results = append(entries, next.entries...), append(results, next.result)
		default:
			hasMore = false
		}
	}
	err := a.replicate(ctx, entries)
	for _, result := range results {
		result <- err
	}
}

// replicate does not wait for the slower replicas, so one stalled disk delays no write.
func (a *Archive) replicate(ctx context.Context, entries []Entry) error {
	peers, batchID := a.config.ListPeers(), rand.Uint64()
	results := make(chan error, 1+len(peers))
	go func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		results <- a.config.Database.putBatch(ctx, batchID, entries)
	}()
	for _, peer := range peers {
		go func() {
			_, err := a.callPeer(ctx, peer, request{Entries: entries, BatchID: batchID})
			results <- err
		}()
	}
	return waitForCopies(results)
}

// waitForCopies returns nil once copyCount replicas have succeeded, or all if there are fewer. results has a capacity of one for each replica.
func waitForCopies(results <-chan error) error {
	var failures []error
	storedCount, requiredCount := 0, min(copyCount, cap(results))
	for storedCount < requiredCount && storedCount+len(failures) < cap(results) {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else {
			storedCount++
		}
	}
	if storedCount == requiredCount {
		return nil
	}
	return fmt.Errorf("%d replicas stored the entries, %d must: %w", storedCount, requiredCount, errors.Join(failures...))
}

// Scan is Database.Scan for the union of the replicas that answer. It fails only if none does.
func (a *Archive) Scan(ctx context.Context, ranges []Range) ([][]Entry, error) {
	results, err := a.config.Database.Scan(ranges)
	call := request{Ranges: ranges}
	for _, entries := range results {
		call.Digests = append(call.Digests, computeDigest(entries))
	}
	peers := a.config.ListPeers()
	answers := make([]response, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			if answer, err := a.callPeer(ctx, peer, call); err == nil && len(answer.Results) == len(ranges) {
				answers[index] = answer
			}
		})
	}
	calls.Wait()
	for _, answer := range answers {
		for index, entries := range answer.Results {
			results[index], err = mergeEntries(results[index], entries), nil
		}
	}
	return results, err
}

// ScanLocally is Database.Scan of this replica.
func (a *Archive) ScanLocally(ranges []Range) ([][]Entry, error) {
	return a.config.Database.Scan(ranges)
}

// ServeHTTP answers the calls of the other replicas.
func (a *Archive) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	serveRequest(writer, call, func(ctx context.Context, decoded request) (response, error) {
		if len(decoded.PullSourceIDs) > 0 {
			return response{}, a.pullFromPeers(ctx, decoded.PullSourceIDs)
		}
		return a.config.Database.answerRequest(ctx, decoded)
	})
}
