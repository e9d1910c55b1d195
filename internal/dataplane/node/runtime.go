package node

import (
	"runtime"
	"runtime/debug"
)

const (
	// maxProcessorCount leaves room beside the event loop for TLS, SRT and the
	// garbage collector. More only makes each collection wake more threads.
	maxProcessorCount = 4
	// gcPercent is low because stream logs are most of the heap and produce no garbage.
	gcPercent = 25
)

// TuneRuntime configures the Go runtime for a process whose job is to run one node.
func TuneRuntime() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	debug.SetGCPercent(gcPercent)
}
