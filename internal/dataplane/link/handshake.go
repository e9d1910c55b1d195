package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	rekeyInterval          = 2 * time.Minute
	handshakeRetryInterval = 50 * time.Millisecond
	handshakeTimeout       = 500 * time.Millisecond
	// minRequestInterval bounds the public-key work that forged requests can cause.
	minRequestInterval = 20 * time.Millisecond
	incarnationSize    = 8
)

var (
	cipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

	errUnexpectedHandshake = fmt.Errorf("%w: unexpected handshake message", ErrUnauthenticated)
)

// Identity authenticates a node to its neighbours, and them to it.
type Identity struct {
	// PrivateKey is the node's static X25519 key.
	PrivateKey []byte
	// GetCredential returns what binds the node's id to its public key, in under 900 bytes.
	// Each handshake calls it, so a renewed credential needs no restart.
	GetCredential func() []byte
	// VerifyPeer returns an error unless credential binds peerID to publicKey.
	VerifyPeer func(peerID string, publicKey, credential []byte) error
}

// handshake is the state of the Noise IX exchange. The end with the lower id
// initiates: at the start, when the link is silent, and to replace an old key.
type handshake struct {
	initiator *noise.HandshakeState // set while a request awaits its response
	keyID     uint16
	request   []byte
	response  []byte
	// isResponseDue is set when the responder has a request to answer.
	isResponseDue bool
	startedAt     monotime.Time
	sentAt        monotime.Time
}

func (s *Session) isInitiator() bool { return s.config.LocalID < s.config.PeerID }

func (s *Session) pollHandshake(now monotime.Time) {
	h := &s.handshake
	if h.isResponseDue {
		h.isResponseDue = false
		copy(s.config.Allocate(len(h.response)), h.response)
	}
	hasWorkingKey := s.keys.current != nil && now.Sub(s.keys.current.createdAt) < rekeyInterval &&
		now.Sub(s.receivedAt) < plan.DetectionTime
	if hasWorkingKey || !s.isInitiator() || now.Sub(h.sentAt) < max(handshakeRetryInterval, s.probeInterval) {
		return
	}
	h.sentAt = now
	isInProgress := h.initiator != nil || s.keys.pending != nil
	if !isInProgress || now.Sub(h.startedAt) > handshakeTimeout+3*s.RoundTrip() {
		if err := s.startHandshake(now); err != nil {
			s.handshakeError = err
			return
		}
	}
	if s.keys.pending != nil {
		s.seal(s.keys.pending, wire.Transport, nil, nil)
		return
	}
	copy(s.config.Allocate(len(h.request)), h.request)
}

func (s *Session) startHandshake(now monotime.Time) error {
	h := &s.handshake
	state, err := s.newHandshakeState()
	if err != nil {
		return err
	}
	h.keyID++
	request, _, _, err := state.WriteMessage(wire.Header{Type: wire.HandshakeRequest, KeyID: h.keyID}.Append(nil), s.buildHandshakePayload())
	if err != nil {
		return fmt.Errorf("write handshake request: %w", err)
	}
	h.initiator, h.request, h.startedAt, s.keys.pending = state, request, now, nil
	return nil
}

func (s *Session) receiveRequest(now monotime.Time, keyID uint16, datagram []byte) error {
	h := &s.handshake
	if s.isInitiator() || now.Sub(h.startedAt) < minRequestInterval {
		return errUnexpectedHandshake
	}
	h.startedAt = now
	if bytes.Equal(datagram, h.request) {
		h.isResponseDue = true
		return nil
	}
	state, err := s.newHandshakeState()
	if err != nil {
		return err
	}
	payload, _, _, err := state.ReadMessage(nil, datagram[wire.HeaderSize:])
	if err != nil || !s.verifyPeer(state, payload) {
		return ErrUnauthenticated
	}
	response, receive, send, err := state.WriteMessage(wire.Header{Type: wire.HandshakeResponse, KeyID: keyID}.Append(nil), s.buildHandshakePayload())
	if err != nil {
		return ErrUnauthenticated
	}
	h.request, h.response, h.isResponseDue = bytes.Clone(datagram), response, true
	return s.setPendingKey(now, keyID, payload, send, receive)
}

func (s *Session) receiveResponse(now monotime.Time, keyID uint16, datagram []byte) error {
	h := &s.handshake
	if s.isInitiator() && bytes.Equal(datagram, h.response) {
		return nil // the answer to a repeated request
	}
	if h.initiator == nil || keyID != h.keyID {
		return errUnexpectedHandshake
	}
	state := h.initiator
	h.initiator = nil
	payload, send, receive, err := state.ReadMessage(nil, datagram[wire.HeaderSize:])
	if err != nil || !s.verifyPeer(state, payload) {
		return ErrUnauthenticated
	}
	h.response, h.sentAt = bytes.Clone(datagram), 0
	return s.setPendingKey(now, keyID, payload, send, receive)
}

func (s *Session) newHandshakeState() (*noise.HandshakeState, error) {
	local, peer := s.config.LocalID, s.config.PeerID
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   cipherSuite,
		Random:        s.config.Random,
		Pattern:       noise.HandshakeIX,
		Initiator:     s.isInitiator(),
		Prologue:      fmt.Appendf(nil, "treecast link %d %q %q", wire.Version, min(local, peer), max(local, peer)),
		StaticKeypair: s.staticKey,
	})
}

// verifyPeer checks a handshake payload: the peer's incarnation, then its credential.
func (s *Session) verifyPeer(state *noise.HandshakeState, payload []byte) bool {
	if len(payload) < incarnationSize {
		return false
	}
	s.handshakeError = s.config.Identity.VerifyPeer(s.config.PeerID, state.PeerStatic(), payload[incarnationSize:])
	return s.handshakeError == nil
}

func (s *Session) setPendingKey(now monotime.Time, keyID uint16, payload []byte, send, receive *noise.CipherState) error {
	sendAEAD, sendErr := newAEAD(send)
	receiveAEAD, receiveErr := newAEAD(receive)
	if err := errors.Join(sendErr, receiveErr); err != nil {
		return fmt.Errorf("create link cipher: %w", err)
	}
	s.keys.pending = &keyPair{
		id: keyID, send: sendAEAD, receive: receiveAEAD,
		peerIncarnation: binary.BigEndian.Uint64(payload), createdAt: now,
	}
	return nil
}

func (s *Session) buildHandshakePayload() []byte {
	return slices.Concat(s.localIncarnation, s.config.Identity.GetCredential())
}
