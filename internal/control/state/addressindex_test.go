package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAddressIndexFindsWhatAScanFinds(t *testing.T) {
	random, current := rand.New(rand.NewPCG(1, 0)), New()
	for number := range uint32(20) {
		current.streams = append(current.streams, &Stream{ID: fmt.Sprintf("s%02d", number), Version: Version{Number: number + 1}})
	}
	drawHashes := func() (hashes []uint64) {
		for range random.IntN(8) {
			hashes = append(hashes, getAddressHash(fmt.Sprint("site-", random.IntN(40)), uint16(random.IntN(8))))
		}
		slices.Sort(hashes)
		return slices.Compact(hashes)
	}
	for step := range 2000 {
		previous, offset := current.Clone(), random.IntN(len(current.streams))
		changed := new(*current.streams[offset])
		changed.addresses.indexed = drawHashes()
		current.streams = slices.Clone(current.streams)
		current.streams[offset] = changed
		current.addresses = current.addresses.replaceHashes(changed, previous.streams[offset].addresses.indexed, changed.addresses.indexed)
		rebuilt := &State{streams: current.streams, addresses: buildAddressIndex(current.streams)}
		for name, checked := range map[string]*State{"previous": previous, "current": current, "rebuilt": rebuilt} {
			hashes := drawHashes()
			expected := slices.DeleteFunc(slices.Clone(checked.streams), func(stream *Stream) bool {
				return !slices.ContainsFunc(hashes, func(hash uint64) bool { return slices.Contains(stream.addresses.indexed, hash) })
			})
			if actual := checked.findStreams(checked.addresses.listUsers(hashes)); !slices.Equal(actual, expected) {
				t.Fatalf("step %d: the %s index finds %d streams, expected %d", step, name, len(actual), len(expected))
			}
		}
	}
}
