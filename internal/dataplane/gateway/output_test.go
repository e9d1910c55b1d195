package gateway

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestEndedBookingDoesNotInterruptTheStreamAtItsNewOutput(t *testing.T) {
	n := newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		ending := buildTaker(streams[0], 1500*time.Millisecond)
		editOutput(&ending, func(output *nodeapi.Output) {
			output.URLs, output.SiteURLs, output.Intervals = []string{"udp://127.0.0.1:6010"}, []string{"udp://127.0.0.1:6012"}, nil
		})
		return append(streams, ending)
	})
	n.advance(2 * time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams })
	n.advance(500 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[1], func(output *nodeapi.Output) { output.URLs, output.SiteURLs = []string{timedURL}, []string{siteURL} })
		return streams
	})
	n.advance(3 * time.Second)
	packetCount := n.finish()
	for _, decoder := range []string{siteURL, "a " + timedURL} {
		n.expectReception(decoder, packetCount, reception{ssrcs: "1"}, smoothGap)
	}
}

func TestReplacingOutputGetsTheBacklogOfAHandover(t *testing.T) {
	const replacingURL = "udp://127.0.0.1:6010"
	n := newTakeNetwork(t)
	n.addNextBooking(time.Second, 0)
	n.advance(time.Second)
	n.startNextBooking()
	n.advance(1200 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[1], func(output *nodeapi.Output) { output.URLs = []string{replacingURL} })
		return streams
	})
	n.advance(2 * time.Second)
	packetCount := n.finish()
	if count := len(n.decoders["a "+timedURL].messages) + len(n.decoders["a "+replacingURL].messages); count != packetCount {
		t.Errorf("the two outputs got %d packets, expected %d", count, packetCount)
	}
}

func TestSiteThatIsAddedWhileAGatewayIsCutOffGetsItsStart(t *testing.T) {
	n := newTakeNetwork(t)
	output := n.getEntry("a").Output
	setOutput := func(output *nodeapi.Output) {
		for _, id := range []string{"a", "b"} {
			n.getEntry(id).Output = output
			n.getNode(id).applyTable()
		}
	}
	setOutput(nil)
	n.setCut(true, "a")
	n.advance(8 * time.Second) // the heartbeats of the earlier lease end
	setOutput(output)
	n.advance(300 * time.Millisecond)
	n.setCut(false, "a")
	n.advance(2 * time.Second)
	received := n.decoders[siteURL].messages
	missing := time.Duration(getPacketIndex(received[0])-getPacketIndex(n.decoders["b "+timedURL].messages[0])) * packetInterval
	if missing > 0 {
		t.Errorf("the site's output lacks the first %v that b has received", missing)
	}
}

func TestAddedOutputDoesNotWaitForThePartnersFirstClaim(t *testing.T) {
	for _, partner := range []string{"has a late table", "is dead"} {
		t.Run(partner, func(t *testing.T) {
			n := newTakeNetwork(t)
			original, node := *n.getEntry("b"), n.getNode("b")
			for _, id := range []string{"a", "b"} {
				n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
					streams[0].Output, streams[0].Partner = nil, nil
					return streams
				}, id)
			}
			n.getNode("a").isStopped = partner == "is dead"
			n.advance(8 * time.Second) // the heartbeats of the earlier lease end
			node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()))
			editOutput(&original, func(output *nodeapi.Output) { output.Start, output.Latency = moveTime, 150*time.Millisecond })
			n.setSourceStart(moveTime)
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{original} }, "b")
			n.advance(2 * time.Second)
			if delay := n.decoders[siteURL].times[0].Sub(n.decoders["b "+timedURL].times[0]); delay != 0 {
				t.Errorf("the site's output starts %v after that of b, expected no delay", delay)
			}
		})
	}
}
