package bundle

import (
	"bytes"
	"crypto/cipher"
	"errors"
)

var errAltered = errors.New("the payload does not match its tag")

// ReadableMode is the streamkey.Mode that lets a bundle omit a probe's body. It runs the real cipher
// at both ends and keeps its tag, so it costs and detects as much, but it sends the payload in place of the ciphertext.
// buffer must not overlap the other arguments.
type ReadableMode struct{}

// Seal implements streamkey.Mode.
func (ReadableMode) Seal(aead cipher.AEAD, buffer, nonce, payload []byte) []byte {
	sealed := aead.Seal(buffer, nonce, payload, nil)
	copy(sealed[len(buffer):], payload)
	return sealed
}

// Open implements streamkey.Mode.
func (m ReadableMode) Open(aead cipher.AEAD, buffer, nonce, sealed []byte) ([]byte, error) {
	size := len(sealed) - aead.Overhead()
	if size < 0 {
		return nil, errAltered
	}
	expected := m.Seal(aead, buffer, nonce, sealed[:size])
	if tagOffset := len(buffer) + size; bytes.Equal(expected[tagOffset:], sealed[size:]) {
		return expected[:tagOffset], nil
	}
	return nil, errAltered
}
