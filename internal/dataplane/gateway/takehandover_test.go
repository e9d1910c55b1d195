package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// newTakeHandoverNetwork returns a network in which a taker at latency 0 has been on air for 1 s.
// Its booking ends after remaining. A second taker, at a latency of 1 s, starts startDelay after that.
func newTakeHandoverNetwork(t *testing.T, remaining, startDelay time.Duration) *network {
	n := newTakeNetwork(t)
	n.advance(time.Second)
	for _, node := range n.nodes {
		node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()) - time.Second - remaining)
	}
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		first, second := buildTaker(streams[0], 0), buildTaker(streams[0], time.Second)
		first.EndAt, second.Number, second.ID, second.StartAt, second.IsScheduled = handoverTime, 3, "next", handoverTime.Add(startDelay), true
		setTakeInterval(&second, nodeapi.OutputInterval{TakeRank: 3})
		return append(streams, first, second)
	})
	n.advance(time.Second)
	return n
}

func handOverTake(streams []nodeapi.Stream) []nodeapi.Stream {
	streams[1].IsDeleted, streams[1].IsBookedEnd, streams[2].IsScheduled = true, true, false
	return streams
}

func TestDisplacedStreamDoesNotReturnBetweenTakers(t *testing.T) {
	for _, lead := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		for _, laterID := range []string{"a", "b"} {
			for _, skew := range []time.Duration{0, 20 * time.Millisecond} {
				t.Run(fmt.Sprintf("the source leads by %v, and %s lags by %v", lead, laterID, skew), func(t *testing.T) {
					n := newTakeHandoverNetwork(t, lead, 0)
					n.editTables(handOverTake, "s", "t", "r1", "r2", "r3", "r4")
					n.advance(lead)
					n.editTables(handOverTake, map[string]string{"a": "b", "b": "a"}[laterID])
					n.advance(skew)
					n.editTables(handOverTake, laterID)
					n.advance(2 * time.Second)
					packetCount := n.finish()
					n.advance(time.Second)
					for _, decoder := range []string{siteURL, "a " + timedURL, "b " + timedURL} {
						n.expectReception(decoder, packetCount, reception{ssrcs: "12"}, 1100*time.Millisecond)
					}
				})
			}
		}
	}
}

func TestEndSignalReturnsTheOutputUnlessATakeFollowsAtOnce(t *testing.T) {
	for _, test := range []struct{ remaining, startDelay time.Duration }{{time.Minute, 0}, {time.Second, time.Minute}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := newTakeHandoverNetwork(t, test.remaining, test.startDelay)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams }, "s")
			n.advance(time.Second)
			packetCount := n.finish()
			for _, decoder := range []string{siteURL, "a " + timedURL} {
				n.expectReception(decoder, packetCount, reception{ssrcs: "121"}, 50*time.Millisecond)
			}
		})
	}
}

func TestTakeBehindADisplacedTakerDoesNotPause(t *testing.T) {
	n := newTakeHandoverNetwork(t, time.Second, 0)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		setTakeInterval(&streams[0], nodeapi.OutputInterval{TakeRank: 2})
		return append(streams, buildSilentStream(streams[0], 4, siteURL, 0))
	})
	n.advance(time.Second)
	n.editTables(handOverTake)
	n.advance(2 * time.Second)
	packetCount := n.finish()
	n.advance(time.Second)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1212"}, 50*time.Millisecond)
}

// The managers clear StartAt once it has passed, so the first entry of a booking that was created just before lacks it.
func TestLastMomentBookingWaitsBehindAnEndedTaker(t *testing.T) {
	n := newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[0].EndAt = handoverTime
		setTakeInterval(&streams[0], nodeapi.OutputInterval{TakeRank: 1})
		return streams
	})
	n.advance(2 * time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		next := buildTaker(streams[0], 0)
		next.EndAt, next.BookedStartAt = time.Time{}, handoverTime
		setTakeInterval(&next, nodeapi.OutputInterval{})
		editOutput(&next, func(output *nodeapi.Output) { output.URLs = []string{timedURL, directURL + "next"} })
		streams[0].IsDeleted, streams[0].IsBookedEnd = true, true
		return append(streams, next)
	})
	n.advance(2 * time.Second)
	n.finish()
	expected := n.decoders["a "+directURL+"next"].messages
	for _, decoder := range []string{siteURL, "a " + timedURL} {
		got := n.decoders[decoder].messages
		first := slices.IndexFunc(got, func(packet []byte) bool { return packet[11] == 2 })
		if len(expected) == 0 || len(got)-first != len(expected) {
			t.Errorf("%s got %d messages of the booking, expected %d", decoder, len(got)-first, len(expected))
		}
	}
}
