// Package link implements the session between two neighbours: authentication,
// encryption, replay protection and failure detection. It does no I/O and reads
// no clock.
package link

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Errors of Receive, beside those of wire.ParseHeader.
var (
	ErrUnauthenticated = errors.New("datagram failed authentication")
	ErrReplayed        = errors.New("datagram was already received")
	ErrUnknownSession  = errors.New("datagram names no open session")
)

// Config describes one end of a link.
type Config struct {
	// Delay is the expected one-way delay. It seeds the round-trip estimate, and is the least that the window covers.
	Delay time.Duration
	// Allocate returns the buffer for one outgoing datagram of size bytes.
	Allocate func(path Path, size int) []byte
	// ChargeFraming is called once for each datagram, as soon as it is queued.
	ChargeFraming func()
	// OnHealthChange is called from Receive and UpdateHealth after Health has changed.
	OnHealthChange func(now monotime.Time, previous Health)
	// OnNewKey, if set, is called from Receive after a handshake. It may open and close other sessions.
	OnNewKey func(now monotime.Time)
}

// Session is one end of a link, which Endpoint.OpenSession creates. It is not safe for concurrent use.
type Session struct {
	config      Config
	endpoint    *Endpoint
	name        Name
	index       uint16
	isClosed    bool
	address     Path
	linkMTU     int
	capacityBps int64

	initiator initiator
	// responses holds the answers to the peer's handshake requests until SendPaced.
	responses []reply
	rekeyAt   monotime.Time
	// lastVoidCookie is the serial of the newest cookie that can no longer install a key.
	lastVoidCookie uint64
	faults         faultLog
	segmentation   segmentationTest
	offers         laneOffers
	// At most one of hub and proxy is set. See hub.go.
	hub   *hubOwner
	proxy *proxy

	keys          keyRing
	outbox        outbox
	sendCounter   uint64
	receivedCount int64
	udpOverhead   int
	headerBuffer  [wire.MaxPacketHeaderSize]byte
	sizeBuffer    [3]byte
	replay        replayFilter

	liveness
	helloTimers
	window    window
	loss      lossMonitor
	reorder   reorderMonitor
	mtu       mtuMonitor
	roundTrip roundTripMonitor
}

// Name returns the name of the session's link.
func (s *Session) Name() Name { return s.name }

// Index returns the wire.ParseSessionIndex of the datagrams for Receive.
func (s *Session) Index() uint16 { return s.index }

// Close discards the session's keys. The caller must not use it afterwards.
func (s *Session) Close() { s.isClosed, s.keys, s.initiator = true, keyRing{}, initiator{} }

// SetPath sets the link's MTU and capacity, which size and pace the probes.
func (s *Session) SetPath(mtu int, capacityBps int64) {
	if mtu != s.linkMTU {
		s.rekeyAt = 0 // Only a handshake tells the peer.
	}
	s.linkMTU, s.capacityBps = mtu, capacityBps
	s.activeInterval = computeActiveInterval(capacityBps)
	s.resizeProbe()
	// Probes take at most a quarter of a very thin link.
	s.probeInterval = max(minProbeInterval, 4*time.Duration(mtu*8)*time.Second/time.Duration(max(capacityBps, 1)))
}

// SetDelay replaces Config.Delay.
func (s *Session) SetDelay(delay time.Duration) { s.config.Delay = delay }

// resizeProbe uses the lower of the two ends' MTUs, so that the link also comes up while one has an old table.
func (s *Session) resizeProbe() {
	mtu := s.linkMTU
	if key := s.keys.current; key != nil {
		mtu = min(mtu, max(int(key.peer.MTU), wire.MinMTU))
	}
	s.probe = make([]byte, wire.MaxPlaintextSize(mtu))
}

// Receive processes one sealed datagram from the peer and returns what the caller must handle,
// if anything: frames, or the header of a stream packet and its sealed payload. The
// plaintext aliases buffer, which holds wire.MaxFramesSize bytes. The payload aliases
// datagram, and the link authenticates only its size.
func (s *Session) Receive(now monotime.Time, datagram, buffer []byte) (plaintext, payload []byte, err error) {
	header, err := wire.ParseHeader(datagram)
	if err != nil {
		return nil, nil, err
	}
	if !header.Type.IsSealed() {
		return nil, nil, wire.ErrMalformed
	}
	sealed, paddingSize := datagram, header.Type.GetPaddingSize(datagram)
	if header.Type != wire.Transport {
		sealed = datagram[:header.Type.GetPayloadOffset()]
		payload = datagram[len(sealed) : len(datagram)-paddingSize]
	}
	plaintext, key := s.keys.open(now, header.KeyID, sealed, s.encodeSizes(payload, paddingSize), buffer)
	if key == nil {
		return nil, nil, ErrUnauthenticated
	}
	if key == s.keys.pending {
		s.installKey(now, key, header.Counter)
	}
	previousHighest := s.replay.highest
	if !s.replay.accept(header.Counter) {
		return nil, nil, ErrReplayed
	}
	if header.Counter > previousHighest { // a datagram that RejectPayload released is no sign of life
		s.receivedAt = now
	}
	if s.receivedCount++; now >= s.loss.discountedUntil {
		s.loss.observe(now, header.Counter, previousHighest)
	}
	s.reorder.observe(now, header.Counter, previousHighest)
	s.mtu.observe(len(datagram))
	followsGap := header.Counter > previousHighest+1
	if followsGap {
		s.lossSeenAt = now
	}

	if payload == nil {
		plaintext = s.receiveSessionFrame(now, header.Counter, plaintext, followsGap)
	} else {
		s.packetReceivedAt = now
	}
	if s.health == Down {
		return nil, nil, nil
	}
	return plaintext, payload, nil
}

