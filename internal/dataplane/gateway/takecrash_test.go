package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The tables of cluster version 3 have no OutputInterval.TakenAt.
func TestCrashKeepsTheTimeOfACutBeforeTheVersionIsRaised(t *testing.T) {
	const takerLatency = 1500 * time.Millisecond
	n, decoder := newTakeNetwork(t), "a "+timedURL
	n.advance(time.Second)
	n.addTaker(takerLatency)
	setTakeInterval(&n.getNode("a").table.Streams[1], nodeapi.OutputInterval{TakeRank: 1})
	n.advance(100 * time.Millisecond)
	n.restartHeld("a")
	n.advance(3 * time.Second)
	var symptom error
	got, gap := n.summarizeReception(decoder, 0), n.decoders[decoder].computeMaxGap()
	if got.ssrcs != "12" || gap > takerLatency+plan.MaxGap {
		t.Errorf("the decoder got the encoders %q with a gap of %v, expected 12 and at most %v", got.ssrcs, gap, takerLatency+plan.MaxGap)
	} else if gap > networkLatency+plan.MaxGap {
		symptom = fmt.Errorf("the output paused for %v, and the displaced stream's latency is %v", gap, networkLatency)
	}
	knownbug.ExpectFailure(t, "take-cuts-early-after-a-crash", symptom)
}
