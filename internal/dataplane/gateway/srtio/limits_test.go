package srtio

import (
	"bytes"
	"errors"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
)

// faultyPeer is an SRT caller whose packets the test writes itself.
type faultyPeer struct {
	t        *testing.T
	socket   net.Conn
	socketID uint32
	sequence circular.Number
}

func (f fixture) newFaultyPeer() *faultyPeer {
	socket, err := new(net.Dialer).DialContext(f.t.Context(), "udp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(gatewaytest.Timeout))
	return &faultyPeer{t: f.t, socket: socket, sequence: circular.New(1, packet.MAX_SEQUENCENUMBER)}
}

func (p *faultyPeer) sendPacket(sent packet.Packet, paddingSize int) {
	var encoded bytes.Buffer
	marshalErr := sent.Marshal(&encoded)
	if _, err := p.socket.Write(append(encoded.Bytes(), make([]byte, paddingSize)...)); errors.Join(marshalErr, err) != nil {
		p.t.Fatal(marshalErr, err)
	}
}

func (p *faultyPeer) newInduction(callerID, mss uint32) *packet.CIFHandshake {
	handshake := &packet.CIFHandshake{
		IsRequest: true, Version: 4, ExtensionField: 2, HandshakeType: packet.HSTYPE_INDUCTION, SRTSocketId: callerID,
		InitialPacketSequenceNumber: p.sequence, MaxTransmissionUnitSize: mss, MaxFlowWindowSize: 8192,
	}
	handshake.PeerIP.FromNetAddr(p.socket.LocalAddr())
	return handshake
}

func (p *faultyPeer) sendHandshake(handshake *packet.CIFHandshake, paddingSize int) {
	sent := packet.NewPacket(nil)
	sent.Header().IsControlPacket, sent.Header().ControlType = true, packet.CTRLTYPE_HANDSHAKE
	_ = sent.MarshalCIF(handshake)
	p.sendPacket(sent, paddingSize)
}

func (p *faultyPeer) readHandshake() (handshake packet.CIFHandshake) {
	buffer := make([]byte, 1500)
	size, readErr := p.socket.Read(buffer)
	received, err := packet.NewPacketFromData(nil, buffer[:size])
	if errors.Join(readErr, err) != nil || received.UnmarshalCIF(&handshake) != nil {
		p.t.Fatalf("expected a handshake, got errors %v and %v", readErr, err)
	}
	return handshake
}

// newConclusion exchanges the induction.
func (p *faultyPeer) newConclusion(streamID string, mss uint32) *packet.CIFHandshake {
	handshake := p.newInduction(1, mss)
	p.sendHandshake(handshake, 0)
	handshake.Version, handshake.ExtensionField = 5, 0
	handshake.HandshakeType, handshake.SynCookie = packet.HSTYPE_CONCLUSION, p.readHandshake().SynCookie
	handshake.HasHS, handshake.HasSID, handshake.StreamId = true, true, streamID
	handshake.SRTHS = &packet.CIFHandshakeExtension{
		SRTVersion: 0x010500,
		SRTFlags:   packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: true, TLPKTDROP: true, PERIODICNAK: true, REXMITFLG: true},
	}
	return handshake
}

func (p *faultyPeer) connect(streamID string, mss uint32) {
	p.sendHandshake(p.newConclusion(streamID, mss), 0)
	p.socketID = p.readHandshake().SRTSocketId
}

func (p *faultyPeer) sendData(timestamp uint32, payload []byte) {
	sent := packet.NewPacket(nil)
	header := sent.Header()
	header.DestinationSocketId, header.PacketSequenceNumber, header.Timestamp, header.MessageNumber = p.socketID, p.sequence, timestamp, 1
	sent.SetData(payload)
	p.sendPacket(sent, 0)
	p.sequence = p.sequence.Inc()
}

func TestOversizedAndInvalidDatagramsAreDropped(t *testing.T) {
	f := newFixture(t)
	receiver, peer := f.openInput("mode=listener"), f.newFaultyPeer()
	peer.sendHandshake(peer.newInduction(1, 1500), 60000)
	peer.sendHandshake(peer.newInduction(3, 1500), 0)
	if answered := peer.readHandshake().SRTSocketId; answered != 3 {
		t.Errorf("the listener answered handshake %d, expected only the valid one", answered)
	}
	peer.connect("", 10)
	gatewaytest.WaitUntil(t, "the invalid segment size is rejected", func() bool { return strings.Contains(receiver.PollStatus().Warning, "mss") })
	f.dialAndSend("", "message")
	receiver.ExpectMessages("message")
}

func TestPeerThatFillsReceiveBufferIsDisconnected(t *testing.T) {
	f := newFixture(t)
	affected, other := f.openInput("mode=listener&streamid=cam1"), f.openInput("mode=listener&streamid=cam2")
	peer, otherPeer := f.newFaultyPeer(), f.dialAndSend("cam2", "before")
	peer.connect("cam1", 1500)
	peer.sendData(0, []byte("first"))
	affected.ExpectMessages("first")
	other.ExpectMessages("before")
	// The peer's clock jumps by 35 minutes, so gosrt keeps every later packet.
	gatewaytest.WaitUntil(t, "the peer is disconnected", func() bool {
		for range 20 {
			peer.sendData(math.MaxInt32, make([]byte, 1316))
		}
		return affected.PollStatus().Sender == ""
	})
	f.waitForConnections(f.openOutput("streamid=cam1"), 1).WriteMessages("restarted")
	affected.ExpectMessages("restarted")
	_, _ = otherPeer.Write([]byte("after"))
	other.ExpectMessages("after")
}
