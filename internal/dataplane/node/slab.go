package node

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// slabSize is one huge page.
	slabSize = 2 << 20
	// A node prepares one spare slab for each slabsPerSpare that it uses, up to maxSpareCount.
	slabsPerSpare = 2
	maxSpareCount = 8
)

// slabAllocator implements streamlog.Allocator with memory outside the Go heap.
//
// The logs of a busy relay can grow by 75,000 pages a second, as after a failover.
// Their page faults would saturate the event loop, so other goroutines take them
// in advance.
type slabAllocator struct {
	// used maps the first byte of each allocated slab to the slab.
	used   map[*byte][]byte
	spares chan []byte
	// spareCount includes the slabs that are still being prepared.
	spareCount int
}

func newSlabAllocator() *slabAllocator {
	return &slabAllocator{used: map[*byte][]byte{}, spares: make(chan []byte, maxSpareCount)}
}

func (a *slabAllocator) AllocateSlab() []byte {
	var memory []byte
	select {
	case memory = <-a.spares:
		a.spareCount--
	default:
		memory = mapSlab()
	}
	a.used[&memory[0]] = memory
	for ; a.spareCount < min(len(a.used)/slabsPerSpare, maxSpareCount); a.spareCount++ {
		go func() { a.spares <- populateSlab(mapSlab()) }()
	}
	return memory
}

func (a *slabAllocator) ReleaseSlab(memory []byte) {
	delete(a.used, &memory[0])
	go unmapSlab(memory)
}

// close unmaps every slab. No log may be read afterwards.
func (a *slabAllocator) close() {
	for range a.spareCount {
		unmapSlab(<-a.spares)
	}
	for _, memory := range a.used {
		unmapSlab(memory)
	}
}

// mapSlab panics when the process is out of memory, as an allocation on the Go heap does.
func mapSlab() []byte {
	memory, err := unix.Mmap(-1, 0, slabSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for stream logs: %w", slabSize, err))
	}
	return memory
}

func populateSlab(memory []byte) []byte {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages work too.
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 0
	}
	return memory
}

func unmapSlab(memory []byte) {
	_ = unix.Munmap(memory) // It fails only for memory that Mmap did not return.
}
