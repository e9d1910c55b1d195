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
	// outbound and inbound carry the packets of the established connection.
	outbound sendQueue
	inbound  chan packet.Packet
	// loopback is the socket that gosrt takes for the peer. It carries the handshake.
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

func newSession(peer netip.AddrPort, toPeer sendFunc) (*session, error) {
	loopback, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort))
	if err != nil {
		return nil, fmt.Errorf("open loopback socket: %w", err)
	}
	s := &session{
		peer: netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port()), toPeer: toPeer,
		inbound: make(chan packet.Packet, inboundQueueLength), loopback: loopback,
	}
	s.outbound.send = toPeer
	s.keys.send = s.outbound.push
	return s, nil
}

// forwardToLibrary takes one datagram of the peer. Only the goroutine that reads the public socket may call it.
func (s *session) forwardToLibrary(datagram []byte) {
	// One goroutine reads for all the connections of a listener, so a full queue loses the datagram before it has any effect.
	// The last element is for the clock's correction.
	if s.peerKeys.isMissing.Load() || len(s.inbound) >= cap(s.inbound)-1 {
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
	case isControl(datagram, packet.CTRLTYPE_NAK):
		s.outbound.isOffloadDisabled.Store(true)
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
		if library := s.library.Load(); library != nil {
			_, _ = s.loopback.WriteToUDPAddrPort(datagram, *library) // The caller repeats a lost handshake.
		}
		return
	}
	if received, err := packet.NewPacketFromData(nil, datagram); err == nil {
		s.inbound <- received
	}
}

// forwardToPeer takes one datagram of gosrt's connection. It does not block.
func (s *session) forwardToPeer(datagram []byte) {
	switch {
	case isData(datagram):
		s.fragments.markPacket(datagram)
		s.keys.forward(datagram)
	case isExtension(datagram, packet.EXTTYPE_KMREQ):
		s.keys.forward(datagram)
	case !isControl(datagram, packet.CTRLTYPE_DROPREQ) || s.doesPeerDropLatePackets():
		s.outbound.push(datagram)
	}
}

// relayLoopback sends the peer what gosrt writes to its own socket, until
// the session is closed. It calls onHandshake before it sends a handshake.
func (s *session) relayLoopback(onHandshake func()) {
	for buffer := make([]byte, readBufferSize); ; {
		size, source, err := s.loopback.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if !isValidSize(size) || !s.isFromLibrary(source) {
			continue
		}
		datagram := buffer[:size]
		if isControl(datagram, packet.CTRLTYPE_HANDSHAKE) {
			s.updateHandshake(func(state *handshake) { state.handleSent(datagram) })
			onHandshake()
		}
		s.toPeer.sendDatagram(datagram)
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

// close sends a connected peer a shutdown at once, and discards what gosrt sends from then on.
func (s *session) close() {
	s.outbound.isClosed.Store(true)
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
