package forwarding

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

func TestAnEndedDetourPutsANodeOnlyAFewPacketsAhead(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.publish(1)
	source, receiver := c.engines[sourceIndex].FindStream(testStream), c.engines[receiverIndex].FindStream(testStream)
	detour := receiver.getOrAddUpstream("backup").peer
	detour.session = receiver.firstUpstream.peer.session
	for sequence := uint64(1); sequence <= 100; sequence++ {
		source.Publish(c.now, testPayload)
		header := wire.PacketHeader{PacketID: source.getPacketID(sequence)}
		receiver.receivePacket(c.now, detour, &receivedPacket{PacketHeader: header, sealed: source.log.Get(sequence)})
	}
	if c.deliveredCount != 1+smallHoleSize {
		t.Errorf("%d packets were delivered, expected %d", c.deliveredCount, 1+smallHoleSize)
	}
}
