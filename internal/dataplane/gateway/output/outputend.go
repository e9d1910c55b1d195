package output

import (
	"hash/crc32"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// A move changes the sender of a URL if its owner does not get the lease, such as a drained standby. The gateway that gives the URL up then stops at its
// deadline, and tells its partner how far it has got (kindEndNotice). The partner keeps the messages that pass meanwhile, and continues from there.

// partnerEnd is the state of such a move at the gateway that gains the URL.
type partnerEnd struct {
	// position is zero until the notice has arrived.
	position streampos.Position
	backlog  playout.Backlog
}

// changesSender reports whether the waiting move would pass a URL from one gateway to the other if it completed now.
func (r *Receiver) changesSender() bool {
	return r.move.entry != nil && r.move.isOwner != r.site.isSending
}

// listGainedURLs returns the URLs that the waiting move would pass from the partner to this gateway.
func (r *Receiver) listGainedURLs() []string {
	switch move := &r.move; {
	case !r.changesSender():
		return nil
	case move.isOwner:
		return filterURLs(listMovedURLs(move.applied, move.entry), func(url string) bool { return slices.Contains(move.entry.URLs, url) })
	default:
		return listMovedURLs(move.entry, move.applied)
	}
}

// keepForGainedURLs takes the messages that the outputs of listGainedURLs would now get.
func (r *Receiver) keepForGainedURLs(now monotime.Time, messages []playout.Message) {
	if len(messages) > 0 && len(r.listGainedURLs()) > 0 {
		r.move.partnerEnd.backlog.Push(now, messages, r.computeBacklogLimit())
	}
}

// followGivingPartner takes a query or a notice. A query shows that the partner still sends the URL, so the move waits for its notice.
// It does not if this gateway gives a URL up too, because each would wait for the other.
func (r *Receiver) followGivingPartner(now monotime.Time, neighborID string, message startMessage) {
	isGained := slices.ContainsFunc(r.listGainedURLs(), func(url string) bool { return crc32.ChecksumIEEE([]byte(url)) == message.URLChecksum })
	switch {
	case !isGained || neighborID != r.site.lease.Entry.ID:
	case message.Kind == kindEndNotice:
		r.move.partnerEnd.position = message.Position
	case len(r.listCededOutputs())+len(r.listEnteringOutputs()) == 0:
		r.move.deadline = max(r.move.deadline, now.Add(maxProgressSkew))
	}
}

// continueOutput makes output start with the first message that the partner has not sent.
func (e *partnerEnd) continueOutput(now monotime.Time, output *Interval, timeline *streampos.Timeline) {
	e.backlog.DiscardWhile(func(position streampos.Position, _ monotime.Time) bool { return timeline.Covers(e.position, position) })
	output.Backlog, output.sentThrough = e.backlog.Clone(), e.position
	output.awaitPeer(now)
}
