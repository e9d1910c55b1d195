package node

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// EmulatedLink delays and drops the datagrams from one neighbour.
type EmulatedLink interface {
	// Offer takes a datagram that reached the socket at arrivedAt. It returns true
	// if the datagram is already due, and otherwise copies or drops it.
	Offer(now, arrivedAt monotime.Time, datagram []byte) (isDue bool)
	// GetTransitTime returns the time that wireSize bytes take on the idle link.
	GetTransitTime(wireSize int) time.Duration
	// Dequeue returns the next datagram that is due. It is valid until the next Offer.
	Dequeue(now monotime.Time) (datagram []byte, ok bool)
}

// retainedMessage stays in its read buffer until it can be due, which saves the emulator a copy.
type retainedMessage struct {
	udpbatch.Message
	offerAt monotime.Time
}

// retainMessage reports whether it has retained the message at index of the latest read.
// If not, it has offered the sender's earlier messages, so that the order is kept.
func (n *Node) retainMessage(now monotime.Time, sender *neighbour, message *udpbatch.Message, index int) bool {
	datagramCount := len(message.Data) / max(message.SegmentSize, 1)
	offerAt := message.ArrivedAt.Add(sender.emulator.GetTransitTime(len(message.Data) + (datagramCount+1)*wire.UDPOverhead))
	if (len(sender.retained) > 0 || (now < offerAt && datagramCount > 1)) && n.reader.Retain(index) {
		sender.retained = append(sender.retained, retainedMessage{Message: *message, offerAt: offerAt})
		return true
	}
	n.offerRetainedMessages(now, sender, monotime.Never)
	return false
}

func (n *Node) offerRetainedMessages(now monotime.Time, sender *neighbour, maxOfferAt monotime.Time) {
	count := 0
	for ; count < len(sender.retained) && sender.retained[count].offerAt <= maxOfferAt; count++ {
		message := &sender.retained[count].Message
		for datagram := range message.Datagrams() {
			prefetch.Bytes(&datagram[0], uintptr(wire.Packet.GetPayloadOffset()))
		}
		n.receiveMessage(now, sender, message)
		n.reader.Release(message)
	}
	if count > 0 {
		sender.retained = append(sender.retained[:0], sender.retained[count:]...)
	}
}

func (n *Node) releaseEmulatedDatagrams(now monotime.Time) {
	for _, sender := range n.emulatedNeighbours {
		n.dequeueDatagrams(now, sender) // so that newer datagrams need not queue behind them
		if len(sender.retained) > 0 {
			n.offerRetainedMessages(now, sender, now)
			n.dequeueDatagrams(now, sender)
		}
	}
}

func (n *Node) dequeueDatagrams(now monotime.Time, sender *neighbour) {
	n.datagrams = n.datagrams[:0]
	for datagram, ok := sender.emulator.Dequeue(now); ok; datagram, ok = sender.emulator.Dequeue(now) {
		n.datagrams = append(n.datagrams, datagram)
	}
	n.passDatagrams(now, sender)
}
