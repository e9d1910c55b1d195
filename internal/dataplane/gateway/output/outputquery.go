package output

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// A lease does not order the two gateways' outputs of a URL that moves if one has restarted, if the move is between their own keys, or after
// a takeover. The one that gives the URL up therefore asks its partner, on their link, with which message its output starts, and ends ahead of that.

// The kinds are below the first byte of any heartbeat, so an older build ignores them.
const (
	kindStartQuery = iota + 1
	kindStartResponse
	// kindEndNotice is the last query for a URL whose sender changes (outputend.go). Its Position is how far the URL has got.
	kindEndNotice
)

// maxStartFrameCount bounds the frames that wait for a Step. A query is repeated.
const maxStartFrameCount = 1024

// startMessage is the body of a routed frame. The Position of a query is how far a URL that moves to the site's key has got, or zero.
type startMessage struct {
	Kind                uint8
	Stream, URLChecksum uint32
	Position            streampos.Position
}

type startFrame struct {
	startMessage
	path []byte
}

func (m startMessage) findOutput(outputs []*Interval) *Interval {
	for _, output := range outputs {
		if crc32.ChecksumIEEE([]byte(output.URL)) == m.URLChecksum {
			return output
		}
	}
	return nil
}

func (r *Receiver) sendStartMessage(now monotime.Time, neighborID string, message startMessage) {
	body, _ := binary.Append(nil, binary.BigEndian, message) // it fails only for a type without a fixed size
	r.env.Engine.SendRouted(now, neighborID, wire.FormatPath([]string{r.env.Engine.GetNodeID(), neighborID}), body)
}

// ReceiveRouted reports whether body is a startMessage.
func (s *Set) ReceiveRouted(path, body []byte) bool {
	if len(body) == 0 || body[0] > kindEndNotice {
		return false
	}
	var message startMessage
	if _, err := binary.Decode(body, binary.BigEndian, &message); err == nil && len(s.startFrames) < maxStartFrameCount {
		s.startFrames = append(s.startFrames, startFrame{message, bytes.Clone(path)})
	}
	return true
}

// HandleStartFrames answers the frames that ReceiveRouted has kept.
func (s *Set) HandleStartFrames(now monotime.Time, findReceiver func(number uint32) *Receiver) {
	for _, frame := range s.startFrames {
		r := findReceiver(frame.Stream)
		if r == nil {
			continue
		}
		for neighborID := range r.env.Engine.IterateNeighbors() {
			switch {
			case !bytes.Equal(frame.path, wire.FormatPath([]string{neighborID, r.env.Engine.GetNodeID()})):
			case frame.Kind == kindStartQuery, frame.Kind == kindEndNotice:
				r.followGivingPartner(now, neighborID, frame.startMessage)
				r.answerStartQuery(now, neighborID, frame.startMessage)
			case frame.Kind == kindStartResponse:
				r.acceptStartResponse(now, frame.startMessage)
			}
		}
	}
	s.startFrames = nil
}

// answerStartQuery sends nothing until the output has a message.
func (r *Receiver) answerStartQuery(now monotime.Time, neighborID string, message startMessage) {
	var start streampos.Position
	if output := message.findOutput(r.timedOutputs); output != nil && output.transfer == nil && message.Position.Epoch == 0 {
		buffered, _ := r.playout.FindFirstMessage(output.start)
		if start = cmp.Or(output.firstPosition, buffered); output.isDisplacedBy(now.Add(2 * maxRepeatTime)) {
			start = streampos.New(r.position.Epoch, 0) // The partner does not know the taker, and must stop ahead of its cut.
		}
	} else if r.site != nil && neighborID == r.site.lease.Entry.ID && message.Position.Epoch != 0 {
		if output := message.findOutput(r.site.outputs); output != nil {
			start, output.sentThrough = output.firstPosition, message.Position
		}
	}
	if message.Kind, message.Position = kindStartResponse, start; start.Epoch != 0 && !r.env.IsHeld {
		r.sendStartMessage(now, neighborID, message)
	}
}

// acceptStartResponse keeps the first response, unless a later one names the start of an epoch because of a take.
func (r *Receiver) acceptStartResponse(now monotime.Time, message startMessage) {
	output := message.findOutput(r.listQueryingOutputs())
	if output == nil || (output.partnerStart.Epoch != 0 && (output.partnerStart.Offset == 0 || message.Position.Offset != 0)) {
		return
	}
	if output.partnerStart = message.Position; output.transfer == nil {
		r.move.deadline = max(r.move.deadline, now.Add(r.playout.GetLatency()+plan.MaxGap))
	}
}

// listCededOutputs returns the site's outputs that a waiting move gives only to the partner.
func (r *Receiver) listCededOutputs() []*Interval {
	if r.move.entry == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.site.outputs), func(output *Interval) bool { return !isCeded(r.move.entry, output.URL) })
}

// listEnteringOutputs returns the outputs of this gateway that a waiting move gives to the site.
func (r *Receiver) listEnteringOutputs() []*Interval {
	if r.move.entry == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.timedOutputs), func(output *Interval) bool { return !slices.Contains(r.move.entry.SiteURLs, output.URL) })
}

func (r *Receiver) listQueryingOutputs() []*Interval {
	transferred := slices.DeleteFunc(slices.Clone(r.timedOutputs), func(output *Interval) bool { return output.transfer == nil })
	return slices.Concat(r.listCededOutputs(), r.listEnteringOutputs(), transferred)
}

func (r *Receiver) queryPartnerStarts(now monotime.Time) {
	if now.Sub(r.move.queriedAt) >= maxRepeatTime {
		r.move.queriedAt = now
		r.sendStartQueries(now, kindStartQuery, r.listQueryingOutputs())
	}
}

// sendStartQueries asks every neighbour, because a table without a lease does not name the partner. A relay ignores a query.
func (r *Receiver) sendStartQueries(now monotime.Time, kind uint8, outputs []*Interval) {
	for _, output := range outputs {
		query := startMessage{Kind: kind, Stream: r.info.Number, URLChecksum: crc32.ChecksumIEEE([]byte(output.URL))}
		if slices.Contains(r.listEnteringOutputs(), output) {
			query.Position = r.site.monitor.playedThrough
		} else if kind == kindEndNotice {
			query.Position = r.site.sentThrough
		}
		for neighborID := range r.env.Engine.IterateNeighbors() {
			r.sendStartMessage(now, neighborID, query)
		}
	}
}
