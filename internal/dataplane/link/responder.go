package link

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxRefusalCount bounds the refusals between two calls of SendReplies.
	maxRefusalCount = 1024
	// maxResponseCount bounds the responses that wait for one link's pacer.
	maxResponseCount = 64
)

// request is a HandshakeRequest datagram. Nothing in it is authenticated.
type request struct {
	from     Path
	header   wire.Header
	datagram []byte
}

func (r request) buildReplyHeader(replyType wire.DatagramType) []byte {
	r.header.Type = replyType
	return r.header.Append(nil)
}

// receiveRequest answers a request. It changes no session, except for the diagnosis of one that is down.
func (e *Endpoint) receiveRequest(now monotime.Time, received request) error {
	body := received.datagram[wire.HeaderSize:]
	if token, isAdmitted := e.limiter.admit(now, received.from.Remote.Addr(), addressToken(body)); !isAdmitted {
		e.queueRefusal(received, wire.RefusalRetry, token[:])
		return ErrUnauthenticated
	}
	keys := e.generateHandshakeKeys()
	state := keys.newNoiseState(received.header, false)
	plaintext, _, _, readErr := state.ReadMessage(nil, body[wire.AddressTokenSize:])
	peer, parseErr := wire.ParseHandshake(plaintext)
	if errors.Join(readErr, parseErr) != nil {
		return wire.ErrMalformed
	}
	code, err := e.checkRequest(state, &peer)
	if err == nil {
		return e.queueResponse(now, received, keys, state, &peer)
	}
	if session := e.findOpenSession(e.buildRequestedName(&peer)); session != nil && code != wire.RefusalAddress {
		session.faults.record(now, refusalReasons[code], err)
	}
	e.queueRefusal(received, code, []byte(err.Error()))
	return ErrUnauthenticated
}

func (e *Endpoint) checkRequest(state *noise.HandshakeState, peer *wire.Handshake) (wire.RefusalCode, error) {
	if peer.ReceiverID != e.config.LocalID {
		return wire.RefusalAddress, fmt.Errorf("this address belongs to node %s", e.config.LocalID)
	}
	if name := e.buildRequestedName(peer); e.findOpenSession(name) == nil && !e.allowsUnlisted(name) {
		return wire.RefusalUnlisted, fmt.Errorf("the table of node %s does not have this link", e.config.LocalID)
	}
	return e.verifyPeer(peer.SenderID, state, peer)
}

// queueRefusal sends no more bytes than the request has, so that it amplifies no spoofed request.
func (e *Endpoint) queueRefusal(received request, code wire.RefusalCode, detail []byte) {
	if len(e.replies) < maxRefusalCount {
		datagram := append(append(received.buildReplyHeader(wire.HandshakeRefusal), byte(code)), detail...)
		e.replies = append(e.replies, reply{path: received.from, datagram: datagram[:min(len(datagram), len(received.datagram))]})
	}
}

func (e *Endpoint) queueResponse(now monotime.Time, received request, keys *handshakeKeys, state *noise.HandshakeState, peer *wire.Handshake) error {
	name := e.buildRequestedName(peer)
	session, payload := e.findOpenSession(name), e.buildPayload(keys, e.selectIndex(name), int(peer.MTU), peer.CapacityBps)
	if session != nil {
		payload.MTU, payload.CapacityBps = uint16(session.linkMTU), session.capacityBps
		payload.LaneOffer = session.offers.own
		received.from.DSCP = session.address.DSCP
		session.faults.clear(ReasonMTU) // See checkProbes.
	}
	message, receive, send, err := state.WriteMessage(nil, payload.Append(nil))
	if err != nil {
		return ErrUnauthenticated
	}
	cookie := e.sealCookie(cookieSecrets{IssuedAt: now, SendKey: extractKey(send), ReceiveKey: extractKey(receive), OwnOfferSerial: payload.LaneOffer.Serial}, peer)
	datagram := wire.AppendResponse(received.buildReplyHeader(wire.HandshakeResponse), message)
	sendCipher := gcm.New(extractKey(send))
	datagram = sendCipher.Seal(datagram, datagram[:wire.HeaderSize], cookie, nil)
	if len(datagram) > wire.MaxDatagramSize {
		return wire.ErrMalformed // The request has ids that no topology allows.
	}
	e.queueReply(session, reply{path: received.from, datagram: datagram})

	// A multihomed peer may send from an address that this node cannot reach. A response
	// that arrives at its configured address makes it send from that one.
	if session != nil && session.address.Remote.IsValid() && session.address.Remote != received.from.Remote {
		e.queueReply(session, reply{path: Path{Local: received.from.Local, Remote: session.address.Remote, DSCP: session.address.DSCP}, datagram: datagram})
		session.faults.record(now, ReasonAddress, fmt.Errorf("node %s sends from %s instead of %s, and answers reach it at neither address",
			name.PeerID, received.from.Remote, session.address.Remote))
	}
	return nil
}

// queueReply passes a response to session, which may be nil, if it takes the session's link.
func (e *Endpoint) queueReply(session *Session, response reply) {
	switch {
	case session == nil || !session.hasRemote(response.path.Remote):
		e.replies = append(e.replies, response)
	case len(session.responses) < maxResponseCount:
		session.responses = append(session.responses, response)
	}
}

func (s *Session) hasRemote(remote netip.AddrPort) bool {
	return remote == s.address.Remote || (s.keys.current != nil && remote == s.keys.current.path.Remote)
}

// receiveConfirm installs the key of a handshake, now that its initiator has proven its identity.
func (e *Endpoint) receiveConfirm(now monotime.Time, from Path, header wire.Header, datagram []byte) error {
	tag, sealed := datagram[wire.HeaderSize:][:wire.TagSize], datagram[wire.HeaderSize+wire.TagSize:]
	opened, err := e.openCookie(now, sealed)
	if err != nil {
		return ErrUnauthenticated
	}
	key := &keyPair{
		id: header.KeyID, send: gcm.New(opened.SendKey), receive: gcm.New(opened.ReceiveKey),
		createdAt: opened.IssuedAt, peer: opened.peer.Parameters, path: from, ownOfferSerial: opened.OwnOfferSerial, peerOffer: opened.peer.LaneOffer,
	}
	name := e.buildRequestedName(&opened.peer)
	// If another session has taken the announced index in the meantime, the initiator starts again.
	if _, err := key.receive.Open(nil, datagram[:wire.HeaderSize], tag, sealed); err != nil || header.SessionIndex != e.selectIndex(name) {
		return ErrUnauthenticated
	}
	if session := e.sessionsByName[name]; session != nil && opened.serial <= session.lastVoidCookie {
		return nil // The confirm was repeated, or this end's own handshake has finished first.
	}
	if e.findOpenSession(name) == nil {
		if !e.allowsUnlisted(name) {
			return ErrUnknownSession
		}
		e.config.OpenUnlisted(name, max(int(key.peer.MTU), wire.MinMTU), key.peer.CapacityBps)
	}
	e.sessionsByName[name].installKey(now, key, header.Counter)
	return nil
}
