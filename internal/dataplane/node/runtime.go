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
	// hugeHeapSize is about the heap of a node with a few hundred streams, and little more than that of an idle one.
	hugeHeapSize = 6 * hugePageSize
)

// TuneRuntime configures the Go runtime for a process whose job is to run one node.
func TuneRuntime() {
	runtime.GOMAXPROCS(processorCount)
	debug.SetGCPercent(gcPercent)
	populateHugeHeap()
}

// populateHugeHeap puts the next allocations on huge pages. An iteration starts with a cold TLB, and in a virtual machine each
// miss on a small page costs several accesses to memory. The pages are taken before the node has links, and later faults get
// small ones, because a huge one can stall the event loop. See journal/cold-memory.md.
func populateHugeHeap() {
	previousPercent := debug.SetGCPercent(-1) // After a collection that finds the memory live, the runtime would release it.
	memory := make([]byte, hugeHeapSize)
	for offset := 0; offset < len(memory); offset += hugePageSize / 2 {
		memory[offset] = 1 // The kernel collapses only a range that has a page.
	}
	_ = unix.Madvise(memory, unix.MADV_COLLAPSE) // It only saves time, and needs Linux 6.1.
	debug.SetGCPercent(previousPercent)
	runtime.GC()
}

// ReserveProcessors lets workerCount busy goroutines run beside the event loop and one other goroutine.
// They are a gateway's output workers or a relay's further shards, and never both.
func ReserveProcessors(workerCount int) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), workerCount+2))
}
