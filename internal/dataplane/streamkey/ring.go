// Package streamkey encrypts a stream's payloads from its source to its receivers,
// so that a relay forwards them without a cipher operation.
//
//	sealed payload: key number (1) | ciphertext | tag
package streamkey

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// KeyCount is the number of keys in a Ring. With a new one every 10 s, they cover the longest retention of a log, 40 s.
const KeyCount = 8

// Ring holds the latest keys of a stream, which have consecutive numbers. The zero value is empty.
type Ring [KeyCount]slot

type slot struct {
	// cipher is built on first use, because a relay rarely needs it.
	cipher gcm.Cipher
	isSet  bool
	key    wire.Key
}

// Add replaces the key whose number is the same modulo KeyCount.
func (r *Ring) Add(key wire.Key) {
	if entry := &r[key.Number%KeyCount]; !entry.isSet || entry.key != key {
		*entry = slot{isSet: true, key: key}
	}
}

// FindKey returns the key that a sealed payload names, or nil.
func (r *Ring) FindKey(sealed []byte) *wire.Key {
	if entry := &r[sealed[0]%KeyCount]; entry.isSet && entry.key.Number == sealed[0] {
		return &entry.key
	}
	return nil
}

// Seal appends the sealed payload of packet id to buffer. The ring must have key keyNumber.
func (r *Ring) Seal(buffer []byte, workspace *Workspace, keyNumber uint8, id wire.PacketID, payload []byte) []byte {
	return workspace.seal(r.getCipher(keyNumber), append(buffer, keyNumber), id, payload)
}

// Open appends the payload of packet id to buffer. It reports false unless the
// source sealed exactly these bytes for id, under a key of the ring.
func (r *Ring) Open(buffer []byte, workspace *Workspace, id wire.PacketID, sealed []byte) ([]byte, bool) {
	if r.FindKey(sealed) == nil {
		return nil, false
	}
	payload, err := workspace.open(r.getCipher(sealed[0]), buffer, id, sealed[1:])
	return payload, err == nil
}

// PrefetchKey prepares for a FindKey or a PrefetchCipher.
func (r *Ring) PrefetchKey(keyNumber uint8) { prefetch.Value(&r[keyNumber%KeyCount]) }

// PrefetchCipher prepares for a Seal or an Open, if the key has had one.
func (r *Ring) PrefetchCipher(keyNumber uint8) { r[keyNumber%KeyCount].cipher.Prefetch() }

func (r *Ring) getCipher(keyNumber uint8) *gcm.Cipher {
	entry := &r[keyNumber%KeyCount]
	if !entry.cipher.HasKey() {
		entry.cipher = gcm.New(entry.key.Secret)
	}
	return &entry.cipher
}
