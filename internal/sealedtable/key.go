// Package sealedtable encrypts and authenticates a node's table, so that its
// neighbours can store it and pass it on without being trusted (I11).
//
// A table is a set of records and a manifest that lists their versions. A manager
// seals each record, and a digest of the manifest, with a key that it shares with the
// table's owner alone. Nobody else needs to verify a table, so there are no signatures.
// The package does no I/O and reads no clock. See journal/table-copies.md.
package sealedtable

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/curve25519"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	keyLabel      = "treecast table 1 "
	digestKeySize = 16
	positionSize  = 3 * 8
	versionSize   = 4 + 8
)

// Identity is the key of a manager or a node, which may change at any time. *pki.Credentials implements it.
type Identity interface {
	// GetLinkIdentity returns an X25519 key and the certificate that names its public key.
	GetLinkIdentity() (privateKey, certificate []byte)
}

// Key is the secret that one manager shares with one node. It is not safe for concurrent use.
type Key struct {
	aead        cipher.AEAD
	digestBlock cipher.Block
	// block and additionalData are buffers that save an allocation in each call.
	block          Digest
	additionalData [positionSize + versionSize]byte
}

// DeriveKey returns the key for the table of owner, from one party's X25519 private key
// and the other's public key. It depends on owner, so a node that registers another
// node's public key does not obtain a table that the other node would accept.
func DeriveKey(privateKey, publicKey []byte, owner string) (*Key, error) {
	secret, err := curve25519.X25519(privateKey, publicKey)
	if err != nil {
		return nil, fmt.Errorf("derive the table key of %s: %w", owner, err)
	}
	keys, err := hkdf.Key(sha256.New, secret, nil, keyLabel+owner, digestKeySize+chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	digestBlock, blockErr := aes.NewCipher(keys[:digestKeySize])
	aead, aeadErr := chacha20poly1305.NewX(keys[digestKeySize:])
	return &Key{aead: aead, digestBlock: digestBlock}, errors.Join(blockErr, aeadErr)
}

// ComputePublicKey returns the X25519 public key of identity.
func ComputePublicKey(identity Identity) ([]byte, error) {
	privateKey, _ := identity.GetLinkIdentity()
	return curve25519.X25519(privateKey, curve25519.Basepoint)
}

// ValidatePublicKey returns an error if DeriveKey would reject publicKey.
func ValidatePublicKey(publicKey []byte) error {
	if _, err := curve25519.X25519(make([]byte, curve25519.ScalarSize), publicKey); err != nil {
		return fmt.Errorf("public_key of %d bytes is not a valid X25519 key: %w", len(publicKey), err)
	}
	return nil
}

// Digest is a keyed hash of a manifest: the exclusive or of a pseudorandom function of each
// version. A change to one record updates it in constant time. It is only ever sent
// encrypted, so a neighbour cannot find another manifest with the same digest.
type Digest [aes.BlockSize]byte

// ToggleVersion adds version to digest, or removes a version that digest includes.
func (k *Key) ToggleVersion(digest *Digest, version nodeapi.RecordVersion) {
	k.block = Digest{}
	appendVersion(k.block[:0], version)
	k.digestBlock.Encrypt(k.block[:], k.block[:])
	subtle.XORBytes(digest[:], digest[:], k.block[:])
}

// SealDigest returns the SealedDigest of a table at position. random supplies the nonce.
func (k *Key) SealDigest(random io.Reader, position nodeapi.Position, digest Digest) ([]byte, error) {
	return k.seal(random, digest[:], k.encodePosition(position))
}

// SealRecord returns a record for a table at position. plaintext is a result of Encode.
func (k *Key) SealRecord(random io.Reader, position nodeapi.Position, version nodeapi.RecordVersion, plaintext []byte) (nodeapi.Record, error) {
	ciphertext, err := k.seal(random, plaintext, appendVersion(k.encodePosition(position), version))
	return nodeapi.Record{Version: version, Ciphertext: ciphertext}, err
}

// seal returns a random nonce followed by the ciphertext. The additional data of a
// digest is shorter than that of a record, so neither can be taken for the other.
func (k *Key) seal(random io.Reader, plaintext, additionalData []byte) ([]byte, error) {
	nonce := make([]byte, k.aead.NonceSize(), k.aead.NonceSize()+len(plaintext)+k.aead.Overhead())
	if _, err := io.ReadFull(random, nonce); err != nil {
		return nil, fmt.Errorf("generate nonce: %w", err)
	}
	return k.aead.Seal(nonce, nonce, plaintext, additionalData), nil
}

func (k *Key) open(sealed, additionalData []byte) ([]byte, error) {
	nonceSize := k.aead.NonceSize()
	if len(sealed) < nonceSize {
		return nil, fmt.Errorf("ciphertext has %d bytes, expected at least %d", len(sealed), nonceSize)
	}
	return k.aead.Open(nil, sealed[:nonceSize], sealed[nonceSize:], additionalData)
}

// encodePosition returns a slice that is valid until the next call.
func (k *Key) encodePosition(position nodeapi.Position) []byte {
	encoded := k.additionalData[:0]
	for _, field := range [...]uint64{position.Epoch, position.Term, position.Index} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

func appendVersion(buffer []byte, version nodeapi.RecordVersion) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, version.Number), version.Revision)
}
