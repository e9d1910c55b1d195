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

	keys        keyRing
	sendCounter uint64
	replay      replayFilter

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

// Receive processes one datagram from the peer and returns the frames that the
// caller must handle, if any. They alias buffer, which holds wire.MaxFramesSize bytes.
func (s *Session) Receive(now monotime.Time, datagram, buffer []byte) ([]byte, error) {
	header, err := wire.ParseHeader(datagram)
	switch {
	case err != nil:
		if !errors.Is(err, wire.ErrMalformed) {
			s.handshakeError = err
		}
		return nil, err
	case header.Type == wire.HandshakeRequest:
		return nil, s.receiveRequest(now, header.KeyID, datagram)
	case header.Type == wire.HandshakeResponse:
		return nil, s.receiveResponse(now, header.KeyID, datagram)
	}
	frames, key := s.keys.open(header.KeyID, datagram, buffer)
	if key == nil {
		return nil, ErrUnauthenticated
	}
	if key == s.keys.pending && s.keys.promotePending() {
		s.resetPeer(now, header.Counter)
	}
	previousHighest := s.replay.highest
	if !s.replay.accept(header.Counter) {
		return nil, ErrReplayed
	}
	s.receivedAt = now
	s.loss.observe(now, header.Counter, previousHighest)
	s.reorder.observe(now, header.Counter, previousHighest)
	s.mtu.observe(len(datagram))

	if frameType, frame, _, err := wire.SplitFrame(frames); err == nil && frameType == wire.FrameHello {
		s.receiveHello(now, header.Counter, frame)
		return nil, nil
	}
	if s.health == Down {
		return nil, nil
	}
	return frames, nil
}

// resetPeer clears the state of the previous incarnation of the peer.
func (s *Session) resetPeer(now monotime.Time, firstCounter uint64) {
	s.replay = replayFilter{highest: firstCounter}
	s.loss, s.reorder = lossMonitor{}, reorderMonitor{}
	s.helloCounter = 0
	s.enterDownState(now, ReasonPeerRestart)
}

// Send seals frames into one datagram and returns its size on the wire. The link must not be Down.
func (s *Session) Send(now monotime.Time, frames []byte) int {
	size := s.seal(s.keys.current, frames)
	s.sentAt, s.largestSent = now, max(s.largestSent, size)
	return size + wire.UDPOverhead
}

func (s *Session) seal(key *keyPair, frames []byte) int {
	s.sendCounter++
	datagram := s.config.Allocate(wire.HeaderSize + len(frames) + wire.TagSize)
	header := wire.Header{Type: wire.Transport, KeyID: key.id, Counter: s.sendCounter}.Append(datagram[:0])
	key.send.Seal(header, header, frames, nil)
	return len(datagram)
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
