// Package link implements the session between two neighbours: authentication,
// encryption, replay protection and failure detection. It does no I/O and reads
// no clock.
package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Errors of Receive, beside those of wire.ParseHeader.
var (
	ErrUnauthenticated = errors.New("datagram failed authentication")
	ErrReplayed        = errors.New("datagram was already received")
)

// Config describes one end of a link.
type Config struct {
	LocalID, PeerID string
	Identity        Identity
	Random          io.Reader
	// Delay is the expected one-way delay. It seeds the round-trip estimate.
	Delay time.Duration
	// Allocate returns the buffer for one outgoing datagram of size bytes.
	Allocate func(size int) []byte
	// OnHealthChange is called from Receive and UpdateHealth after Health has changed.
	OnHealthChange func(now monotime.Time, previous Health)
}

// Session is one end of a link. It is not safe for concurrent use.
type Session struct {
	config           Config
	staticKey        noise.DHKey
	localIncarnation []byte
	handshake        handshake
	handshakeError   error

	keys         keyRing
	sendCounter  uint64
	headerBuffer [wire.MaxPacketHeaderSize]byte
	sizeBuffer   [2]byte
	replay       replayFilter

	liveness
	helloTimers
	loss      lossMonitor
	reorder   reorderMonitor
	mtu       mtuMonitor
	roundTrip roundTripMonitor
}

// NewSession returns a session that is down. Call SetPath before Poll.
func NewSession(config Config) (*Session, error) {
	staticKey, err := cipherSuite.GenerateKeypair(bytes.NewReader(config.Identity.PrivateKey))
	if err != nil {
		return nil, fmt.Errorf("link private key of %d bytes: %w", len(config.Identity.PrivateKey), err)
	}
	incarnation := make([]byte, incarnationSize)
	if _, err := io.ReadFull(config.Random, incarnation); err != nil {
		return nil, fmt.Errorf("generate link incarnation: %w", err)
	}
	return &Session{
		config:           config,
		staticKey:        staticKey,
		handshake:        handshake{keyID: binary.BigEndian.Uint16(incarnation)},
		localIncarnation: incarnation,
		liveness:         liveness{reason: ReasonStarting},
		roundTrip:        roundTripMonitor{smoothed: 2 * config.Delay},
	}, nil
}

// SetPath sets the link's MTU and capacity, which size and pace the probes.
func (s *Session) SetPath(mtu int, capacityBps int64) {
	s.probe = make([]byte, wire.MaxPlaintextSize(mtu))
	// Probes take at most a quarter of a very thin link.
	s.probeInterval = max(minProbeInterval, 4*time.Duration(mtu*8)*time.Second/time.Duration(max(capacityBps, 1)))
}

// Receive processes one datagram from the peer and returns what the caller must handle,
// if anything: frames, or the header of a stream packet and its sealed payload. The
// plaintext aliases buffer, which holds wire.MaxFramesSize bytes. The payload aliases
// datagram, and the link authenticates only its size.
func (s *Session) Receive(now monotime.Time, datagram, buffer []byte) (plaintext, payload []byte, err error) {
	header, err := wire.ParseHeader(datagram)
	switch {
	case err != nil:
		if !errors.Is(err, wire.ErrMalformed) {
			s.handshakeError = err
		}
		return nil, nil, err
	case header.Type == wire.HandshakeRequest:
		return nil, nil, s.receiveRequest(now, header.KeyID, datagram)
	case header.Type == wire.HandshakeResponse:
		return nil, nil, s.receiveResponse(now, header.KeyID, datagram)
	case header.Type != wire.Transport:
		payload = datagram[header.Type.GetPayloadOffset():]
	}
	plaintext, key := s.keys.open(header.KeyID, datagram[:len(datagram)-len(payload)], s.encodeSize(payload), buffer)
	if key == nil {
		return nil, nil, ErrUnauthenticated
	}
	if key == s.keys.pending && s.keys.promotePending() {
		s.resetPeer(now, header.Counter)
	}
	previousHighest := s.replay.highest
	if !s.replay.accept(header.Counter) {
		return nil, nil, ErrReplayed
	}
	if header.Counter > previousHighest { // a datagram that RejectPayload released is no sign of life
		s.receivedAt = now
	}
	s.loss.observe(now, header.Counter, previousHighest)
	s.reorder.observe(now, header.Counter, previousHighest)
	s.mtu.observe(len(datagram))

	if payload == nil {
		if frameType, _, rest, err := wire.SplitFrame(plaintext); err == nil && frameType == wire.FrameHello {
			s.receiveHello(now, header.Counter, plaintext) // with the padding that makes it a probe
			plaintext = rest
		}
	}
	if s.health == Down {
		return nil, nil, nil
	}
	return plaintext, payload, nil
}

