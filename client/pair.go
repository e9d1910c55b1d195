package client

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// legTimeout is how long a silent gateway gets to supply what the other one lacks.
	legTimeout = 300 * time.Millisecond
	// legRetryInterval is the time between two connections to one gateway.
	legRetryInterval = 100 * time.Millisecond
	legQueueLength   = 256
)

// pairConnection reads a stream from both gateways of a site, and passes on each record
// once. It reports a discontinuity only where neither gateway has the next record.
type pairConnection struct {
	ctx    context.Context
	cancel context.CancelFunc
	legs   [2]leg
	// last is the latest record passed on.
	last     streampos.Position
	timeline streampos.Timeline
	// isGapReported is set if a discontinuity has followed last.
	isGapReported bool
}

// leg is the reader's state for one of the two gateways.
type leg struct {
	events chan legEvent
	// head is the leg's next record, if it has a position. It follows previous, unless gap is set.
	head     legEvent
	previous streampos.Position
	gap      api.DiscontinuityReason
	// hasReportedGap is set if the gateway has sent a discontinuity since previous.
	hasReportedGap bool
	// isConnected is false at first, and from err on.
	isConnected bool
	err         error
}

// legEvent is a frame, the end of a connection if err is set, or else the start of one.
type legEvent struct {
	frameType native.FrameType
	payload   []byte
	position  streampos.Position
	err       error
}

// connectPair returns when both gateways have answered, or one has accepted and the other has had legTimeout more.
func (c *Client) connectPair(ctx context.Context, ticket api.Ticket, renewTicket func(context.Context) (api.Ticket, error)) (*pairConnection, error) {
	pair := &pairConnection{}
	pair.ctx, pair.cancel = context.WithCancel(ctx)
	for index := range pair.legs {
		pair.legs[index].events = make(chan legEvent, legQueueLength)
		go c.runLeg(pair.ctx, pair.legs[index].events, splitTicket(ticket)[index], renewTicket)
	}
	if err := pair.waitForAnswers(); err != nil {
		pair.cancel()
		return nil, err
	}
	return pair, nil
}

// waitForAnswers gives a gap to a leg that has not answered in time. It may miss a whole transmission, which its gateway would not report.
func (p *pairConnection) waitForAnswers() error {
	first, second := &p.legs[0], &p.legs[1]
	for hasEvent := true; hasEvent && (!first.hasAnswered() || !second.hasAnswered()); {
		var err error
		if hasEvent, err = p.waitForEvent(first.isConnected || second.isConnected); err != nil {
			return err
		}
	}
	for _, current := range []*leg{first, second} {
		if !current.hasAnswered() {
			current.gap = api.DiscontinuityReconnect
		}
	}
	return nil
}

// splitTicket returns a ticket for each gateway.
func splitTicket(ticket api.Ticket) []api.Ticket {
	if partner := ticket.Partner; partner != nil {
		return []api.Ticket{ticket, {Site: partner.Gateway, Address: partner.Address, Secret: partner.Secret, ExpiresAt: ticket.ExpiresAt}}
	}
	return []api.Ticket{ticket}
}

