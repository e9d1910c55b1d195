package node

import (
	"context"
	"errors"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// One iteration stops reading at either limit, so that a flood cannot delay the
// node's own hellos, and packets are still in the cache when they are sent.
const (
	maxReadBytes      = 1 << 20
	maxReadBatchCount = 128
)

const maxIterationPeriods = 2

// Run runs the event loop until ctx ends, and then closes the node.
func (n *Node) Run(ctx context.Context) error {
	n.iteratedAt = monotime.Now()
	catchUp := func() {
		for ctx.Err() == nil && !n.runIteration() {
			continue
		}
	}
	for ctx.Err() == nil {
		if isOnTime := n.runIteration(); !isOnTime {
			n.options.RunCatchUp(catchUp)
		}
		if err := n.ticker.wait(); err != nil {
			return errors.Join(err, n.close())
		}
	}
	return n.close()
}

// runIteration reads, updates, schedules and writes. It reports whether it has read
// every waiting datagram and ended within maxIterationPeriods.
func (n *Node) runIteration() bool {
	startedAt := monotime.Now()
	now, isDrained := n.readSocket()
	n.engine.SetUnreadDatagrams(!isDrained)
	n.stepTableChannel(now)
	for range len(n.commands) {
		(<-n.commands)(now)
	}
	if n.gateway != nil {
		n.gateway.Step(now)
	}
	n.transmitter.selectMode(now)
	n.engine.Step(now, n.transmitter)

	duration := monotime.Now().Sub(startedAt)
	n.recordIteration(startedAt, duration)
	return isDrained && duration < maxIterationPeriods*n.options.Period
}

// readSocket reports whether it has read every waiting datagram. It reads the clock before
// the socket, so the engine has then seen all that arrived until now when it measures a silence.
func (n *Node) readSocket() (now monotime.Time, isDrained bool) {
	byteCount := 0
	for batchCount := 0; !isDrained && batchCount < maxReadBatchCount && byteCount < maxReadBytes; batchCount++ {
		now = monotime.Now()
		n.releaseEmulatedDatagrams(now) // so that newer datagrams need not queue behind them
		messages := n.reader.Read(n.socket)
		for index := range messages {
			message, sender := &messages[index], n.neighboursByAddress[messages[index].Source]
			byteCount += len(message.Data)
			if sender == nil || sender.emulator == nil || !n.retainMessage(now, sender, message, index) {
				n.receiveMessage(now, sender, message)
			}
		}
		isDrained = len(messages) < udpbatch.ReadBatchSize
	}
	n.releaseEmulatedDatagrams(now)
	return now, isDrained
}

func (n *Node) receiveMessage(now monotime.Time, sender *neighbour, message *udpbatch.Message) {
	n.datagrams = n.datagrams[:0]
	for datagram := range message.Datagrams() {
		if sender == nil {
			n.counters.UnknownSourceCount++
		} else if sender.emulator == nil || sender.emulator.Offer(now, message.ArrivedAt, datagram) {
			n.datagrams = append(n.datagrams, datagram)
		}
	}
	n.passDatagrams(now, sender)
}

func (n *Node) passDatagrams(now monotime.Time, sender *neighbour) {
	if len(n.datagrams) > 0 {
		n.engine.Receive(now, sender.index, n.datagrams...)
	}
}
