package streamkey

import (
	"crypto/cipher"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gcm"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// Mode replaces the calls of cipher.AEAD's Seal and Open. Only the emulator has one, and no setting of a node selects it.
type Mode interface {
	Seal(aead cipher.AEAD, buffer, nonce, payload []byte) []byte
	Open(aead cipher.AEAD, buffer, nonce, sealed []byte) ([]byte, error)
}

// Workspace lets Seal and Open run without an allocation. The zero value encrypts.
type Workspace struct {
	Mode  Mode
	nonce [wire.NonceSize]byte
}

func (w *Workspace) seal(aead *gcm.Cipher, buffer []byte, id wire.PacketID, payload []byte) []byte {
	nonce := id.AppendNonce(w.nonce[:0])
	if w.Mode != nil {
		return w.Mode.Seal(aead, buffer, nonce, payload)
	}
	return aead.Seal(buffer, nonce, payload, nil)
}

func (w *Workspace) open(aead *gcm.Cipher, buffer []byte, id wire.PacketID, sealed []byte) ([]byte, error) {
	nonce := id.AppendNonce(w.nonce[:0])
	if w.Mode != nil {
		return w.Mode.Open(aead, buffer, nonce, sealed)
	}
	return aead.Open(buffer, nonce, sealed, nil)
}
