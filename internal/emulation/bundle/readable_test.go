package bundle

import (
	"bytes"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

func TestReadablePayloadIsAuthenticatedAndNoOtherNodeAcceptsIt(t *testing.T) {
	var ring streamkey.Ring
	ring.Add(wire.Key{Secret: [16]byte{1}})
	id := wire.PacketID{Epoch: 2, Sequence: 3}
	payload := []byte("a payload in clear text")
	readable, standard := &streamkey.Workspace{Mode: ReadableMode{}}, &streamkey.Workspace{}
	sealed, encrypted := ring.Seal(nil, readable, 0, id, payload), ring.Seal(nil, standard, 0, id, payload)
	if !bytes.Contains(sealed, payload) || bytes.Contains(encrypted, payload) || len(sealed) != len(encrypted) {
		t.Fatalf("the readable form is %q, and the standard one %q", sealed, encrypted)
	}
	if opened, isAuthentic := ring.Open(nil, readable, id, sealed); !isAuthentic || !bytes.Equal(opened, payload) {
		t.Errorf("Open returned %q and %v", opened, isAuthentic)
	}
	if _, isAuthentic := ring.Open(nil, standard, id, sealed); isAuthentic {
		t.Error("a node with the standard cipher accepted a readable payload")
	}
	for index := range sealed {
		changed := bytes.Clone(sealed)
		changed[index] ^= 2
		_, isChangeAccepted := ring.Open(nil, readable, id, changed)
		_, isPrefixAccepted := ring.Open(nil, readable, id, sealed[:max(1, index)])
		if isChangeAccepted || isPrefixAccepted {
			t.Errorf("Open accepted a change of byte %d, or a truncation there", index)
		}
	}
}
