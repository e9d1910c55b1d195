package node

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func waitForGCPercent(t *testing.T, lowest, highest uint64) {
	t.Helper()
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); runtime.GC() {
		if metrics.Read(samples); samples[0].Value.Uint64() >= lowest && samples[0].Value.Uint64() <= highest {
			return
		}
	}
	t.Fatalf("GC percent = %d, expected %d to %d", samples[0].Value.Uint64(), lowest, highest)
}

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	TuneRuntime()
	streamLogs := make([]byte, 20*minHeadroomBytes)
	waitForGCPercent(t, minGCPercent, minGCPercent)
	runtime.KeepAlive(streamLogs)
	waitForGCPercent(t, 100, maxGCPercent)
}
