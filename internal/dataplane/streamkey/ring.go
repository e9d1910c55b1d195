// Package streamkey encrypts a stream's payloads from its source to its receivers,
// so that a relay forwards them without a cipher operation.
//
//	sealed payload: key number (1) | ciphertext | tag
package streamkey

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// KeyCount is the number of keys in a Ring.
	KeyCount = 2
	// cipherSize is the size of the round keys and hash tables of crypto/cipher's GCM.
	cipherSize = 760
)

// Ring holds two keys of a stream with consecutive numbers. The zero value is empty.
type Ring struct {
	// ciphers are built on first use, because a relay rarely needs one.
	ciphers [KeyCount]cipher.AEAD
	isSet   [KeyCount]bool
	keys    [KeyCount]wire.Key
}

// Add replaces the key whose number has the same parity.
func (r *Ring) Add(key wire.Key) {
	if index := key.Number % KeyCount; !r.isSet[index] || r.keys[index] != key {
		r.keys[index], r.isSet[index], r.ciphers[index] = key, true, nil
	}
}

// FindKey returns the key that a sealed payload names, or nil.
func (r *Ring) FindKey(sealed []byte) *wire.Key {
	if index := sealed[0] % KeyCount; r.isSet[index] && r.keys[index].Number == sealed[0] {
		return &r.keys[index]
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

// Prefetch prepares for a Seal or an Open, if the key has had one.
func (r *Ring) Prefetch(keyNumber uint8) {
	if used := r.ciphers[keyNumber%KeyCount]; used != nil {
		prefetch.Referent(used, cipherSize)
	}
}

func (r *Ring) getCipher(keyNumber uint8) cipher.AEAD {
	index := keyNumber % KeyCount
	if r.ciphers[index] == nil {
		// Both calls fail only for an invalid size.
		block, _ := aes.NewCipher(r.keys[index].Secret[:])
		r.ciphers[index], _ = cipher.NewGCMWithTagSize(block, wire.TagSize)
	}
	return r.ciphers[index]
}
