package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// frameSize is the plaintext of a packet that carries one message of 1,316 bytes.
const frameSize, packetHeaderSize = 1341, 16

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// BenchmarkCipher times the three ways in which a hop can protect a packet.
func BenchmarkCipher(b *testing.B) {
	for _, suite := range []struct {
		name    string
		keySize int
		newAEAD func(key []byte) (cipher.AEAD, error)
	}{{"AES-128-GCM", 16, newGCM}, {"AES-256-GCM", 32, newGCM}, {"ChaCha20-Poly1305", 32, chacha20poly1305.New}} {
		aead, err := suite.newAEAD(make([]byte, suite.keySize))
		if err != nil {
			b.Fatal(err)
		}
		b.Run(suite.name+"/encrypt-all", func(b *testing.B) { benchmarkAEAD(b, aead, frameSize, 0) })
		b.Run(suite.name+"/authenticate-payload", func(b *testing.B) { benchmarkAEAD(b, aead, packetHeaderSize, frameSize-packetHeaderSize) })
		b.Run(suite.name+"/header-only", func(b *testing.B) { benchmarkAEAD(b, aead, packetHeaderSize, 0) })
	}
}

// benchmarkAEAD encrypts the start of a frame, authenticates the next bytes, and copies all that is not encrypted.
func benchmarkAEAD(b *testing.B, aead cipher.AEAD, encryptedSize, authenticatedSize int) {
	b.Helper()
	nonce, frame, output := make([]byte, aead.NonceSize()), make([]byte, frameSize), make([]byte, frameSize+aead.Overhead())
	plaintext, additionalData := frame[:encryptedSize], frame[encryptedSize:][:authenticatedSize]
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			copy(output[len(aead.Seal(output[:0], nonce, plaintext, additionalData)):], frame[encryptedSize:])
		}
	})
	ciphertext := aead.Seal(nil, nonce, plaintext, additionalData)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			if _, err := aead.Open(output[:0], nonce, ciphertext, additionalData); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkLoopback times the send and the receive of a datagram, on one thread.
func BenchmarkLoopback(b *testing.B) {
	sender, senderErr := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{})
	receiver, receiverErr := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{})
	if err := errors.Join(senderErr, receiverErr); err != nil {
		b.Fatal(err)
	}
	defer sender.Close()
	defer receiver.Close()
	writer, reader := udpbatch.NewWriter(), udpbatch.NewReader()
	for _, batchSize := range []int{1, 4, 16, 47} {
		b.Run(fmt.Sprint("batch-", batchSize), func(b *testing.B) {
			for count := 1; b.Loop(); count++ {
				writer.Allocate(sender, receiver.LocalAddress(), wire.HeaderSize+frameSize+wire.TagSize)
				if count%batchSize == 0 {
					writer.Flush()
					reader.Read(receiver)
				}
			}
		})
	}
}
