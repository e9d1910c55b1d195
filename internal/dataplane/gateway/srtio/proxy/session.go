package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/net/ipv4"
)

const (
	// SocketBufferSize is the receive buffer that each socket asks for, in bytes.
	SocketBufferSize = 4 << 20
	// A read that fills the buffer has truncated its datagram.
	readBufferSize = srt.MAX_MSS_SIZE + 1

	// controlFlag and the control type are the first 16 bits of a control packet.
	controlFlag       = 0x8000
	destinationOffset = 12
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

// session relays the datagrams of one connection between its peer and gosrt.
type session struct {
	peer   netip.AddrPort
	toPeer sendFunc
	// toLibrary belongs to the goroutine that reads the public socket.
	toLibrary batchWriter
	// loopback is the socket that gosrt takes for the peer.
	loopback *net.UDPConn
	// library is the address of gosrt's socket. A caller's session learns it from the first datagram.
	library   atomic.Pointer[netip.AddrPort]
	fragments fragmentTable
	keys      keyRefresh
	peerKeys  peerKeys
	clock     peerClock

	receivedCount     atomic.Uint64
	receivedDataCount atomic.Uint64
	windowEnd         atomic.Uint32
	hasPeerLeft       atomic.Bool
	hasPeerShutDown   atomic.Bool

	mutex     sync.Mutex
	handshake handshake
}

func newSession(peer netip.AddrPort) (*session, error) {
	loopback, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort))
	if err != nil {
		return nil, fmt.Errorf("open loopback socket: %w", err)
	}
	_ = loopback.SetReadBuffer(SocketBufferSize) // SRT retransmits what a smaller buffer drops.
	s := &session{peer: netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port()), loopback: loopback}
	s.keys.send = func(datagram []byte) { s.toPeer.sendDatagram(datagram) }
	s.toLibrary.send = func(data, control []byte) (err error) {
		if library := s.library.Load(); library != nil {
			_, _, err = loopback.WriteMsgUDPAddrPort(data, control, *library)
		}
		return err
	}
	return s, nil
}

// forwardToLibrary queues one datagram of the peer in toLibrary.
func (s *session) forwardToLibrary(datagram []byte) {
	if s.peerKeys.isMissing.Load() {
		return
	}
	s.receivedCount.Add(1)
	switch {
	case isData(datagram) && !s.peerKeys.admitPacket(datagram):
		if s.peerKeys.isMissing.Load() {
			s.hasPeerLeft.Store(true)
			s.sendShutdown()
		}
		return
	case isData(datagram):
		s.receivedDataCount.Add(1)
		if correction := s.clock.buildCorrection(datagram); correction != nil {
			s.forwardToLibrary(correction)
		}
	case isControl(datagram, packet.CTRLTYPE_KEEPALIVE):
		s.clock.recordControl(time.Now(), datagram)
	case isControl(datagram, packet.CTRLTYPE_ACK):
		if ack := new(packet.CIFACK); ack.Unmarshal(datagram[srt.SRT_HEADER_SIZE:]) == nil && !ack.IsLite {
			s.windowEnd.Store(ack.LastACKPacketSequenceNumber.Add(ack.AvailableBufferSize).Val())
		}
	case isExtension(datagram, packet.EXTTYPE_KMREQ):
		if material, isValid := parseKeyMaterial(datagram); isValid {
			s.peerKeys.recordAnnouncement(&material)
		}
	case isExtension(datagram, packet.EXTTYPE_KMRSP):
		s.keys.handleResponse(datagram)
	case isControl(datagram, packet.CTRLTYPE_SHUTDOWN):
		s.hasPeerShutDown.Store(true)
		s.hasPeerLeft.Store(true)
		return
	case isControl(datagram, packet.CTRLTYPE_HANDSHAKE):
		s.updateHandshake(func(state *handshake) { state.handleReceived(datagram) })
		if received := s.getHandshake().received; received.HasKM {
			s.peerKeys.recordAnnouncement(received.SRTKM)
		}
	}
	s.toLibrary.queueDatagram(datagram)
}

// forwardToPeer relays gosrt's datagrams until the session is closed. It calls onHandshake before it sends a handshake.
func (s *session) forwardToPeer(onHandshake func()) {
	reader := newBatchReader(s.loopback)
	forward := func(datagram []byte, message *ipv4.Message) {
		if !s.isFromLibrary(getAddrPort(message.Addr)) {
			return
		}
		switch {
		case isData(datagram):
			s.fragments.markPacket(datagram)
			s.keys.forward(datagram)
			return
		case isExtension(datagram, packet.EXTTYPE_KMREQ):
			s.keys.forward(datagram)
			return
		case isControl(datagram, packet.CTRLTYPE_DROPREQ) && !s.doesPeerDropLatePackets():
			return
		case isControl(datagram, packet.CTRLTYPE_HANDSHAKE):
			s.updateHandshake(func(state *handshake) { state.handleSent(datagram) })
			onHandshake()
		}
		s.toPeer.sendDatagram(datagram) // No peer can confirm that the host's segmentation offload works.
	}
	for err := error(nil); !errors.Is(err, net.ErrClosed); {
		err = reader.readBatch(forward)
	}
}

func (s *session) isFromLibrary(source netip.AddrPort) bool {
	if s.library.Load() == nil {
		s.library.Store(new(source))
	}
	return *s.library.Load() == source
}

func (s *session) updateHandshake(update func(*handshake)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.handshake)
}

func (s *session) getHandshake() handshake {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.handshake
}

func (s *session) doesPeerDropLatePackets() bool {
	received := s.getHandshake().received
	return received.HasHS && received.SRTHS.SRTFlags.TLPKTDROP
}

// close sends a connected peer a shutdown, because gosrt's own may still wait in the loopback socket.
func (s *session) close() {
	if state := s.getHandshake(); s.loopback.Close() == nil && state.isConcluded() {
		s.sendShutdown()
	}
}

func (s *session) sendShutdown() {
	s.toPeer.sendControl(packet.CTRLTYPE_SHUTDOWN, s.getHandshake().received.SRTSocketId, &packet.CIFShutdown{})
}

func isValidSize(size int) bool { return size >= srt.SRT_HEADER_SIZE && size < readBufferSize }

func isData(datagram []byte) bool { return binary.BigEndian.Uint16(datagram)&controlFlag == 0 }

func isRetransmission(dataPacket []byte) bool {
	return binary.BigEndian.Uint32(dataPacket[messageWordOffset:])&retransmissionFlag != 0
}

func isControl(datagram []byte, controlType packet.CtrlType) bool {
	return binary.BigEndian.Uint16(datagram) == controlFlag|uint16(controlType)
}

func isExtension(datagram []byte, subtype packet.CtrlSubType) bool {
	return isControl(datagram, packet.CTRLTYPE_USER) && binary.BigEndian.Uint16(datagram[2:]) == uint16(subtype)
}

func getAddrPort(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	return netip.AddrPortFrom(udpAddress.AddrPort().Addr().Unmap(), udpAddress.AddrPort().Port())
}
