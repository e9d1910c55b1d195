package link

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// aesKeySize selects AES-128, which has 10 rounds where AES-256 has 14.
const aesKeySize = 16

// keyPair is the result of one handshake.
type keyPair struct {
	id              uint16
	send, receive   cipher.AEAD
	peerIncarnation uint64
	createdAt       monotime.Time
}

// newAEAD takes the key out of a Noise cipher state, whose own methods allocate
// for each message and cannot use the header as the nonce.
func newAEAD(state *noise.CipherState) (cipher.AEAD, error) {
	key := state.UnsafeKey()
	block, err := aes.NewCipher(key[:aesKeySize])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithTagSize(block, wire.TagSize)
}

// keyRing holds a session's keys. An end sends under a new key only after the
// peer has used it, so neither loss nor a replayed handshake interrupts a link.
type keyRing struct {
	current, pending, previous *keyPair
}

// open authenticates and decrypts datagram into buffer. The key is nil on failure.
func (r *keyRing) open(keyID uint16, datagram, additionalData, buffer []byte) ([]byte, *keyPair) {
	for _, key := range [...]*keyPair{r.current, r.pending, r.previous} {
		if key == nil || key.id != keyID {
			continue
		}
		if frames, err := key.receive.Open(buffer[:0], datagram[:wire.HeaderSize], datagram[wire.HeaderSize:], additionalData); err == nil {
			return frames, key
		}
	}
	return nil, nil
}

// promotePending makes the pending key current, and reports whether it belongs
// to a new incarnation of the peer.
func (r *keyRing) promotePending() (isNewIncarnation bool) {
	r.previous, r.current, r.pending = r.current, r.pending, nil
	if r.previous != nil && r.previous.peerIncarnation != r.current.peerIncarnation {
		r.previous = nil
	}
	return r.previous == nil
}
