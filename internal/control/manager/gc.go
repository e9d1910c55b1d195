package manager

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// The heap grows by headroomFactor times its live size between collections, within these limits in bytes and
// then in percent. The default of 100% collects a small heap too often, on every idle
// core, and doubles a large one. See journal/control-plane-cpu.md.
const (
	headroomFactor   = 4
	minHeadroomBytes = 128 << 20
	maxHeadroomBytes = 2 << 30
	minGCPercent     = 50
	maxGCPercent     = 800
)

// TuneRuntime adapts the garbage collector to the live heap after each collection, unless
// GOGC is set. Call it once, in a process whose job is to run one manager.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(struct{}{})
	}
}

func adjustGCPercent(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	liveBytes := max(1, samples[0].Value.Uint64()+samples[1].Value.Uint64())
	headroomBytes := min(max(headroomFactor*liveBytes, minHeadroomBytes), maxHeadroomBytes)
	debug.SetGCPercent(int(min(max(100*headroomBytes/liveBytes, minGCPercent), maxGCPercent)))
	// The next collection frees this object.
	runtime.AddCleanup(new(*byte), adjustGCPercent, struct{}{})
}
