package gcm

import (
	"bytes"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

func TestSealAndOpenStayWithinTheCapacityOfTheirBuffers(t *testing.T) {
	const guardSize, guardByte = 32, 0xa5
	cipher, nonce := New([KeySize]byte{1}), make([]byte, wire.NonceSize)
	expectedGuard := bytes.Repeat([]byte{guardByte}, guardSize)
	allocate := func(size int) (buffer, guard []byte) {
		memory := bytes.Repeat([]byte{guardByte}, size+guardSize)
		return memory[:0:size], memory[size:]
	}
	for size := 1; size <= wire.MaxFramesSize; size++ {
		plaintext := bytes.Repeat([]byte{byte(size)}, size)
		buffer, guard := allocate(size + wire.TagSize)
		sealed := cipher.Seal(buffer, nonce, plaintext, nil)
		if !bytes.Equal(guard, expectedGuard) || !bytes.Equal(sealed, buffer[:cap(buffer)]) {
			t.Fatalf("Seal of %d bytes has not filled exactly its buffer: the next bytes are %x", size, guard)
		}
		buffer, guard = allocate(size)
		opened, err := cipher.Open(buffer, nonce, sealed, nil)
		if err != nil || !bytes.Equal(opened, plaintext) || !bytes.Equal(guard, expectedGuard) {
			t.Fatalf("Open of %d bytes has the error %v, and the bytes behind its buffer are %x", size, err, guard)
		}
	}
}
