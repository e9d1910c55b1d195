package relayload

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const neighborPeriod = time.Millisecond

// neighbor is a source or a sink that speaks only the link protocol, so it costs far less than the relay. A source
// sends payloads that no receiver could open, which a relay does not try. A sink's kernel discards all but one packet of each batch.
type neighbor struct {
	socket   udpbatch.Conn
	sender   udpbatch.Sender
	endpoint *link.Endpoint
	lanes    []*neighborLane
	buffer   [wire.MaxFramesSize]byte
}

func newNeighbor(id string, relayAddress netip.AddrPort, laneCount int) (*neighbor, error) {
	socket, err := udpbatch.ListenConn("127.0.0.1:0", udpbatch.Options{ReceiveBufferSize: node.SocketBufferSize, SendBufferSize: node.SocketBufferSize})
	if err != nil {
		return nil, err
	}
	if err := truncateBatches(socket); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	n := &neighbor{socket: socket, sender: socket.NewSender()}
	n.endpoint = link.NewEndpoint(link.EndpointConfig{
		LocalID: id, Identity: newUncheckedIdentity(), Random: rand.Reader, Versions: wire.GetSupportedVersions(),
		AllowsUnlisted: func(link.Name) bool { return false },
	})
	for lane := range uint8(laneCount) {
		session := n.endpoint.OpenSession(link.Name{PeerID: relayID, Lane: lane}, link.Config{
			Allocate: n.allocate, ChargeFraming: func() {}, OnHealthChange: func(monotime.Time, link.Health) {},
		})
		session.SetPath(linkMTU, ceilingCapacityBps)
		session.SetAddress(link.Path{Remote: relayAddress})
		session.SetBufferTime(time.Hour)
		n.lanes = append(n.lanes, &neighborLane{session: session, unconfirmed: map[uint32]bool{}})
	}
	n.lanes[0].session.OfferLanes(1, wire.MaxLaneCount)
	return n, nil
}

// truncateBatches makes the kernel cut each message that starts with a stream packet to the size of one datagram.
func truncateBatches(socket udpbatch.Conn) error {
	const udpHeaderSize = 8
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: udpHeaderSize + 1},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(wire.Packet), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: udpHeaderSize + wire.MaxDatagramSize},
		{Code: unix.BPF_RET | unix.BPF_K, K: udpHeaderSize + udpbatch.MaxDatagramSize},
	}
	return unix.SetsockoptSockFprog(socket.Descriptor(), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func (n *neighbor) allocate(path link.Path, size int) []byte {
	return n.sender.Allocate(udpbatch.Route{Destination: path.Remote, MaySegment: path.MaySegment, Flow: path.Lane}, size)
}

// run closes the socket when ctx ends. getProgress is the argument of sendPackets.
func (n *neighbor) run(ctx context.Context, getProgress func(monotime.Time) float64) error {
	for ; ctx.Err() == nil; time.Sleep(neighborPeriod) {
		now := monotime.Now()
		n.readSocket(now)
		n.endpoint.SendReplies(n.allocate)
		for _, lane := range n.lanes {
			lane.session.DiscountTestLoss(now)
			if lane.session.Health() != link.Down {
				lane.sendSubscriptions(now)
				lane.sendPackets(now, getProgress(now))
			}
			lane.session.Flush(int(ceilingCapacityBps / 8 * neighborPeriod.Seconds()))
			lane.session.SendPaced(now)
			lane.session.Poll(now)
			lane.session.Flush(0)
		}
		n.sender.Flush()
	}
	return n.socket.Close()
}

func (n *neighbor) readSocket(now monotime.Time) {
	for isDrained := false; !isDrained; {
		var messages []udpbatch.Message
		messages, isDrained = n.socket.Read(now)
		for _, message := range messages {
			for datagram := range message.Datagrams() {
				n.receiveDatagram(now, message.Source, datagram)
			}
		}
	}
}

// receiveDatagram ignores errors, because the rest of a truncated batch is not authentic.
func (n *neighbor) receiveDatagram(now monotime.Time, from netip.AddrPort, datagram []byte) {
	if _, isSealed := wire.ParseSessionIndex(datagram); !isSealed {
		_ = n.endpoint.Receive(now, link.Path{Remote: from}, datagram)
		return
	}
	lane := n.lanes[wire.FindDatagramLane(datagram)%len(n.lanes)]
	if frames, payload, err := lane.session.Receive(now, datagram, n.buffer[:]); err == nil && payload == nil {
		lane.receiveFrames(now, frames)
	}
}