// receiveSessionFrame handles the first of frames if it is for the session itself, and returns those that remain.
func (s *Session) receiveSessionFrame(now monotime.Time, counter uint64, frames []byte, followsGap bool) []byte {
	frameType, _, rest, _ := wire.SplitFrame(frames) // The caller of Receive reports a malformed frame.
	switch frameType {
	case wire.FrameHello:
		s.checkProbes(now, frames, followsGap)
		s.receiveHello(now, counter, frames) // with the padding that makes it a probe
	case wire.FrameSegmentProbe:
		s.segmentation.receiveProbe(counter)
	case wire.FrameSegmentAck:
		s.segmentation.receiveAck()
	default:
		return frames
	}
	return rest
}

// RejectPayload treats a datagram that Receive accepted as lost, because its
// payload was altered. Receive will accept the unaltered datagram.
func (s *Session) RejectPayload(now monotime.Time, datagram []byte) {
	s.rejectCounter(now, wire.ParseCounter(datagram))
}

func (s *Session) rejectCounter(now monotime.Time, counter uint64) {
	if s.proxy != nil {
		s.proxy.rejectedCounters = append(s.proxy.rejectedCounters, counter)
		return
	}
	s.replay.release(counter)
	s.loss.addToScore(now, 1)
	s.loss.alterations.addToScore(now, 1)
}

// resetPeer clears the state of the previous incarnation of the peer.
func (s *Session) resetPeer(now monotime.Time, firstCounter uint64) {
	s.replay = replayFilter{highest: firstCounter - 1}
	s.loss, s.reorder = lossMonitor{}, reorderMonitor{}
	s.helloCounter = 0
	s.enterDownState(now, ReasonPeerRestart)
}

func (s *Session) sealPacket(packet *queuedPacket, paddingSize int) {
	plaintext, datagramType := packet.header.Append(s.headerBuffer[:0])
	if paddingSize > 0 {
		datagramType = datagramType.WithPadding()
	}
	s.seal(datagramType, plaintext, packet.payload, paddingSize, s.segmentation.hasPassed)
	s.window.addPacket(s.sendCounter, int(packet.size)+s.udpOverhead)
}

func (s *Session) seal(datagramType wire.DatagramType, plaintext, payload []byte, paddingSize int, maySegment bool) int {
	key := s.keys.current
	path := key.path
	path.MaySegment, path.DSCP = maySegment, s.address.DSCP
	path.Lane = s.name.Lane
	s.sendCounter++
	datagram := s.allocate(path, wire.HeaderSize+len(plaintext)+wire.TagSize+len(payload)+paddingSize)
	header := wire.Header{Type: datagramType, SessionIndex: key.peer.SessionIndex, KeyID: key.id, Counter: s.sendCounter}.Append(datagram[:0])
	copy(datagram[len(key.send.Seal(header, header, plaintext, s.encodeSizes(payload, paddingSize))):], payload)
	if paddingSize > 0 {
		wire.FillPadding(datagram[len(datagram)-paddingSize:])
	}
	return len(datagram)
}

func (s *Session) allocate(path Path, size int) []byte {
	s.outbox.unreportedBytes += size + wire.GetUDPOverhead(path.Remote.Addr())
	return s.config.Allocate(path, size)
}

// encodeSizes returns a datagram's additional data, so that a truncated or extended one is not authentic.
func (s *Session) encodeSizes(payload []byte, paddingSize int) []byte {
	sizes := binary.BigEndian.AppendUint16(s.sizeBuffer[:0], uint16(len(payload)))
	if paddingSize > 0 {
		sizes = append(sizes, byte(paddingSize))
	}
	return sizes
}

// Poll sends the hellos that are due, and returns the next deadline, which also suffices for SendPaced. Flush must follow.
func (s *Session) Poll(now monotime.Time) monotime.Time {
	if s.proxy != nil {
		return now.Add(IdleHelloInterval).Truncate(IdleHelloInterval)
	}
	s.pollHandshake(now)
	s.pollSegmentation(now)
	return s.pollHello(now)
}

// UDPOverhead returns the size of the IP and UDP headers on the current path.
func (s *Session) UDPOverhead() int { return s.udpOverhead }

// RoundTrip returns the smoothed round-trip time.
func (s *Session) RoundTrip() time.Duration { return s.roundTrip.smoothed }

// ReorderWindow returns how late datagrams have recently arrived behind their successors.
func (s *Session) ReorderWindow() time.Duration { return s.reorder.window }

// GetSilence returns the time since the peer's last sign of life.
func (s *Session) GetSilence(now monotime.Time) time.Duration { return now.Sub(s.receivedAt) }
