package link

import (
	"errors"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A handshake is Noise IX with a state cookie, as in SCTP (RFC 9260):
//
//	initiator                                   responder
//	request:  e, s, credential              ->  keeps no state, because anyone can send this
//	                                        <-  response: e, ee, se, s, es, credential, cookie
//	confirm:  cookie, tag under the new key ->  installs the key
//	installs the key                        <-  any datagram under the new key
//
// Either end may start one. If both do at once, the two run independently, and
// each end opens datagrams under both keys. This file has the initiator, and responder.go the responder.

const (
	handshakeRetryInterval = 50 * time.Millisecond
	// Three round trips after handshakeTimeout, the initiator starts again with a new request.
	handshakeTimeout = 500 * time.Millisecond
)

// initiator is the state of the handshake that this end has started.
type initiator struct {
	// message is the request, and after its response the confirm. It is nil without a handshake.
	message          []byte
	sentAt, deadline monotime.Time
	// header is that of the latest request. Its counter is random, and a reply must repeat it.
	header wire.Header
	// keys and payload reproduce the request's Noise state. They are nil once it has a response.
	keys           *handshakeKeys
	payload        []byte
	offerSerial    uint8
	addressToken   addressToken
	responseBudget scheduler.Bucket
}

func (i *initiator) stop() { i.message, i.keys, i.payload = nil, nil, nil }

// SetAddress sets where the session sends its handshake requests. Without a valid address it only answers the peer's.
func (s *Session) SetAddress(address Path) {
	if address != s.address {
		s.address, s.rekeyAt = address, 0
		s.initiator.stop()
	}
}

// needsHandshake reports whether the session has no key, an old key, or a silent peer.
func (s *Session) needsHandshake(now monotime.Time) bool {
	return s.address.Remote.IsValid() && (now >= s.rekeyAt || s.GetSilence(now) >= plan.DetectionTime)
}

// pollHandshake discards an expired key, and a handshake that is no longer needed.
func (s *Session) pollHandshake(now monotime.Time) {
	if s.health == Down && s.keys.current != nil && s.keys.current.hasExpired(now) {
		s.keys = keyRing{pending: s.keys.pending}
	}
	if !s.needsHandshake(now) {
		s.initiator.stop()
	}
}

func (s *Session) isHandshakeDue(now monotime.Time) bool {
	return s.needsHandshake(now) && now.Sub(s.initiator.sentAt) >= max(handshakeRetryInterval, s.probeInterval, s.RoundTrip()*5/4)
}

func (s *Session) sendHandshake(now monotime.Time) {
	i := &s.initiator
	i.sentAt = now
	if i.message == nil || now >= i.deadline {
		s.startHandshake(now)
	}
	path := s.address
	if i.keys == nil {
		path.Local, path.Remote = s.keys.pending.path.Local, s.keys.pending.path.Remote
	}
	s.sendUnsealed(path, i.message)
}

func (s *Session) startHandshake(now monotime.Time) {
	i, e := &s.initiator, s.endpoint
	// The two ends use different key ids, so that a datagram is rarely tried under two keys.
	keyID := (i.header.KeyID + 2) &^ 1
	if s.hasLowerID() {
		keyID++
	}
	i.header = wire.Header{Type: wire.HandshakeRequest, SessionIndex: s.index, KeyID: keyID, Counter: e.generateNumber() & wire.MaxCounter}
	i.keys = e.generateHandshakeKeys()
	payload := e.buildPayload(i.keys, s.index, s.linkMTU, s.capacityBps)
	payload.SenderID, payload.ReceiverID, payload.LinkID = e.config.LocalID, s.name.PeerID, s.name.LinkID
	payload.Lane = s.name.Lane
	payload.LaneOffer = s.offers.own
	i.offerSerial = s.offers.own.Serial
	i.payload = payload.Append(nil)
	_, message := s.writeRequest()
	s.setHandshakeMessage(now, slices.Concat(i.header.Append(nil), i.addressToken[:], message))
}

func (e *Endpoint) buildPayload(keys *handshakeKeys, sessionIndex uint16, mtu int, capacityBps int64) wire.Handshake {
	return wire.Handshake{
		Parameters: wire.Parameters{
			Versions: e.config.Versions, Incarnation: e.incarnation, SessionIndex: sessionIndex, MTU: uint16(mtu), CapacityBps: capacityBps,
		},
		Credential: keys.credential,
	}
}

func (s *Session) setHandshakeMessage(now monotime.Time, message []byte) {
	s.initiator.message, s.initiator.deadline = message, now.Add(handshakeTimeout+3*s.RoundTrip())
}

// writeRequest returns the request's Noise message and the state after it. Each response is
// read with a new state, because a forged one would leave it unusable for the authentic one.
func (s *Session) writeRequest() (*noise.HandshakeState, []byte) {
	i := &s.initiator
	state := i.keys.newNoiseState(i.header, true)
	message, _, _, err := state.WriteMessage(nil, i.payload)
	if err != nil {
		panic(err) // The first message has no input from the peer, and its payload is below Noise's 64 KiB.
	}
	return state, message
}

// receiveReply processes what follows the header of a response or a refusal.
func (s *Session) receiveReply(now monotime.Time, from Path, header wire.Header, body []byte) error {
	i := &s.initiator
	switch {
	case header.Counter != i.header.Counter:
		return ErrUnauthenticated
	case i.keys == nil:
		return nil // The request was repeated, or the peer's own handshake has finished first.
	case header.Type == wire.HandshakeResponse:
		return s.receiveResponse(now, from, header, body)
	case wire.RefusalCode(body[0]) == wire.RefusalRetry:
		i.addressToken = addressToken(body[1:])
		copy(i.message[wire.HeaderSize:], i.addressToken[:])
	default:
		s.recordRefusal(now, wire.RefusalCode(body[0]), body[1:])
	}
	return nil
}

func (s *Session) receiveResponse(now monotime.Time, from Path, header wire.Header, body []byte) error {
	message, sealedCookie, err := wire.SplitResponse(body)
	if err != nil || !spendBudget(now, &s.initiator.responseBudget, sharedWorkRate) {
		return ErrUnauthenticated
	}
	state, _ := s.writeRequest()
	plaintext, send, receive, readErr := state.ReadMessage(nil, message)
	peer, parseErr := wire.ParseHandshake(plaintext)
	if errors.Join(readErr, parseErr) != nil {
		return ErrUnauthenticated
	}
	if code, err := s.endpoint.verifyPeer(s.name.PeerID, state, &peer); err != nil {
		s.faults.record(now, refusalReasons[code], err)
		return ErrUnauthenticated
	}
	key := &keyPair{
		id: s.initiator.header.KeyID, send: gcm.New(extractKey(send)), receive: gcm.New(extractKey(receive)),
		createdAt: now, peer: peer.Parameters, path: Path{Local: from.Local, Remote: s.address.Remote},
		ownOfferSerial: s.initiator.offerSerial, peerOffer: peer.LaneOffer,
	}
	cookie, err := key.receive.Open(nil, header.Append(nil), sealedCookie, nil)
	if err != nil {
		return ErrUnauthenticated
	}
	s.startConfirm(now, key, cookie)
	return nil
}

func (s *Session) startConfirm(now monotime.Time, key *keyPair, cookie []byte) {
	// The confirm announces the next counter without using it up. Its type makes the nonce unique.
	header := wire.Header{Type: wire.HandshakeConfirm, SessionIndex: key.peer.SessionIndex, KeyID: key.id, Counter: s.sendCounter + 1}.Append(nil)
	s.initiator.stop()
	s.setHandshakeMessage(now, slices.Concat(header, key.send.Seal(nil, header, nil, cookie), cookie))
	s.keys.pending, s.initiator.sentAt = key, 0
}

// verifyPeer checks the versions and the credential in the peer's payload.
func (e *Endpoint) verifyPeer(peerID string, state *noise.HandshakeState, peer *wire.Handshake) (wire.RefusalCode, error) {
	if _, err := e.config.Versions.Negotiate(peer.Versions); err != nil {
		return wire.RefusalVersion, err
	}
	return wire.RefusalCertificate, e.config.Identity.VerifyPeer(peerID, state.PeerStatic(), peer.Credential)
}

// GetVersion returns the negotiated protocol version, or zero without a key. A frame type that
// the peer must understand may be sent only from the version that introduced it.
func (s *Session) GetVersion() uint8 {
	if s.keys.current == nil {
		return 0
	}
	version, _ := s.endpoint.config.Versions.Negotiate(s.keys.current.peer.Versions) // The handshake has checked them.
	return version
}
