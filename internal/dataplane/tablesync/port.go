package tablesync

import (
	"bytes"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxPause is the longest pause after which no neighbour can have reported the node
	// as down. The managers acknowledge changes without a node that is down.
	maxPause = plan.DetectionTime - link.IdleHelloInterval - link.HelloInterval
	// Frames beyond these limits are dropped, and the replicas repeat them.
	maxEventCount       = 4096
	maxQueuedFrameCount = 3 * windowSize
)

// EventKind says what has happened on a Port.
type EventKind int

// Event kinds.
const (
	ChannelOpened EventKind = iota
	ChannelClosed
	FrameReceived
	// Interrupted means that the gateway was paused or cut off, so that it may have missed a change.
	Interrupted
	// UnknownDetour means that a failover or a take waits for an entry which the table lacks.
	UnknownDetour
)

// Event is an input of a Replica.
type Event struct {
	Kind EventKind
	Peer string
	Body []byte
}

// Sender is the part of a forwarding.Engine that sends Table frames.
type Sender interface {
	SendTable(now monotime.Time, peerID string, body []byte) bool
}

// Port is the part of the table exchange that runs on a node's event loop, as the engine's
// forwarding.TableHandler. It only queues, so that decoding a table never delays a packet.
type Port struct {
	sender   Sender
	events   []Event
	channels []*channel
	// hasFrames is set while a channel may have frames.
	hasFrames bool
	// query counts as the Replica does. The gateway is held until answeredQuery equals it.
	query, answeredQuery uint64
	isCutOff             bool
}

// channel is an open channel and the frames that the engine has not taken yet.
type channel struct {
	peer   string
	frames [][]byte
}

// NewPort returns the port of a node that has just started.
func NewPort(sender Sender) *Port { return &Port{sender: sender, query: firstQuery} }

// HandleTableChannel implements forwarding.TableHandler.
func (p *Port) HandleTableChannel(_ monotime.Time, peerID string, isOpen bool) {
	if !isOpen {
		p.channels = slices.DeleteFunc(p.channels, func(c *channel) bool { return c.peer == peerID })
		p.events = append(p.events, Event{Kind: ChannelClosed, Peer: peerID})
		return
	}
	if len(p.channels) == 0 {
		p.interrupt()
	}
	p.channels = append(p.channels, &channel{peer: peerID})
	p.events = append(p.events, Event{Kind: ChannelOpened, Peer: peerID})
}

// ReceiveTable implements forwarding.TableHandler.
func (p *Port) ReceiveTable(_ monotime.Time, peerID string, body []byte) {
	if len(p.events) < maxEventCount {
		p.events = append(p.events, Event{Kind: FrameReceived, Peer: peerID, Body: bytes.Clone(body)})
	}
}

// HandleUnknownDetour implements forwarding.TableHandler.
func (p *Port) HandleUnknownDetour() {
	if len(p.events) < maxEventCount {
		p.events = append(p.events, Event{Kind: UnknownDetour})
	}
}

// IsRevoked implements forwarding.TableHandler. A node that is not in the table's links
// gets no table and cannot answer a query, so the replica need not refuse its channel.
func (*Port) IsRevoked(string) bool { return false }

func (p *Port) interrupt() {
	p.query++
	p.events = append(p.events, Event{Kind: Interrupted})
}

// CheckHold reports whether a gateway must hold its inputs and outputs. A gateway calls it in
// each iteration of its event loop before it moves a message, with its forwarding.Engine.GetPause.
func (p *Port) CheckHold(pause time.Duration) bool {
	if pause > maxPause {
		p.interrupt()
	}
	return len(p.channels) == 0 || p.isCutOff || p.answeredQuery != p.query
}

// TakeEvents returns the events since the previous call, for Replica.HandleEvents.
func (p *Port) TakeEvents() []Event {
	events := p.events
	p.events = nil
	return events
}

// Accept takes the result of a Replica.Step, whose Update the node has installed.
func (p *Port) Accept(output *Output) {
	p.answeredQuery = max(p.answeredQuery, output.AnsweredQuery)
	if output.IsCutOff != p.isCutOff {
		p.isCutOff = output.IsCutOff
		p.interrupt()
	}
	for _, frame := range output.Frames {
		for _, c := range p.channels {
			if c.peer == frame.Peer && len(c.frames) < maxQueuedFrameCount {
				c.frames = append(c.frames, frame.Body)
				p.hasFrames = true
			}
		}
	}
}

// SendFrames gives the engine the frames that it has room for. Call it before each Engine.Step.
func (p *Port) SendFrames(now monotime.Time) {
	if !p.hasFrames {
		return
	}
	p.hasFrames = false
	for _, c := range p.channels {
		sentCount := 0
		for sentCount < len(c.frames) && p.sender.SendTable(now, c.peer, c.frames[sentCount]) {
			sentCount++
		}
		c.frames = slices.Delete(c.frames, 0, sentCount)
		p.hasFrames = p.hasFrames || len(c.frames) > 0
	}
}