// runLeg keeps a connection to one gateway until ctx ends. It needs a manager only once its ticket has expired.
func (c *Client) runLeg(ctx context.Context, events chan<- legEvent, ticket api.Ticket, renewTicket func(context.Context) (api.Ticket, error)) {
	send := func(event legEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	for interval := time.Duration(0); ctxtime.Sleep(ctx, interval) == nil; {
		if time.Now().After(ticket.ExpiresAt) {
			renewed, _ := renewTicket(ctx) // Without a new ticket, the gateway's refusal is the error.
			for _, candidate := range splitTicket(renewed) {
				if candidate.Site == ticket.Site {
					ticket = candidate
				}
			}
		}
		connection, err := c.connectWithTicket(ctx, ticket, native.PositionHeader)
		if interval = time.Second; err == nil {
			send(legEvent{})
			err, interval = forwardFrames(connection, send), legRetryInterval
			connection.close()
		}
		send(legEvent{err: err})
	}
}

func forwardFrames(connection *gatewayConnection, send func(legEvent)) error {
	var position streampos.Position
	for {
		switch frameType, payload, err := connection.readFrame(); {
		case err != nil:
			return err
		case frameType == native.FramePosition:
			position = streampos.Parse(payload)
		default:
			send(legEvent{frameType: frameType, payload: bytes.Clone(payload), position: position})
			position = streampos.Position{}
		}
	}
}

func (p *pairConnection) readFrame() (native.FrameType, []byte, error) {
	for {
		if next := p.findNextLeg(); next != nil {
			record := next.takeHead()
			p.last, p.isGapReported = record.position, false
			p.timeline.Add(p.last)
			return record.frameType, record.payload, nil
		}
		earliest, other := &p.legs[0], &p.legs[1]
		if !earliest.hasHead() || (other.hasHead() && p.isEarlier(other.head.position, earliest.head.position)) {
			earliest, other = other, earliest
		}
		if !earliest.hasHead() || (other.isConnected && !other.hasHead()) {
			hasEvent, err := p.waitForEvent(earliest.hasHead() || p.hasGapAtEveryGateway())
			if err != nil {
				return 0, nil, err
			}
			if hasEvent {
				continue
			}
		}
		reason := cmp.Or(earliest.gap, api.DiscontinuityReconnect)
		if earliest.hasHead() {
			earliest.gap, earliest.previous = "", p.last
		}
		if !p.isGapReported {
			p.isGapReported = true
			return native.FrameDiscontinuity, []byte(reason), nil
		}
	}
}

// hasGapAtEveryGateway finds a new discontinuity that no record may ever follow.
// Reconnections alone are none before the first record, because the stream may not have started.
func (p *pairConnection) hasGapAtEveryGateway() bool {
	first, second := &p.legs[0], &p.legs[1]
	return !p.isGapReported && (first.hasReportedGap || second.hasReportedGap || p.last.IsRecord()) &&
		(first.gap != "" || !first.isConnected) && (second.gap != "" || !second.isConnected)
}

func (p *pairConnection) hasFrame() bool { return p.findNextLeg() != nil }

func (p *pairConnection) disconnect() { p.cancel() }

// isEarlier orders two positions that both follow last.
func (p *pairConnection) isEarlier(a, b streampos.Position) bool {
	if a.Epoch == b.Epoch {
		return a.Offset < b.Offset
	}
	return a.Epoch == p.last.Epoch
}

// findNextLeg takes the events that are waiting, and returns a leg whose head directly follows last, or nil.
func (p *pairConnection) findNextLeg() (next *leg) {
	for index := range p.legs {
		current := &p.legs[index]
		for p.dropCopy(current); !current.hasHead() && len(current.events) > 0; p.dropCopy(current) {
			current.accept(<-current.events)
		}
		if current.hasHead() && current.gap == "" && current.previous == p.last {
			next = current
		}
	}
	return next
}

// dropCopy drops the head of a leg if the other leg has already passed it.
func (p *pairConnection) dropCopy(current *leg) {
	startsNextEpoch := current.previous.Epoch == p.last.Epoch && current.head.position.Epoch != p.last.Epoch
	if current.hasHead() && !startsNextEpoch && p.timeline.Covers(p.last, current.head.position) {
		current.takeHead()
	}
}

// waitForEvent waits for an event of a leg without a head, with hasTimeout for at most legTimeout. It fails once both legs have.
func (p *pairConnection) waitForEvent(hasTimeout bool) (hasEvent bool, err error) {
	var timeout <-chan time.Time
	if hasTimeout {
		timeout = time.After(legTimeout)
	}
	first, second := &p.legs[0], &p.legs[1]
	if first.err == nil || second.err == nil {
		select {
		case event := <-first.getOpenEvents():
			first.accept(event)
		case event := <-second.getOpenEvents():
			second.accept(event)
		case <-timeout:
			return false, nil
		case <-p.ctx.Done():
			return false, context.Cause(p.ctx)
		}
	}
	if second.err == nil {
		return true, nil
	}
	return true, first.err
}

func (l *leg) hasAnswered() bool { return l.isConnected || l.err != nil }

func (l *leg) hasHead() bool { return l.head.position.IsRecord() }

// getOpenEvents returns nil, which blocks, while the leg has no room for a record.
func (l *leg) getOpenEvents() <-chan legEvent {
	if l.hasHead() {
		return nil
	}
	return l.events
}

func (l *leg) accept(event legEvent) {
	switch l.isConnected, l.err = event.err == nil, event.err; {
	case event.position.IsRecord():
		// A leg that starts with the stream's first packet has missed nothing, however often it has reconnected.
		if l.head = event; !l.previous.IsRecord() && !l.hasReportedGap && event.position.GetSequence() == 0 {
			l.gap = ""
		}
	case event.err != nil:
		l.gap = api.DiscontinuityReconnect
	case event.frameType == native.FrameDiscontinuity:
		l.gap, l.hasReportedGap = cmp.Or(l.gap, api.DiscontinuityReason(event.payload)), true
	}
}

func (l *leg) takeHead() (record legEvent) {
	record, l.head = l.head, legEvent{}
	l.previous, l.gap, l.hasReportedGap = record.position, "", false
	return record
}
