package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/netip"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Identity authenticates a node to its neighbours, and them to it.
type Identity struct {
	// GetKey returns the node's static X25519 key, and a credential of at most MaxCredentialSize bytes
	// that binds the node's id to it. Each handshake calls it, so both can change while links are up.
	GetKey func() (privateKey, credential []byte)
	// VerifyPeer returns an error unless credential binds peerID to publicKey. Each handshake
	// calls it, so a link goes down within keyLifetime once it returns an error.
	VerifyPeer func(peerID string, publicKey, credential []byte) error
}

// MaxCredentialSize is the largest credential with which a handshake fits the smallest MTU, whatever the ids.
const MaxCredentialSize = 780

// Path is the two addresses of a datagram.
type Path struct {
	// Local is the zero address if the socket or the routing table selects it.
	Local  netip.Addr
	Remote netip.AddrPort
	// MaySegment allows segmentation offload for an outgoing datagram.
	MaySegment bool
	// DSCP is the code point of an outgoing datagram.
	DSCP uint8
	// Lane is that of an outgoing sealed datagram.
	Lane uint8
}

// Name identifies one of a node's links.
type Name struct {
	// LinkID distinguishes parallel links to one peer. It is empty for the link with the default id, "a:b".
	PeerID, LinkID string
	// Lane distinguishes the sessions of a link between sharded nodes.
	Lane uint8
}

// EndpointConfig describes the node that an Endpoint belongs to.
type EndpointConfig struct {
	LocalID  string
	Identity Identity
	// Random supplies keys. Like crypto/rand.Reader, it must never fail.
	Random   io.Reader
	Versions wire.VersionRange
	// AllowsUnlisted reports whether a peer may start a handshake for a link that has no session.
	AllowsUnlisted func(name Name) bool
	// OpenUnlisted is called when such a peer has authenticated itself. It must call OpenSession.
	OpenUnlisted func(name Name, mtu int, capacityBps int64)
}

// Endpoint holds the sessions of one node, and answers the handshakes that its peers start.
// It is not safe for concurrent use, except that different sessions may send and Poll at once.
type Endpoint struct {
	config      EndpointConfig
	incarnation uint64
	// Both maps keep a closed session, because its successor continues its counters.
	sessionsByName  map[Name]*Session
	sessionsByIndex map[uint16]*Session

	cookieCipher gcm.Cipher
	cookieSerial uint64
	limiter      requestLimiter
	replies      []reply
}

// reply is a datagram that belongs to no session.
type reply struct {
	path     Path
	datagram []byte
}

// NewEndpoint returns an endpoint without sessions.
func NewEndpoint(config EndpointConfig) *Endpoint {
	e := &Endpoint{config: config, sessionsByName: map[Name]*Session{}, sessionsByIndex: map[uint16]*Session{}}
	e.incarnation, e.limiter.secret = e.generateNumber(), e.generateBytes(gcm.KeySize)
	e.cookieCipher = gcm.New(secretKey(e.generateBytes(gcm.KeySize)))
	return e
}

func (e *Endpoint) generateBytes(size int) []byte {
	random := make([]byte, size)
	if _, err := io.ReadFull(e.config.Random, random); err != nil {
		panic(fmt.Errorf("read %d random bytes: %w", size, err))
	}
	return random
}

func (e *Endpoint) generateNumber() uint64 { return binary.BigEndian.Uint64(e.generateBytes(8)) }

// BuildName returns the name of the link to peerID with linkID, which may be the default id in either order.
func (e *Endpoint) BuildName(peerID, linkID string) Name {
	if localID := e.config.LocalID; linkID == localID+":"+peerID || linkID == peerID+":"+localID {
		linkID = ""
	}
	return Name{PeerID: peerID, LinkID: linkID}
}

// buildRequestedName returns the name of the session that a handshake request is for.
func (e *Endpoint) buildRequestedName(request *wire.Handshake) Name {
	name := e.BuildName(request.SenderID, request.LinkID)
	name.Lane = request.Lane
	return name
}

// allowsUnlisted is false for every lane but the first, which alone carries the table exchange.
func (e *Endpoint) allowsUnlisted(name Name) bool {
	return name.Lane == 0 && e.config.AllowsUnlisted(name)
}

// OpenSession returns a session that is down. If name already has a session, it
// returns that one with config in place of its own. Call SetPath before Poll.
func (e *Endpoint) OpenSession(name Name, config Config) *Session {
	session := e.findOpenSession(name)
	if session == nil {
		session = &Session{endpoint: e, name: name, index: e.selectIndex(name), liveness: liveness{reason: ReasonStarting}}
		if closed := e.sessionsByName[name]; closed != nil {
			session.sendCounter, session.lastVoidCookie = closed.sendCounter, closed.lastVoidCookie
			session.offers.own.Serial = closed.offers.own.Serial
		}
		e.sessionsByName[name], e.sessionsByIndex[session.index] = session, session
	}
	session.config, session.roundTrip.smoothed = config, 2*config.Delay
	return session
}

func (e *Endpoint) findOpenSession(name Name) *Session {
	if session := e.sessionsByName[name]; session != nil && !session.isClosed {
		return session
	}
	return nil
}

// selectIndex returns the index that the session of name has, or would now get.
// A response can thus announce the index of a session that does not exist yet.
func (e *Endpoint) selectIndex(name Name) uint16 {
	for serial := uint16(crc32.ChecksumIEEE(fmt.Append(nil, e.incarnation, name))); ; serial++ {
		index := wire.BuildSessionIndex(name.Lane, serial)
		if session := e.sessionsByIndex[index]; session == nil || session.name == name {
			return index
		}
	}
}

// Receive processes a datagram that is not for Session.Receive: one without the
// wire.ParseSessionIndex of an open session. SendReplies sends what it causes.
func (e *Endpoint) Receive(now monotime.Time, from Path, datagram []byte) error {
	header, err := wire.ParseHeader(datagram)
	if err != nil {
		if !errors.Is(err, wire.ErrMalformed) {
			e.RecordFault(now, from.Remote, ReasonVersion, err)
		}
		return err
	}
	switch session := e.sessionsByIndex[header.SessionIndex]; {
	case header.Type == wire.HandshakeRequest:
		return e.receiveRequest(now, request{from: from, header: header, datagram: datagram})
	case header.Type == wire.HandshakeConfirm:
		return e.receiveConfirm(now, from, header, datagram)
	case session == nil || header.Type.IsSealed():
		return ErrUnknownSession
	default:
		return session.receiveReply(now, from, header, datagram[wire.HeaderSize:])
	}
}

// SendReplies sends the answers to handshake requests, except those for Session.SendPaced. allocate returns the buffer for one datagram.
func (e *Endpoint) SendReplies(allocate func(path Path, size int) []byte) {
	for _, queued := range e.replies {
		copy(allocate(queued.path, len(queued.datagram)), queued.datagram)
	}
	e.replies = nil
}

// FindName returns the name of the session that an incoming datagram is addressed to. A handshake request has none.
func (e *Endpoint) FindName(datagram []byte) (Name, bool) {
	header, err := wire.ParseHeader(datagram)
	if session := e.sessionsByIndex[header.SessionIndex]; err == nil && session != nil && header.Type != wire.HandshakeRequest {
		return session.name, true
	}
	return Name{}, false
}
