package gateway

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// The gateway that a URL moves to takes no lease for it if it has never had the URL's old key, as after a restart. Its partner
// therefore asks it, on their link, with which message its output starts, and ends its own output ahead of that message.

// The kinds are below the first byte of any heartbeat, so an older build ignores them.
const (
	kindStartQuery = iota + 1
	kindStartResponse
)

// maxStartFrameCount bounds the frames that wait for a Step. A query is repeated.
const maxStartFrameCount = 1024

// startMessage is the body of a routed frame. A query has no Position.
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
	if len(body) == 0 || body[0] > kindStartResponse || wire.IsEchoPath(path, g.engine.GetNodeID()) {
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
			case frame.Kind == kindStartQuery:
				r.answerStartQuery(now, neighborID, frame.startMessage)
			case frame.Kind == kindStartResponse && r.move.entry != nil && neighborID == r.site.lease.entry.ID:
				r.acceptStartResponse(now, frame.startMessage)
			}
		}
	}
	g.startFrames = nil
}

// answerStartQuery sends nothing until the output has a message.
func (r *receiver) answerStartQuery(now monotime.Time, neighborID string, message startMessage) {
	output := message.findOutput(r.timedOutputs)
	if output == nil || r.env.isHeld {
		return
	}
	if message.Kind, message.Position = kindStartResponse, output.firstPosition; message.Position.Epoch == 0 {
		message.Position = r.playout.FindFirstPosition(output.start)
	}
	if message.Position.Epoch != 0 {
		r.env.sendStartMessage(now, neighborID, message)
	}
}

func (r *receiver) acceptStartResponse(now monotime.Time, message startMessage) {
	if output := message.findOutput(r.listCededOutputs()); output != nil && output.partnerStart.Epoch == 0 {
		output.partnerStart = message.Position
		r.move.deadline = max(r.move.deadline, now.Add(r.playout.GetLatency()+plan.MaxGap))
	}
}

// listCededOutputs returns the site's outputs that the table gives only to the partner.
func (r *receiver) listCededOutputs() []*streamOutput {
	return slices.DeleteFunc(slices.Clone(r.site.outputs), func(output *streamOutput) bool { return !isCeded(r.move.entry, output.url) })
}

// queryPartnerStarts reports whether there are ceded outputs, and all have reached the partner's start.
func (r *receiver) queryPartnerStarts(now monotime.Time) (haveEnded bool) {
	outputs := r.listCededOutputs()
	if now.Sub(r.move.queriedAt) >= maxRepeatTime {
		r.move.queriedAt = now
		for _, output := range outputs {
			r.env.sendStartMessage(now, r.site.lease.entry.ID, startMessage{Kind: kindStartQuery, Stream: r.info.Number, URLChecksum: crc32.ChecksumIEEE([]byte(output.url))})
		}
	}
	return len(outputs) > 0 && !slices.ContainsFunc(outputs, func(output *streamOutput) bool { return !output.hasReachedPartnerStart || output.backlog.Len() > 0 })
}
