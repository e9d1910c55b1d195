package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

const bufferingLatency = time.Second

func TestBookingOmitsWhatItsInputReceivedBeforeTheStart(t *testing.T) {
	p := newPair(t, 0)
	p.endpoints[inputURL].latency = bufferingLatency
	for _, isScheduled := range []bool{true, false} {
		p.changeStream(func(entry *nodeapi.Stream) { entry.IsScheduled = isScheduled })
		p.send(rateBps, bufferingLatency, 1316)
	}
	p.sent = nil
	p.send(rateBps, time.Second, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL, directURL)
}

// resumeReceiver returns a pair whose receiver has just got a start, and whose input has latency.
func resumeReceiver(t *testing.T, latency time.Duration) *pair {
	p := newPair(t, 0)
	p.endpoints[inputURL].latency = latency
	p.setManagerClock(p.source, 0)
	p.setManagerClock(p.receiver, 0)
	start := nodeapi.Mark(handoverTime.UnixNano())
	p.source.entry.LatestStart, p.receiver.entry.Output.Start = start, start
	p.changeStream(func(*nodeapi.Stream) {})
	return p
}

func TestResumedReceiverOmitsWhatTheInputReceivedDuringItsSuspension(t *testing.T) {
	for _, hasStartAtAnotherSite := range []bool{false, true} {
		p := resumeReceiver(t, bufferingLatency)
		if p.send(rateBps, bufferingLatency/2, 1316); hasStartAtAnotherSite {
			p.source.entry.LatestStart += nodeapi.Mark(bufferingLatency / 2)
			p.applyTable(p.source, p.source.entry)
		}
		p.send(rateBps, bufferingLatency/2, 1316)
		p.sent = nil
		p.send(rateBps, time.Second, 1316)
		p.advance(time.Second)
		p.expectAllDelivered(timedURL)
	}
}

func TestResumedReceiverOmitsTheSuspensionBehindAVeryLongLatency(t *testing.T) {
	const latency, maxLeakTime = driver.MaxPeerLatency, 2100 * time.Millisecond
	p := resumeReceiver(t, latency)
	p.send(rateBps/8, latency, 1316)
	var symptom error
	if times := p.endpoints[timedURL].times; len(times) > 0 {
		if symptom = fmt.Errorf("the output got %v of its suspension", p.now.Sub(times[0])); p.now.Sub(times[0]) > maxLeakTime {
			t.Error(symptom)
		}
	}
	knownbug.ExpectFailure(t, "srt-input-airs-content-before-start", symptom)
}

// bookBufferedTake returns a network with a booked taker whose input has bufferingLatency, and the function that runs its start.
func bookBufferedTake(t *testing.T) (n *network, runStart func()) {
	n = newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		taker := buildTaker(streams[0], networkLatency)
		taker.IsScheduled = true
		return append(streams, taker)
	})
	n.getNode("s").inputs[backupURL].latency = bufferingLatency
	n.advance(time.Second)
	return n, func() {
		n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsScheduled = false; return streams })
		n.advance(2 * bufferingLatency)
	}
}

func TestBookedTakeWaitsForTheLatencyOfItsInput(t *testing.T) {
	n, runStart := bookBufferedTake(t)
	runStart()
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "12"}, 20*time.Millisecond)
}

func TestHandoverToALowerRateKeepsWhatTheInputBuffers(t *testing.T) {
	p := newPair(t, 0)
	p.endpoints[inputURL].latency = bufferingLatency
	for _, isLater := range []bool{false, true} {
		p.applyBookings(0, 0, isLater, isLater, func(later *nodeapi.Stream) { later.RateBps = rateBps / 4 })
		p.send(rateBps, bufferingLatency, 1316)
	}
	p.advance(3 * time.Second)
	p.expectAllDelivered(timedURL)
}
