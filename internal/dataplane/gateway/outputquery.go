package gateway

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

func (m startMessage) findOutput(outputs []*streamOutput) *streamOutput {
	for _, output := range outputs {
		if crc32.ChecksumIEEE([]byte(output.url)) == m.URLChecksum {
			return output
		}
	}
	return nil
}

func (e *environment) sendStartMessage(now monotime.Time, neighborID string, message startMessage) {
	body, _ := binary.Append(nil, binary.BigEndian, message) // it fails only for a type without a fixed size
	e.engine.SendRouted(now, neighborID, wire.FormatPath([]string{e.engine.GetNodeID(), neighborID}), body)
}

// receiveRouted leaves a startMessage to the next Step, because it must not call the engine.
func (g *Gateway) receiveRouted(now monotime.Time, path, body []byte) {
	if len(body) == 0 || body[0] > kindEndNotice || wire.IsEchoPath(path, g.engine.GetNodeID()) {
		g.partners.Receive(now, path, body)
		return
	}
	var message startMessage
	if _, err := binary.Decode(body, binary.BigEndian, &message); err == nil && len(g.startFrames) < maxStartFrameCount {
		g.startFrames = append(g.startFrames, startFrame{message, bytes.Clone(path)})
	}
}

func (g *Gateway) handleStartFrames(now monotime.Time) {
	for _, frame := range g.startFrames {
		index, isFound := g.searchStream(frame.Stream)
		if !isFound || g.streams[index].receiver == nil {
			continue
		}
		for neighborID := range g.engine.IterateNeighbors() {
			switch r := g.streams[index].receiver; {
			case !bytes.Equal(frame.path, wire.FormatPath([]string{neighborID, g.engine.GetNodeID()})):
			case frame.Kind == kindStartQuery, frame.Kind == kindEndNotice:
				r.followGivingPartner(now, neighborID, frame.startMessage)
				r.answerStartQuery(now, neighborID, frame.startMessage)
			case frame.Kind == kindStartResponse:
				r.acceptStartResponse(now, frame.startMessage)
			}
		}
	}
	g.startFrames = nil
}

// answerStartQuery sends nothing until the output has a message.
func (r *receiver) answerStartQuery(now monotime.Time, neighborID string, message startMessage) {
	var start streampos.Position
	if output := message.findOutput(r.timedOutputs); output != nil && output.transfer == nil && message.Position.Epoch == 0 {
		buffered, _ := r.playout.FindFirstMessage(output.start)
		if start = cmp.Or(output.firstPosition, buffered); output.isDisplacedBy(now.Add(2 * maxRepeatTime)) {
			start = streampos.New(r.position.Epoch, 0) // The partner does not know the taker, and must stop ahead of its cut.
		}
	} else if r.site != nil && neighborID == r.site.lease.entry.ID && message.Position.Epoch != 0 {
		if output := message.findOutput(r.site.outputs); output != nil {
			start, output.sentThrough = output.firstPosition, message.Position
		}
	}
	if message.Kind, message.Position = kindStartResponse, start; start.Epoch != 0 && !r.env.isHeld {
		r.env.sendStartMessage(now, neighborID, message)
	}
}

// acceptStartResponse keeps the first response, unless a later one names the start of an epoch because of a take.
func (r *receiver) acceptStartResponse(now monotime.Time, message startMessage) {
	output := message.findOutput(r.listQueryingOutputs())
	if output == nil || (output.partnerStart.Epoch != 0 && (output.partnerStart.Offset == 0 || message.Position.Offset != 0)) {
		return
	}
	if output.partnerStart = message.Position; output.transfer == nil {
		r.move.deadline = max(r.move.deadline, now.Add(r.playout.GetLatency()+plan.MaxGap))
	}
}

// listCededOutputs returns the site's outputs that a waiting move gives only to the partner.
func (r *receiver) listCededOutputs() []*streamOutput {
	if r.move.entry == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.site.outputs), func(output *streamOutput) bool { return !isCeded(r.move.entry, output.url) })
}

// listEnteringOutputs returns the outputs of this gateway that a waiting move gives to the site.
func (r *receiver) listEnteringOutputs() []*streamOutput {
	if r.move.entry == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.timedOutputs), func(output *streamOutput) bool { return !slices.Contains(r.move.entry.SiteURLs, output.url) })
}

func (r *receiver) listQueryingOutputs() []*streamOutput {
	transferred := slices.DeleteFunc(slices.Clone(r.timedOutputs), func(output *streamOutput) bool { return output.transfer == nil })
	return slices.Concat(r.listCededOutputs(), r.listEnteringOutputs(), transferred)
}

func (r *receiver) queryPartnerStarts(now monotime.Time) {
	if now.Sub(r.move.queriedAt) >= maxRepeatTime {
		r.move.queriedAt = now
		r.sendStartQueries(now, kindStartQuery, r.listQueryingOutputs())
	}
}

// sendStartQueries asks every neighbour, because a table without a lease does not name the partner. A relay ignores a query.
func (r *receiver) sendStartQueries(now monotime.Time, kind uint8, outputs []*streamOutput) {
	for _, output := range outputs {
		query := startMessage{Kind: kind, Stream: r.info.Number, URLChecksum: crc32.ChecksumIEEE([]byte(output.url))}
		if slices.Contains(r.listEnteringOutputs(), output) {
			query.Position = r.site.monitor.playedThrough
		} else if kind == kindEndNotice {
			query.Position = r.site.sentThrough
		}
		for neighborID := range r.env.engine.IterateNeighbors() {
			r.env.sendStartMessage(now, neighborID, query)
		}
	}
}
