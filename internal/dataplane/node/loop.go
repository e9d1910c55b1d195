package node

import (
	"context"
	"errors"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/knob"
	"golang.org/x/sys/unix"
	"os"
	"time"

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
			if knob.K[4] == 1 {
				catchUp()
			} else {
				n.options.RunCatchUp(catchUp)
			}
		}
		{
			k := knob.K[1]
			if n.gateway != nil {
				k = knob.K[2]
			}
			if k == 0 {
				k = 2
				if n.gateway != nil || (knob.K[17] == 1 && n.iteratedAt-forwarding.OverAt < 2e9) {
					k = 4
				}
			}
			if d := time.Duration(k) * time.Millisecond; d != n.options.Period {
				n.options.Period = d
				knob.C[30] = uint64(max(0, d-4e6))
				iv := unix.NsecToTimespec(int64(d))
				n.ticker.connection.Control(func(fd uintptr) {
					unix.TimerfdSettime(int(fd), unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d) + func() int64 {
						if n.gateway == nil {
							return 2e6 * int64(knob.K[18])
						}
						return 0
					}()), Interval: iv}, nil)
				})
			}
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
	knob.C[31] = pid
	if !isDrained {
		knob.C[18]++
	}
	if n.transmitter.isParallel {
		knob.C[19]++
	}
	knob.C[20] += uint64(monotime.Now()-startedAt) / 1000
	knob.C[21] = uint64(n.counters.BusyTime / 1000)
	n.engine.SetUnreadDatagrams(!isDrained)
	for range len(n.commands) {
		(<-n.commands)(now)
	}
	if n.gateway != nil {
		n.gateway.Step(now)
	}
	n.transmitter.selectMode(now)
	if knob.K[5] == 1 {
		n.transmitter.isParallel = false
	}
	n.engine.Step(now, n.transmitter)
	n.commitMessages()

	duration := monotime.Now().Sub(startedAt)
	n.recordIteration(startedAt, duration)
	return isDrained && duration < maxIterationPeriods*n.options.Period
}

// readSocket reports whether it has read every waiting datagram. It reads the clock before
// the socket, so the engine has then seen all that arrived until now when it measures a silence.
func (n *Node) readSocket() (now monotime.Time, isDrained bool) {
	byteCount := 0
	for batchCount := 0; !isDrained && batchCount < maxReadBatchCount && byteCount < maxReadBytes>>knob.K[6]<<knob.K[7]; batchCount++ {
		now = monotime.Now()
		n.releaseEmulatedDatagrams(now) // so that newer datagrams need not queue behind them
		messages := n.reader.Read(n.socket)
		for index := range messages {
			message, sender := &messages[index], n.neighboursByAddress[messages[index].Source]
			byteCount += len(message.Data)
			if sender == nil || sender.emulator == nil || !n.retainMessage(now, sender, message, index) {
				if n.gateway == nil && knob.K[30] > 0 && n.reader.Retain(index) {
					n.borrowMessage(now, sender, message)
					continue
				}
				n.receiveMessage(now, sender, message)
			}
		}
		isDrained = len(messages) < int(8-7*knob.K[36])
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

var pid = uint64(os.Getpid())
