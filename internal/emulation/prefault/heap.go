package prefault

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapBytes holds the heap of a gateway with a few hundred streams.
const heapBytes = 14 << 20

// PopulateHeap puts the next allocations of the process on huge pages. A node that shares
// its core starts each iteration with an empty TLB. See journal/forwarding-cost.md.
func PopulateHeap() {
	// After a collection that finds the memory live, the runtime would release it.
	gcPercent := debug.SetGCPercent(-1)
	memory := make([]byte, heapBytes)
	// Later faults get small pages, because a huge one can stall the event loop.
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_NOHUGEPAGE} {
		_ = unix.Madvise(memory, advice) // The call only saves time.
	}
	debug.SetGCPercent(gcPercent)
	runtime.GC()
}
