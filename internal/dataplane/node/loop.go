package node

import (
	"context"
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// One iteration stops reading at either limit, so that a flood cannot delay the
// node's own hellos, and packets are still in the cache when they are sent.
const (
	maxReadBytes        = 1 << 20
	maxReadMessageCount = 1024
)

// Run runs the event loop until ctx ends, and then closes the node.
func (n *Node) Run(ctx context.Context) error {
	ctx = n.shards.bind(ctx)
	var err error
	for err == nil && ctx.Err() == nil {
		deadline, hasBacklog := n.runIteration()
		if !hasBacklog {
			deadline, err = n.waitForWork(deadline)
		}
		now := monotime.Now()
		n.counters.MaxLateness = max(n.counters.MaxLateness, now.Sub(deadline))
		if now > deadline && n.options.OnLateness != nil {
			n.options.OnLateness(deadline, now)
		}
	}
	return errors.Join(err, n.close())
}

// waitForWork sleeps until the moderator allows an iteration or a link needs one, and then until
// there is an event or deadline has come. It returns the latest time at which it should have returned.
func (n *Node) waitForWork(deadline monotime.Time) (monotime.Time, error) {
	nextAt := min(n.moderator.nextAt, n.engine.GetUrgentDeadline())
	if nextAt > monotime.Now() {
		if err := n.poller.Sleep(nextAt); err != nil {
			return nextAt, err
		}
		n.moderator.RecordWakeLatency(monotime.Now().Sub(nextAt))
	}
	calledAt := monotime.Now()
	err := n.poller.Wait(deadline)
	if now := monotime.Now(); calledAt < deadline && deadline <= now {
		n.moderator.RecordWakeLatency(now.Sub(deadline))
	}
	return max(nextAt, deadline), err
}

// runIteration reads, updates, schedules and writes. It returns when the next iteration is due
// without a further event. hasBacklog reports that it has left datagrams or messages waiting.
func (n *Node) runIteration() (deadline monotime.Time, hasBacklog bool) {
	startedAt := monotime.Now()
	prefetch.Value(n)
	n.engine.PrefetchLinks()
	now, isDrained := n.readSocket()
	if pause := n.engine.GetPause(now); pause > plan.DetectionTime && n.options.OnStall != nil {
		n.options.OnStall(now.Add(-pause), now)
	}
	n.stepTableChannel(now)
	for range len(n.commands) {
		(<-n.commands)(now)
	}
	gatewayDeadline := n.stepGateway(now)
	n.transmitter.selectMode(now)
	engineDeadline := n.engine.Step(now, n.transmitter)
	n.engine.RecordSendTime(monotime.Now())
	n.socket.VisitSendErrors(n.recordSendError)
	if n.options.OnIteration != nil {
		n.options.OnIteration(now)
	}
	n.recordIteration(startedAt, monotime.Now().Sub(startedAt))

	if deadline, hasBacklog = now, !isDrained || gatewayDeadline <= now; !hasBacklog {
		deadline = max(now, min(gatewayDeadline, engineDeadline, n.socket.GetDeadline()))
	}
	return deadline, hasBacklog
}

// stepGateway returns when the gateway has work again. One step gives each stream
// a bounded share, so a stream that needs more gets only idle time.
func (n *Node) stepGateway(now monotime.Time) monotime.Time {
	if n.gateway == nil {
		return monotime.Never
	}
	deadline := n.gateway.Step(now)
	if draining := n.gateway.ListDrainingStreams(); !slices.Equal(draining, n.drainingStreams) {
		n.drainingStreams = slices.Clone(draining)
		n.signalChange()
	}
	return deadline
}

// readSocket reports whether it has read every waiting datagram. It reads the clock before
// the socket, so the engine has then seen all that arrived until now when it measures a silence.
func (n *Node) readSocket() (now monotime.Time, isDrained bool) {
	oldestArrival := monotime.Never
	for byteCount, messageCount := 0, 0; !isDrained && messageCount < maxReadMessageCount && byteCount < maxReadBytes; {
		var messages []udpbatch.Message
		now = monotime.Now()
		messages, isDrained = n.socket.Read(now)
		for index := range messages {
			oldestArrival = min(oldestArrival, messages[index].ArrivedAt)
		}
		byteCount += n.receiveMessages(now, messages)
		messageCount += max(len(messages), 1)
	}
	n.engine.RecordRead(oldestArrival, isDrained)
	return now, isDrained
}

// receiveMessages returns the size of messages. It passes consecutive ones of a path
// to the engine in one call, in which the engine prefetches for later datagrams.
func (n *Node) receiveMessages(now monotime.Time, messages []udpbatch.Message) (byteCount int) {
	for index := range messages {
		message, next := &messages[index], index+1
		byteCount += len(message.Data)
		for datagram := range message.Datagrams() {
			n.datagrams = append(n.datagrams, datagram)
		}
		if next == len(messages) || messages[next].Source != message.Source || messages[next].Destination != message.Destination {
			n.engine.Receive(now, link.Path{Local: message.Destination, Remote: message.Source}, n.datagrams...)
			n.datagrams = n.datagrams[:0]
		}
	}
	return byteCount
}