// RejectPayload treats a datagram that Receive accepted as lost, because its
// payload was altered. Receive will accept the unaltered datagram.
func (s *Session) RejectPayload(now monotime.Time, datagram []byte) {
	header, _ := wire.ParseHeader(datagram)
	s.replay.release(header.Counter)
	s.loss.addToScore(now, 1)
}

// resetPeer clears the state of the previous incarnation of the peer.
func (s *Session) resetPeer(now monotime.Time, firstCounter uint64) {
	s.replay = replayFilter{highest: firstCounter - 1}
	s.loss, s.reorder = lossMonitor{}, reorderMonitor{}
	s.helloCounter = 0
	s.enterDownState(now, ReasonPeerRestart)
}

// Send seals frames into one datagram and returns its size on the wire. The link must not be Down.
func (s *Session) Send(now monotime.Time, frames []byte) int {
	return s.recordSend(now, s.seal(s.keys.current, wire.Transport, frames, nil))
}

// SendPacket is Send for a stream packet, whose payload the source has sealed.
func (s *Session) SendPacket(now monotime.Time, header *wire.PacketHeader, payload []byte) int {
	plaintext, datagramType := header.Append(s.headerBuffer[:0])
	return s.recordSend(now, s.seal(s.keys.current, datagramType, plaintext, payload))
}

func (s *Session) recordSend(now monotime.Time, datagramSize int) (wireSize int) {
	s.sentAt, s.largestSent = now, max(s.largestSent, datagramSize)
	return datagramSize + wire.UDPOverhead
}

func (s *Session) seal(key *keyPair, datagramType wire.DatagramType, plaintext, payload []byte) int {
	s.sendCounter++
	datagram := s.config.Allocate(wire.HeaderSize + len(plaintext) + wire.TagSize + len(payload))
	header := wire.Header{Type: datagramType, KeyID: key.id, Counter: s.sendCounter}.Append(datagram[:0])
	copy(datagram[len(key.send.Seal(header, header, plaintext, s.encodeSize(payload))):], payload)
	return len(datagram)
}

// encodeSize returns a datagram's additional data, so that a truncated one is not authentic.
func (s *Session) encodeSize(payload []byte) []byte {
	return binary.BigEndian.AppendUint16(s.sizeBuffer[:0], uint16(len(payload)))
}

// Poll sends the handshake messages and hellos that are due, and returns the next deadline.
func (s *Session) Poll(now monotime.Time) monotime.Time {
	s.pollHandshake(now)
	return s.pollHello(now)
}

// RoundTrip returns the smoothed round-trip time.
func (s *Session) RoundTrip() time.Duration { return s.roundTrip.smoothed }

// ReorderWindow returns how late datagrams have recently arrived behind their successors.
func (s *Session) ReorderWindow() time.Duration { return s.reorder.window }

// HandshakeError returns why a link that is down could not be authenticated, or nil.
func (s *Session) HandshakeError() error {
	if s.health != Down {
		return nil
	}
	return s.handshakeError
}
