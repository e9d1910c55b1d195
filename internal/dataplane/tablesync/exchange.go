package tablesync

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// statusInterval is how often the two ends of a link compare positions. It becomes idleStatusInterval
	// once a node and its neighbours have agreed for statusRepeatTime, which outlasts the loss of several.
	statusInterval     = 250 * time.Millisecond
	statusRepeatTime   = recoverySampleCount * statusInterval
	idleStatusInterval = 2 * statusRepeatTime
)

// neighbor is the state of one open channel. Both ends have both tables, and each fetches what the other has newer.
type neighbor struct {
	id string
	// own fetches this node's table, and held the neighbour's.
	own, held fetcher
	// ownUpload serves this node's table, and heldUpload the neighbour's.
	ownUpload, heldUpload upload

	isStatusDue  bool
	statusSentAt monotime.Time
	// needsOffer makes the next status ask for one in return.
	needsOffer bool
	// echo is the neighbour's latest query.
	echo   uint64
	answer answer
	// hasStayedConnected is true if the channel has been open since the node was last current.
	hasStayedConnected bool
	// isLeaf is status.IsLeaf of the latest status.
	isLeaf bool
}

func (r *Replica) receiveFrame(now monotime.Time, sender *neighbor, body []byte) {
	var received message
	switch err := cbor.Unmarshal(body, &received); {
	case err != nil:
		r.reportError(fmt.Errorf("table frame from %s: %w", sender.id, err))
	case received.Status != nil:
		r.receiveStatus(now, sender, received.Status)
	case received.Request != nil && received.Request.IsForSenderTable:
		sender.heldUpload.request = received.Request
	case received.Request != nil:
		sender.ownUpload.request = received.Request
	case received.Chunk != nil:
		r.receiveChunk(now, sender, &sender.own, r.config.NodeID, received.Chunk)
		r.receiveChunk(now, sender, &sender.held, sender.id, received.Chunk)
	}
}

func (r *Replica) receiveStatus(now monotime.Time, sender *neighbor, received *status) {
	sender.own.offered, sender.held.offered = received.ReceiverTable, received.SenderTable
	sender.isLeaf = received.IsLeaf
	if r.installed.hasLink(sender.id) || r.own.getTable() == nil {
		r.clock.addNeighborSample(now, received)
	}
	if received.HasSwitched && r.config.IsGateway && received.SenderTable.Compare(r.position) > 0 {
		r.expediteFetch(now)
	}
	if received.Query != 0 {
		sender.echo, sender.isStatusDue = received.Query, true
	}
	if received.Echo == r.query.number && !sender.answer.isFinal() {
		sender.answer = answer{now, received.ReceiverTable, received.CatchUpPosition, received.IsHeld}
	}
}

// hasSamePositions reports whether the latest status of peer has offered both tables at the positions that the node has.
func (r *Replica) hasSamePositions(peer *neighbor) bool {
	return peer.own.offered == r.position && peer.held.offered == r.held[peer.id].getPosition()
}

// computeStatusDeadline returns when the node must next send its status to all neighbours.
func (r *Replica) computeStatusDeadline(now monotime.Time) monotime.Time {
	if now.Sub(r.disagreedAt) < statusRepeatTime {
		return r.statusSentAt.Add(statusInterval)
	}
	return r.statusSentAt.Add(idleStatusInterval)
}

func (r *Replica) pollNeighbor(now monotime.Time, peer *neighbor) {
	needsAnswer := !r.IsCurrent() && !peer.answer.isFinal()
	if peer.isStatusDue || (needsAnswer && now.Sub(peer.statusSentAt) >= pollInterval) {
		sent := &status{ReceiverTable: r.held[peer.id].getPosition(), Echo: peer.echo, IsLeaf: r.reachability.isLeaf, IsHeld: r.reachability.isHeld}
		if r.config.IsGateway {
			sent.CatchUpPosition = r.catchUpPosition
			sent.HasSwitched = r.takes.changedAt != 0 && now.Sub(r.takes.changedAt) <= statusInterval
		}
		if r.canOfferOwnTable(peer.id) {
			sent.SenderTable = r.position
		}
		if needsAnswer || peer.needsOffer {
			sent.Query = r.query.number
		}
		r.clock.fillStatus(now, sent)
		r.sendMessage(peer, message{Status: sent})
		peer.isStatusDue, peer.needsOffer, peer.statusSentAt = false, false, now
	}
	r.pollFetchers(now, peer)
	r.serveRequest(peer, &peer.heldUpload)
	r.serveRequest(peer, &peer.ownUpload)
}

// canOfferOwnTable requires a complete table, so that the neighbour's copy lacks no record that it should hold.
func (r *Replica) canOfferOwnTable(peer string) bool {
	return r.own.getTable() != nil && r.own.getPosition() == r.installed.position && r.installed.hasLink(peer)
}

func (r *Replica) serveRequest(peer *neighbor, served *upload) {
	received := served.request
	if served.request = nil; received == nil || received.TransferID < served.transferID {
		return
	}
	if received.TransferID > served.transferID {
		served.transferID, served.chunks = received.TransferID, slices.Collect(slices.Chunk(r.encodeSnapshot(peer.id, received), chunkSize))
	}
	for _, answer := range served.listChunks(received.ChunkIndices) {
		r.sendMessage(peer, message{Chunk: answer})
	}
}

// encodeSnapshot returns what peer has requested, or nil if the node cannot give it.
func (r *Replica) encodeSnapshot(peer string, received *request) []byte {
	isNew := func(record nodeapi.Record) bool { return record.SealedAt.Compare(received.Since) > 0 }
	switch held := r.held[peer].getTable(); {
	case received.IsForSenderTable && held != nil:
		return r.encode(held.BuildSnapshot(isNew))
	case !received.IsForSenderTable && r.canOfferOwnTable(peer):
		return r.encode(r.own.getTable().BuildSnapshot(func(record nodeapi.Record) bool {
			entry, isStream := r.installed.entries[record.Version.Number]
			return isNew(record) && (!isStream || r.config.IsGateway || entry.stream.HasNeighbor(peer))
		}))
	}
	return nil
}

func (r *Replica) sendMessage(peer *neighbor, sent message) {
	r.output.Frames = append(r.output.Frames, Frame{peer.id, r.encode(sent)})
}

func (r *Replica) encode(value any) []byte {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		r.reportError(err)
	}
	return encoded
}
