package streamkey

import (
	"bytes"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

func newRing(keys ...wire.Key) *Ring {
	ring := &Ring{}
	for _, key := range keys {
		ring.Add(key)
	}
	return ring
}

func TestOpenAcceptsOnlyWhatTheSourceSealed(t *testing.T) {
	var workspace Workspace
	key, id, payload := wire.Key{Number: 255, Secret: [16]byte{1}}, wire.PacketID{Epoch: 2, Sequence: 3}, []byte("a payload in clear text")
	sealed := newRing(key).Seal(nil, &workspace, key.Number, id, payload)
	if len(sealed) != len(payload)+wire.SealOverhead || bytes.Contains(sealed, payload) {
		t.Fatalf("sealed payload is %q", sealed)
	}
	for name, test := range map[string]struct {
		ring     *Ring
		id       wire.PacketID
		expected bool
	}{
		"same key":        {newRing(key), id, true},
		"one rotation":    {newRing(key, wire.Key{Number: 0}), id, true},
		"last rotation":   {newRing(key, wire.Key{Number: KeyCount - 2}), id, true},
		"full rotation":   {newRing(key, wire.Key{Number: KeyCount - 1}), id, false},
		"no key":          {newRing(), id, false},
		"replaced secret": {newRing(key, wire.Key{Number: 255}), id, false},
		"other sequence":  {newRing(key), wire.PacketID{Epoch: 2, Sequence: 4}, false},
		"other epoch":     {newRing(key), wire.PacketID{Epoch: 1, Sequence: 3}, false},
	} {
		if opened, ok := test.ring.Open(nil, &workspace, test.id, sealed); ok != test.expected || (ok && !bytes.Equal(opened, payload)) {
			t.Errorf("%s: Open returned %q and %v, expected %v", name, opened, ok, test.expected)
		}
	}
	for index := range sealed {
		changed := bytes.Clone(sealed)
		changed[index] ^= 2
		if _, ok := newRing(key).Open(nil, &workspace, id, changed); ok {
			t.Errorf("Open accepted a change of byte %d", index)
		}
	}
}
