package gateway

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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

func TestResumedReceiverOmitsWhatTheInputReceivedDuringItsSuspension(t *testing.T) {
	p := newPair(t, 0)
	p.endpoints[inputURL].latency = bufferingLatency
	p.setManagerClock(p.source, 0)
	p.setManagerClock(p.receiver, 0)
	start := nodeapi.Mark(handoverTime.UnixNano())
	p.source.entry.LatestStart, p.receiver.entry.Output.Start = start, start
	p.changeStream(func(*nodeapi.Stream) {})
	p.send(rateBps, bufferingLatency, 1316)
	p.sent = nil
	p.send(rateBps, time.Second, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
}

func TestBookedTakeWaitsForTheLatencyOfItsInput(t *testing.T) {
	n := newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		taker := buildTaker(streams[0], networkLatency)
		taker.IsScheduled = true
		return append(streams, taker)
	})
	n.getNode("s").inputs[backupURL].latency = bufferingLatency
	n.advance(time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsScheduled = false; return streams })
	n.advance(2 * bufferingLatency)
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
