package tablesync

import (
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxWatchLag is how long a node leaves it to its own watch to deliver what a neighbour already has.
	maxWatchLag = 2 * nodeapi.HeartbeatInterval
	// rejectionDelay is the time until a node again asks a neighbour whose table it has rejected.
	rejectionDelay = 5 * time.Second
)

// fetcher decides when to download one table from one neighbour.
type fetcher struct {
	// offered is the position at which the neighbour has the table, and fetched that of the last download.
	offered, fetched nodeapi.Position
	// awaited is the oldest offer that the node has not reached, and awaitedSince is when it came.
	awaited      nodeapi.Position
	awaitedSince monotime.Time
	retryAt      monotime.Time
	download     *download
}

// getFetchedPosition returns the position up to which the node has all that peer holds of its table.
func (r *Replica) getFetchedPosition(peer *neighbor) nodeapi.Position {
	return selectLater(r.position, peer.own.fetched)
}

func (r *Replica) pollFetchers(now monotime.Time, peer *neighbor) {
	if position := r.getFetchedPosition(peer); r.isDownloadDue(now, &peer.own, position) {
		if r.own.getTable() == nil {
			position = nodeapi.Position{} // An unsealed table has a position but no records.
		}
		peer.own.download = r.newDownload(now, request{IsForSenderTable: true, Since: position})
	}
	link, isNeighbor := r.installed.findLink(peer.id)
	if position := r.held[peer.id].getPosition(); !isNeighbor {
		peer.held.download = nil
	} else if r.isDownloadDue(now, &peer.held, position) {
		peer.held.download = r.newDownload(now, request{Since: position})
	}
	for _, download := range [...]*download{peer.own.download, peer.held.download} {
		if download == nil {
			continue
		}
		if due := download.pollRequest(now, 2*link.Delay); due != nil {
			r.sendMessage(peer, message{Request: due})
		}
	}
}

// isDownloadDue reports whether to start a download of a table that the node has at position.
func (r *Replica) isDownloadDue(now monotime.Time, f *fetcher, position nodeapi.Position) bool {
	if position.Compare(f.awaited) >= 0 {
		f.awaited, f.awaitedSince = f.offered, now
	}
	if f.download != nil || now < f.retryAt || position.Compare(f.offered) >= 0 {
		return false
	}
	return !r.IsCurrent() || now < r.expediteDeadline || now.Sub(min(f.awaitedSince, r.watch.receivedAt)) >= maxWatchLag
}

// expediteFetch asks the neighbours for their positions, at most once in each statusInterval.
func (r *Replica) expediteFetch(now monotime.Time) {
	if now < r.expediteDeadline {
		return
	}
	r.expediteDeadline = now.Add(statusInterval)
	for _, peer := range r.neighbors {
		peer.isStatusDue, peer.needsOffer = true, true
	}
}

func (r *Replica) newDownload(now monotime.Time, first request) *download {
	r.lastTransferID++
	first.TransferID = r.lastTransferID
	return &download{request: first, progressAt: now}
}

// receiveChunk gives a chunk to the download of f, if it has one, which fetches the table of owner.
func (r *Replica) receiveChunk(now monotime.Time, sender *neighbor, f *fetcher, owner string, received *chunk) {
	if f.download == nil {
		return
	}
	asked := f.download.request
	data, isDone := f.download.addChunk(now, received)
	if !isDone {
		return
	}
	if f.download = nil; data == nil {
		f.offered = nodeapi.Position{} // The neighbour has withdrawn its offer.
		return
	}
	position, err := r.mergeDownload(owner, data)
	// If a record has changed and changed back, the neighbour may have seen neither, and so has omitted it as old.
	if errors.Is(err, errIncompleteTable) && asked.Since != (nodeapi.Position{}) {
		f.download = r.newDownload(now, request{IsForSenderTable: asked.IsForSenderTable})
		return
	}
	if err != nil {
		f.retryAt = now.Add(rejectionDelay)
		r.reportError(fmt.Errorf("table of %s from %s: %w", owner, sender.id, err))
		return
	}
	f.fetched, r.output.NeedsSave = position, true
}

func (r *Replica) mergeDownload(owner string, data []byte) (nodeapi.Position, error) {
	var snapshot nodeapi.SealedTable
	if err := cbor.Unmarshal(data, &snapshot); err != nil {
		return nodeapi.Position{}, err
	}
	if snapshot.Owner != owner {
		return nodeapi.Position{}, fmt.Errorf("owner is %.80q", snapshot.Owner)
	}
	return snapshot.Position, r.mergeSnapshot(&snapshot)
}
