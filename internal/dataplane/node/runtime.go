package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// processorCount keeps a processor free for the event loop beside TLS, SRT and the
	// garbage collector, also on a small host. More only makes each collection wake more threads.
	processorCount = 4
	// gcPercent makes collections, which stop the event loop twice, rare. It costs
	// little memory, because the stream logs are outside the heap.
	gcPercent = 200
	// hugeHeapSize holds the heap of a node with a few hundred streams.
	hugeHeapSize = 14 << 20
)

// TuneRuntime configures the Go runtime for a process whose job is to run one node.
func TuneRuntime() {
	runtime.GOMAXPROCS(processorCount)
	// After a collection that finds the populated memory live, the runtime would release it.
	debug.SetGCPercent(-1)
	populateHugePages(make([]byte, hugeHeapSize))
	debug.SetGCPercent(gcPercent)
	runtime.GC()
}

// populateHugePages saves the TLB misses of the objects that reuse memory. Later faults
// get small pages, because a huge one can stall the event loop. See journal/forwarding-cost.md.
func populateHugePages(memory []byte) {
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_NOHUGEPAGE} {
		_ = unix.Madvise(memory, advice) // The call only saves time.
	}
}
