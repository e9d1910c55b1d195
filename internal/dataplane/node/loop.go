package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// One iteration stops reading at either limit, so that a flood cannot delay the
// node's own hellos, and packets are still in the cache when they are sent.
const (
	maxReadBytes        = 1 << 20
	maxReadMessageCount = 1024
)

const maxIterationPeriods = 2

// Run runs the event loop until ctx ends, and then closes the node.
func (n *Node) Run(ctx context.Context) error {
	n.iteratedAt = monotime.Now()
	for ctx.Err() == nil {
		if isOnTime := n.runIteration(); !isOnTime {
			continue // to catch up without waiting for a tick
		}
		if err := n.ticker.wait(); err != nil {
			return errors.Join(err, n.close())
		}
	}
	return n.close()
}

// runIteration reads, updates, schedules and writes. It reports whether it has read
// every waiting datagram, done all of the gateway's work, and ended within maxIterationPeriods.
func (n *Node) runIteration() bool {
	startedAt := monotime.Now()
	now, isDrained := n.readSocket()
	n.engine.SetUnreadDatagrams(!isDrained)
	n.stepTableChannel(now)
	for range len(n.commands) {
		(<-n.commands)(now)
	}
	isGatewayDone := n.gateway == nil || n.stepGateway(now)
	n.transmitter.selectMode(now)
	n.engine.Step(now, n.transmitter)
	n.socket.VisitSendErrors(func(destination netip.AddrPort, err error) { n.engine.RecordSendError(now, destination, err) })

	duration := monotime.Now().Sub(startedAt)
	n.recordIteration(startedAt, duration)
	return isDrained && isGatewayDone && duration < maxIterationPeriods*n.options.Period
}

// stepGateway reports whether the gateway has done all the work that is due. One step
// gives each stream a bounded share, so a stream that needs more gets only idle time.
func (n *Node) stepGateway(now monotime.Time) bool {
	deadline := n.gateway.Step(now)
	if draining := n.gateway.ListDrainingStreams(); !slices.Equal(draining, n.drainingStreams) {
		n.drainingStreams = slices.Clone(draining)
		n.signalChange()
	}
	return deadline > now
}

// readSocket reports whether it has read every waiting datagram. It reads the clock before
// the socket, so the engine has then seen all that arrived until now when it measures a silence.
func (n *Node) readSocket() (now monotime.Time, isDrained bool) {
	for byteCount, messageCount := 0, 0; !isDrained && messageCount < maxReadMessageCount && byteCount < maxReadBytes; {
		var messages []udpbatch.Message
		now = monotime.Now()
		messages, isDrained = n.socket.Read(now)
		byteCount += n.receiveMessages(now, messages)
		messageCount += max(len(messages), 1)
	}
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
