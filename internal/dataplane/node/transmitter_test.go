package node

import (
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestParallelTransmissionKeepsEachPeersOrder(t *testing.T) {
	const peerCount, stepCount, datagramsPerStep = 1 + workerCount, 20, 4
	socket, err := udpbatch.ListenConn("127.0.0.1:0", udpbatch.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	sender := startTransmitter(socket, true)
	defer sender.close()

	var sentCounts, receivedCounts [peerCount]byte
	path, deadline := link.Path{Remote: socket.LocalAddress(), MaySegment: true}, time.Now().Add(testTimeout)
	for step := range stepCount {
		sender.isParallel = step%4 != 0
		var barrier sync.WaitGroup
		barrier.Add(peerCount)
		sender.forEachPeer(peerCount, func(peer forwarding.PeerIndex) {
			if barrier.Done(); sender.isParallel {
				barrier.Wait() // returns only if all peers are served at once
			}
			for range datagramsPerStep {
				copy(sender.Allocate(peer, path, 2), []byte{byte(peer), sentCounts[peer]})
				sentCounts[peer]++
			}
		})
		for receivedCounts != sentCounts && time.Now().Before(deadline) {
			messages, _ := socket.Read(monotime.Now())
			countDatagramsInOrder(messages, receivedCounts[:])
		}
	}
	if receivedCounts != sentCounts || sentCounts[0] != stepCount*datagramsPerStep {
		t.Errorf("%v datagrams arrived in order of %v sent", receivedCounts, sentCounts)
	}
}

func countDatagramsInOrder(messages []udpbatch.Message, counts []byte) {
	for _, message := range messages {
		for datagram := range message.Datagrams() {
			if peer, number := datagram[0], datagram[1]; counts[peer] == number {
				counts[peer]++
			}
		}
	}
}

func TestWorkersServeOnlyHighRates(t *testing.T) {
	sender := transmitter{hasWorkers: true}
	var now monotime.Time
	for _, test := range []struct {
		gbps       int
		duration   time.Duration
		isParallel bool
	}{{1, time.Second, false}, {8, 10 * time.Millisecond, false}, {8, time.Second, true}, {2, time.Second, false}} {
		sender.lanes[0].sentBytes, now = test.gbps*int(test.duration)/8, now.Add(test.duration)
		if sender.selectMode(now); sender.isParallel != test.isParallel {
			t.Errorf("isParallel = %t at %d Gbit/s for %v", sender.isParallel, test.gbps, test.duration)
		}
	}
}
