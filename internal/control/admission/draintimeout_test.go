package admission

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestDrainTimeoutCoversTheLatencyOfAnSRTInput(t *testing.T) {
	for url, latency := range map[string]time.Duration{"udp://:9000": 0, "srt://:9000": 10 * time.Second, "srt://:9000?latency=15000000": 15 * time.Second} {
		stream := new(state.Stream)
		stream.Spec = api.StreamSpec{Input: url, BurstMs: new(1000.0), LatencyMs: new(0.0)}
		if actual, expected := computeDrainTimeout(stream), latency+time.Second+drainMargin; actual != expected {
			t.Errorf("the drain timeout for %s is %v, expected %v", url, actual, expected)
		}
	}
}
