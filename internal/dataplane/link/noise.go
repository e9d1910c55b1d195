package link

import (
	"crypto/ecdh"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// handshakeKeys is the local end's input to one handshake. It is also that handshake's noise.DHFunc,
// because noise.DH25519 derives the public key again in each operation, which doubles the cost.
type handshakeKeys struct {
	noise.DHFunc
	static, ephemeral *ecdh.PrivateKey
	credential        []byte
}

func (e *Endpoint) generateHandshakeKeys() *handshakeKeys {
	privateKey, credential := e.config.Identity.GetKey()
	static, staticErr := ecdh.X25519().NewPrivateKey(privateKey)
	ephemeral, ephemeralErr := ecdh.X25519().NewPrivateKey(e.generateBytes(noise.DH25519.DHLen()))
	if err := errors.Join(staticErr, ephemeralErr); err != nil {
		panic(fmt.Errorf("link private key of %d bytes: %w", len(privateKey), err))
	}
	return &handshakeKeys{DHFunc: noise.DH25519, static: static, ephemeral: ephemeral, credential: credential}
}

// newNoiseState returns the initial state of the handshake whose request has requestHeader.
func (k *handshakeKeys) newNoiseState(requestHeader wire.Header, isInitiator bool) *noise.HandshakeState {
	// It fails only with a pre-shared key.
	state, _ := noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(k, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeIX,
		Initiator:     isInitiator,
		Prologue:      requestHeader.Append([]byte("treecast link")),
		StaticKeypair: convertKey(k.static),
	})
	return state
}

func convertKey(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}

// GenerateKeypair implements noise.DHFunc. Every state of one handshake gets the same ephemeral key.
func (k *handshakeKeys) GenerateKeypair(io.Reader) (noise.DHKey, error) {
	return convertKey(k.ephemeral), nil
}

// DH implements noise.DHFunc. privateKey is the static or the ephemeral key.
func (k *handshakeKeys) DH(privateKey, publicKey []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(privateKey, k.static.Bytes()) == 1 {
		return k.static.ECDH(remote)
	}
	return k.ephemeral.ECDH(remote)
}
