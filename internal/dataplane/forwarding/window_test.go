package forwarding

import (
	"bytes"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// reservedPacketRate is the reserved rate of the chain's stream, in packets a millisecond.
const reservedPacketRate = 42

func isPacket(datagram []byte) bool { return len(datagram) > len(testPayload) }

// publishFor sends packetRate packets in each millisecond, and returns their number.
func (c *chain) publishFor(duration time.Duration, packetRate int) int {
	for range duration.Milliseconds() {
		c.publish(packetRate)
	}
	return int(duration.Milliseconds()) * packetRate
}

func (c *chain) countResentPackets() (count uint64) {
	for _, engine := range c.engines {
		for _, status := range engine.ListLinks() {
			count += status.ResentCount
		}
	}
	return count
}

// slowSocket is the socket of the chain's receiver. It holds maxCount packets, and the receiver reads readRate in a millisecond.
type slowSocket struct {
	queue                                  [][]byte
	maxCount, readRate                     int
	dropCount, queuedCount, maxQueuedCount int
}

func (s *slowSocket) attach(c *chain) {
	c.onDatagram = func(to int, datagram []byte) bool {
		switch {
		case to != receiverIndex:
			return true
		case isPacket(datagram) && s.queuedCount == s.maxCount:
			s.dropCount++
			return false
		case isPacket(datagram):
			s.queuedCount++
			s.maxQueuedCount = max(s.maxQueuedCount, s.queuedCount)
		}
		s.queue = append(s.queue, bytes.Clone(datagram))
		return false
	}
	c.beforeStep = func() {
		for readCount := 0; readCount < s.readRate && len(s.queue) > 0; s.queue = s.queue[1:] {
			if isPacket(s.queue[0]) {
				readCount++
				s.queuedCount--
			}
			c.engines[receiverIndex].Receive(c.now, link.Path{Remote: getChainAddress(relayIndex)}, s.queue[0])
		}
	}
}

func TestASlowChildGetsNoMoreThanItsSocketHolds(t *testing.T) {
	for _, bufferTime := range []time.Duration{time.Second, 50 * time.Millisecond, 26 * time.Millisecond} {
		c := newChain(api.ModeReliable)
		windowCount := int(min(bufferTime, link.MaxWindowMargin+2*time.Millisecond).Milliseconds()) * reservedPacketRate
		c.engines[receiverIndex].SetReceiveBufferSize(int(470e6 / 8 * bufferTime.Seconds()))
		c.run(100 * time.Millisecond)
		socket := &slowSocket{maxCount: windowCount * 105 / 100, readRate: reservedPacketRate * 3 / 4}
		socket.attach(c)
		sentCount := c.publishFor(time.Second, reservedPacketRate)
		socket.readRate = 10 * reservedPacketRate
		c.run(time.Second)
		if socket.dropCount > 0 || c.countResentPackets() > 0 || c.deliveredCount != sentCount || socket.maxQueuedCount < windowCount*3/4 {
			t.Errorf("buffer of %v: %d drops, %d repairs, %d of %d packets delivered and at most %d queued; expected a queue of about %d and no loss",
				bufferTime, socket.dropCount, c.countResentPackets(), c.deliveredCount, sentCount, socket.maxQueuedCount, windowCount)
		}
	}
}

func TestTheSmallestWindowCarriesTheReservedRate(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.engines[receiverIndex].SetReceiveBufferSize(1)
	c.run(100 * time.Millisecond)
	sentCount := c.publishFor(time.Second, reservedPacketRate)
	if c.run(2 * time.Millisecond); c.deliveredCount != sentCount {
		t.Errorf("%d of %d packets were delivered in time", c.deliveredCount, sentCount)
	}
}

func TestLostPacketsReturnTheirCredit(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.engines[receiverIndex].SetReceiveBufferSize(1)
	c.run(100 * time.Millisecond)
	c.onDatagram = func(to int, datagram []byte) bool { return to != receiverIndex || !isPacket(datagram) }
	sentCount := c.publishFor(60*time.Millisecond, reservedPacketRate)
	c.onDatagram = nil
	c.run(time.Second)
	window := c.engines[relayIndex].peersByKey["receiver"].session.GetUnacknowledgedBytes()
	if c.deliveredCount != sentCount || window > 0 {
		t.Errorf("%d of %d packets were delivered, and %d bytes are unacknowledged", c.deliveredCount, sentCount, window)
	}
}

// removeWindow restarts the engine at index with the wire version of an earlier release, which has no Ack.
func (c *chain) removeWindow(index int) {
	entry := c.engines[index].FindStream(testStream).entry
	var links []nodeapi.Link
	for _, peer := range c.engines[index].peers {
		links = append(links, peer.entry)
	}
	c.restartWithoutTable(index)
	older := c.engines[index]
	older.sessions.endpoint = link.NewEndpoint(link.EndpointConfig{
		LocalID: chainIDs[index], Identity: older.config.Identity, Random: older.config.Random,
		Versions: wire.VersionRange{Min: wire.Format, Max: wire.AckVersion - 1},
	})
	older.Apply(c.now, &nodeapi.Update{Snapshot: true, Links: links, Streams: []nodeapi.Stream{entry}})
	c.engines[receiverIndex].FindStream(testStream).SetSink(c)
	c.run(time.Second)
}

// A neighbour of an earlier release acknowledges nothing, so only its load can protect it.
func TestAnOverloadedEndLimitsALinkWithoutAWindowToItsGuarantees(t *testing.T) {
	t.Run("sender", func(t *testing.T) { checkOverloadedEnd(t, relayIndex) })
	t.Run("receiver", func(t *testing.T) { checkOverloadedEnd(t, receiverIndex) })
}

func checkOverloadedEnd(t *testing.T, overloadedIndex int) {
	const duration, reservedPacketCount = 100 * time.Millisecond, 100 * reservedPacketRate
	c := newChain(api.ModeReliable)
	c.removeWindow(receiverIndex)
	measureBurst := func(isOverloaded bool) int {
		c.isOverloaded[overloadedIndex] = isOverloaded
		c.run(overloadHoldTime + 3*duration)
		c.deliveredCount = 0
		c.publish(2 * reservedPacketCount)
		c.run(duration)
		return c.deliveredCount * 100 / reservedPacketCount
	}
	if percent := measureBurst(true); percent < 100 || percent >= 110 {
		t.Errorf("the stream got %d%% of its reserved rate during the overload, expected 100%%", percent)
	}
	if percent := measureBurst(false); percent != 200 {
		t.Errorf("the stream got %d%% of its reserved rate afterwards, expected 200%%", percent)
	}
}

func TestAnOverloadedParentGetsFewRepairRequests(t *testing.T) {
	const holeCount, batchSize, maxBytesPerHole = 1000, 20, 60
	c, byteCount := newChain(api.ModeReliable), 0
	c.isOverloaded[relayIndex] = true
	c.run(100 * time.Millisecond)
	droppedPayload := testPayload[:len(testPayload)/2]
	c.onDatagram = func(_ int, datagram []byte) bool {
		if c.from == receiverIndex {
			byteCount += len(datagram)
		}
		return c.from != sourceIndex || len(datagram) < len(droppedPayload) || len(datagram) > len(testPayload)
	}
	for range holeCount {
		c.engines[sourceIndex].FindStream(testStream).Publish(c.now, droppedPayload)
		c.publish(batchSize - 1)
	}
	if byteCount > holeCount*maxBytesPerHole {
		t.Errorf("the receiver sent %d bytes for each hole, expected at most %d", byteCount/holeCount, maxBytesPerHole)
	}
	c.onDatagram = nil
	c.isOverloaded[relayIndex] = false
	c.run(200 * time.Millisecond)
	if c.deliveredCount != holeCount*batchSize {
		t.Errorf("%d of %d packets were delivered after the overload", c.deliveredCount, holeCount*batchSize)
	}
}
