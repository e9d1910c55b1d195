// Package gcm is the cipher of links and payloads: AES-GCM from the standard library, with a tag of wire.TagSize bytes.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// KeySize selects AES-128, which has 10 rounds where AES-256 has 14.
	KeySize = 16
	// stateSize is the size of the round keys and hash tables of crypto/cipher's GCM.
	stateSize = 760
)

// Cipher implements cipher.AEAD. It is not safe for concurrent use. The zero value has no key.
type Cipher struct {
	aead cipher.AEAD
	// scratch is the output of a Seal whose destination has no spare capacity.
	scratch []byte
}

// New returns the cipher with key.
func New(key [KeySize]byte) Cipher {
	// Both calls fail only for other sizes of the key and the tag.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithTagSize(block, wire.TagSize)
	return Cipher{aead: aead}
}

// HasKey is false for the zero value.
func (c *Cipher) HasKey() bool { return c.aead != nil }

// NonceSize implements cipher.AEAD.
func (*Cipher) NonceSize() int { return wire.NonceSize }

// Overhead implements cipher.AEAD.
func (*Cipher) Overhead() int { return wire.TagSize }

// Seal implements cipher.AEAD. It may overwrite the capacity of buffer behind the result.
//
// The standard library's assembly stores a whole last block, which ends up to 3 bytes behind
// a short tag, without checking the capacity. See journal/short-tag-overflow.md.
func (c *Cipher) Seal(buffer, nonce, plaintext, additionalData []byte) []byte {
	sealedSize := len(plaintext) + wire.TagSize
	storedSize := max(sealedSize, (len(plaintext)+aes.BlockSize-1)/aes.BlockSize*aes.BlockSize)
	if storedSize == sealedSize || storedSize <= cap(buffer)-len(buffer) {
		return c.aead.Seal(buffer, nonce, plaintext, additionalData)
	}
	c.scratch = c.aead.Seal(slices.Grow(c.scratch[:0], storedSize), nonce, plaintext, additionalData)
	return append(buffer, c.scratch...)
}

// Open implements cipher.AEAD.
func (c *Cipher) Open(buffer, nonce, sealed, additionalData []byte) ([]byte, error) {
	return c.aead.Open(buffer, nonce, sealed, additionalData)
}

// Prefetch prepares for a Seal or an Open.
func (c *Cipher) Prefetch() {
	if c.HasKey() {
		prefetch.Referent(c.aead, stateSize)
	}
}
