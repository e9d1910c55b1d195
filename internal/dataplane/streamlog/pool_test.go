package streamlog

import (
	"encoding/binary"
	"testing"
)

const testSlabBufferCount = 10

// countingAllocator overwrites a released slab, so that a use after the release shows.
type countingAllocator struct{ slabCount int }

func (a *countingAllocator) AllocateSlab() []byte {
	a.slabCount++
	return make([]byte, testSlabBufferCount*bufferSize)
}

func (a *countingAllocator) ReleaseSlab(memory []byte) {
	a.slabCount--
	clear(memory)
}

func TestPoolMemoryFollowsThePacketCount(t *testing.T) {
	const packetsPerTrim = 1000
	allocator := &countingAllocator{}
	pool := Pool{Allocator: allocator}
	var stored []bufferID
	var sequence uint64
	for _, packetCount := range []int{495, 95, 995, 5, 245} {
		for range 4 * packetsPerTrim {
			for ; len(stored) >= packetCount; stored = stored[1:] {
				if actual, expected := binary.BigEndian.Uint64(pool.getBuffer(stored[0])), sequence-uint64(len(stored)); actual != expected {
					t.Fatalf("buffer of packet %d holds packet %d", expected, actual)
				}
				pool.put(stored[0])
			}
			stored = append(stored, pool.get())
			binary.BigEndian.PutUint64(pool.getBuffer(stored[len(stored)-1]), sequence)
			if sequence++; sequence%packetsPerTrim == 0 {
				pool.Trim()
			}
		}
		if expected := packetCount/testSlabBufferCount + 1; allocator.slabCount != expected {
			t.Errorf("%d packets take %d slabs, expected %d", packetCount, allocator.slabCount, expected)
		}
	}
}
