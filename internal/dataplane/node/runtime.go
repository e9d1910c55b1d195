package node

import (
	"runtime"
	"runtime/debug"
)

const (
	// processorCount keeps a processor free for the event loop beside TLS, SRT and the
	// garbage collector, also on a small host. More only makes each collection wake more threads.
	processorCount = 4
	// gcPercent makes collections, which stop the event loop twice, rare. It costs
	// little memory, because the stream logs are outside the heap.
	gcPercent = 200
)

// TuneRuntime configures the Go runtime for a process whose job is to run one node.
func TuneRuntime() {
	runtime.GOMAXPROCS(processorCount)
	debug.SetGCPercent(gcPercent)
}

// ReserveProcessors lets workerCount busy goroutines run beside the event loop and one other goroutine.
// They are a gateway's output workers or a relay's further shards, and never both.
func ReserveProcessors(workerCount int) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), workerCount+2))
}
