package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

const (
	// maxProcessorCount leaves room beside the event loop for TLS, SRT and the
	// garbage collector. More only makes each collection wake more threads.
	maxProcessorCount = 4
	// Stream logs are most of a busy node's heap and produce no garbage, so the heap
	// may grow by only minGCPercent between collections, but by minHeadroomBytes at least.
	minGCPercent     = 8
	maxGCPercent     = 400
	minHeadroomBytes = 16 << 20

	hugeHeapSize = 32 << 20
)

// TuneRuntime configures the Go runtime for a process whose job is to run one node.
func TuneRuntime() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	reserveHugePages()
	adjustGCPercent([]metrics.Sample{{Name: "/gc/heap/live:bytes"}})
}

// reserveHugePages marks the next part of the Go heap for huge pages, which saves
// a TLB miss for each object that a packet touches. The reservation is never
// written, and the collection frees its addresses for later allocations.
func reserveHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeapSize), unix.MADV_HUGEPAGE) // Small pages work too.
	runtime.GC()
}

// adjustGCPercent runs again after each collection, as the cleanup of an unreachable object.
func adjustGCPercent(liveHeap []metrics.Sample) {
	metrics.Read(liveHeap)
	debug.SetGCPercent(computeGCPercent(liveHeap[0].Value.Uint64()))
	runtime.AddCleanup(new(*int), adjustGCPercent, liveHeap)
}

func computeGCPercent(liveBytes uint64) int {
	return int(min(max(100*minHeadroomBytes/(liveBytes+1), minGCPercent), maxGCPercent))
}
