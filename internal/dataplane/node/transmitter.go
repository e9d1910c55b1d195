package node

import (
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// workerCount goroutines seal and send beside the event loop. Waking them costs nearly
	// as much as they save, so they join only a loop whose batches have grown at a high rate.
	workerCount          = 2
	minParallelBps       = 5e9
	minParallelBatchSize = 768 << 10
	// The rate is averaged over rateWindow, so that the burst after a stall does not count.
	rateWindow = 100 * time.Millisecond
)

// lane is the send buffer of one goroutine.
type lane struct {
	writer    udpbatch.Sender
	sentBytes int
	_         cpu.CacheLinePad
}

// transmitter implements forwarding.Transmitter on a socket. A busy gateway
// spreads the sealing and sending for its links over several cores. A relay has shards instead.
type transmitter struct {
	// peerLanes holds, for each forwarding.PeerIndex, the lane of the goroutine that serves it in the current Step.
	peerLanes []*lane
	// The first lane is the event loop's.
	lanes      [1 + workerCount]lane
	hasWorkers bool
	isParallel bool
	sentBps    float64
	measuredAt monotime.Time

	transmit   func(forwarding.PeerIndex)
	tasks      chan forwarding.PeerIndex
	unfinished sync.WaitGroup
}

func startTransmitter(socket udpbatch.Conn, hasWorkers bool) *transmitter {
	const taskQueueLength = 256
	started := &transmitter{tasks: make(chan forwarding.PeerIndex, taskQueueLength), hasWorkers: hasWorkers}
	started.lanes[0].writer = socket.NewSender()
	if !hasWorkers {
		return started
	}
	for index := range workerCount {
		started.lanes[1+index].writer = socket.NewSender()
		go func() {
			for peer := range started.tasks {
				started.runTask(peer, &started.lanes[1+index])
			}
		}()
	}
	return started
}

// Allocate lets the engine seal straight into the send buffer.
func (t *transmitter) Allocate(peer forwarding.PeerIndex, path link.Path, size int) []byte {
	own := &t.lanes[0]
	if peer != forwarding.NoPeer {
		own = t.peerLanes[peer]
	}
	own.sentBytes += size
	route := udpbatch.Route{Source: path.Local, Destination: path.Remote, MaySegment: path.MaySegment, DSCP: path.DSCP, Flow: path.Lane}
	return own.writer.Allocate(route, size)
}

// forEachPeer is forwarding.Config.ForEachPeer. Every datagram is sent when it returns.
func (t *transmitter) forEachPeer(peerCount int, transmit func(forwarding.PeerIndex)) {
	for len(t.peerLanes) < peerCount {
		t.peerLanes = append(t.peerLanes, nil)
	}
	if t.transmit = transmit; t.isParallel {
		t.transmitInParallel(peerCount)
		return
	}
	for peer := range forwarding.PeerIndex(peerCount) {
		t.peerLanes[peer] = &t.lanes[0]
		transmit(peer)
	}
	t.lanes[0].writer.Flush()
}

func (t *transmitter) transmitInParallel(peerCount int) {
	t.lanes[0].writer.Flush() // The workers may take every task, and the lane may hold datagrams for NoPeer.
	t.unfinished.Add(peerCount)
	for peer := range forwarding.PeerIndex(peerCount) {
		t.tasks <- peer
	}
	for {
		select {
		case peer := <-t.tasks:
			t.runTask(peer, &t.lanes[0])
		default:
			t.unfinished.Wait()
			return
		}
	}
}

func (t *transmitter) runTask(peer forwarding.PeerIndex, own *lane) {
	defer t.unfinished.Done()
	t.peerLanes[peer] = own
	t.transmit(peer)
	own.writer.Flush()
}

// selectMode decides from the previous Steps whether the next one uses the workers.
func (t *transmitter) selectMode(now monotime.Time) {
	if !t.hasWorkers {
		return
	}
	elapsed, sentBytes := now.Sub(t.measuredAt), 0
	for index := range t.lanes {
		sentBytes += t.lanes[index].sentBytes
		t.lanes[index].sentBytes = 0
	}
	t.sentBps = (t.sentBps*rateWindow.Seconds() + float64(sentBytes)*8) / (rateWindow + elapsed).Seconds()
	t.isParallel, t.measuredAt = sentBytes >= minParallelBatchSize && t.sentBps >= minParallelBps, now
}

func (t *transmitter) close() { close(t.tasks) }
