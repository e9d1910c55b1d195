package link

import (
	"time"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// The end with the lower id replaces a key after rekeyInterval. If it has not, the other does after fallbackRekeyInterval.
	rekeyInterval         = 2 * time.Minute
	fallbackRekeyInterval = rekeyInterval + 15*time.Second
	// keyLifetime is how long a key opens datagrams, and thus how long a link outlasts its peer's credential.
	keyLifetime = 3 * time.Minute
	// previousKeyCount covers two simultaneous opens in a row, each of which installs two keys.
	previousKeyCount = 3
)

type secretKey [gcm.KeySize]byte

// extractKey takes the key out of a Noise cipher state, whose own methods allocate
// for each message and cannot use the header as the nonce.
func extractKey(state *noise.CipherState) secretKey {
	key := state.UnsafeKey()
	return secretKey(key[:])
}

// keyPair is the result of one handshake.
type keyPair struct {
	id            uint8
	send, receive gcm.Cipher
	createdAt     monotime.Time
	peer          wire.Parameters
	// path is the path that the handshake has proven to work. The key's datagrams are sent on it.
	path Path
	// peerOffer and ownOfferSerial are from the handshake.
	peerOffer      wire.LaneOffer
	ownOfferSerial uint8
}

func (k *keyPair) hasExpired(now monotime.Time) bool { return now.Sub(k.createdAt) >= keyLifetime }

// keyRing holds a session's keys. An end sends under a new key only after the
// peer has used it, so neither loss nor a replayed handshake interrupts a link.
type keyRing struct {
	// pending is from a handshake that this end has started, and the peer has not used it yet.
	current, pending *keyPair
	previous         [previousKeyCount]*keyPair
}

// open authenticates and decrypts datagram into buffer. The key is nil on failure.
func (r *keyRing) open(now monotime.Time, keyID uint8, datagram, additionalData, buffer []byte) ([]byte, *keyPair) {
	for _, key := range [...]*keyPair{r.current, r.pending, r.previous[0], r.previous[1], r.previous[2]} {
		if key == nil || key.id != keyID || key.hasExpired(now) {
			continue
		}
		if frames, err := key.receive.Open(buffer[:0], datagram[:wire.HeaderSize], datagram[wire.HeaderSize:], additionalData); err == nil {
			return frames, key
		}
	}
	return nil, nil
}

// setCurrent reports whether key belongs to a new incarnation of the peer, and then drops the keys of other incarnations.
func (r *keyRing) setCurrent(key *keyPair) (isNewIncarnation bool) {
	if r.pending == key || (r.pending != nil && r.pending.peer.Incarnation != key.peer.Incarnation) {
		r.pending = nil
	}
	if r.current == nil || r.current.peer.Incarnation != key.peer.Incarnation {
		*r = keyRing{current: key, pending: r.pending}
		return true
	}
	copy(r.previous[1:], r.previous[:])
	r.current, r.previous[0] = key, r.current
	return false
}

// installKey starts to send under a key that the peer has used. nextCounter is that of the peer's next sealed datagram.
func (s *Session) installKey(now monotime.Time, key *keyPair, nextCounter uint64) {
	interval := fallbackRekeyInterval
	if s.hasLowerID() {
		interval = rekeyInterval
	}
	s.rekeyAt, s.receivedAt = key.createdAt.Add(interval), now
	// An earlier handshake could be a replay, or belong to an earlier incarnation of the peer.
	s.lastVoidCookie = s.endpoint.cookieSerial
	s.initiator.stop()
	s.segmentation.sentCount, s.udpOverhead = 0, wire.GetUDPOverhead(key.path.Remote.Addr())
	isNewIncarnation := s.keys.setCurrent(key)
	if s.resizeProbe(); isNewIncarnation {
		s.resetPeer(now, nextCounter)
	}
	s.adoptLaneOffer(now, isNewIncarnation)
}

func (s *Session) hasLowerID() bool { return s.endpoint.config.LocalID < s.name.PeerID }
