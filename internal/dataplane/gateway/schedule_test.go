package gateway

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// handoverTime is when the first booking of a test ends, on the managers' clock.
var handoverTime = time.Unix(1e9, 0)

// editTables applies edit to the streams of the nodes ids, or else of every node, and installs the results.
func (n *network) editTables(edit func(streams []nodeapi.Stream) []nodeapi.Stream, ids ...string) {
	for _, node := range n.nodes {
		if len(ids) > 0 && !slices.Contains(ids, node.id) {
			continue
		}
		if node.table.Streams = edit(slices.Clone(node.table.Streams)); !node.isStopped {
			node.applyTable()
		}
	}
}

// editOutput applies edit to a copy of the Output of entry, if that has one.
func editOutput(entry *nodeapi.Stream, edit func(*nodeapi.Output)) {
	if entry.Output != nil {
		entry.Output = new(*entry.Output)
		edit(entry.Output)
	}
}

// addNextBooking makes the stream a booking, and adds one that follows it with the same inputs and UDP outputs.
func (n *network) addNextBooking(latency, nextLatency time.Duration) {
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		first, next := streams[0], streams[0]
		first.EndAt, next.Number, next.ID, next.StartAt, next.IsScheduled = handoverTime, 2, "next", handoverTime, true
		editOutput(&first, func(output *nodeapi.Output) { output.Latency = latency })
		editOutput(&next, func(output *nodeapi.Output) { output.URLs, output.Latency = []string{timedURL}, nextLatency })
		return []nodeapi.Stream{first, next}
	})
}

func (n *network) startNextBooking(ids ...string) {
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[0].IsDeleted, streams[1].IsScheduled = true, false
		return streams
	}, ids...)
}

func TestLateExtensionResumesDelivery(t *testing.T) {
	for _, delay := range []time.Duration{tick, 100 * time.Millisecond, 300 * time.Millisecond, 4 * time.Second} {
		p := newPair(t, 150*time.Millisecond)
		p.send(rateBps, 500*time.Millisecond, 1316)
		p.changeStream(func(entry *nodeapi.Stream) { entry.EndAt, entry.IsDeleted = handoverTime, true })
		p.advance(delay)
		p.changeStream(func(entry *nodeapi.Stream) { entry.EndAt, entry.IsDeleted = handoverTime.Add(time.Hour), false })
		p.advance(200 * time.Millisecond)
		p.sent, p.endpoints[timedURL].messages, p.endpoints[directURL].messages = nil, nil, nil
		p.send(rateBps, 200*time.Millisecond, 1316)
		p.advance(200 * time.Millisecond)
		p.expectAllDelivered(timedURL, directURL)
	}
}

func TestHandoverToALowerLatencyLosesNothing(t *testing.T) {
	const latency, nextLatency = 5 * time.Second, 200 * time.Millisecond
	// The holder dies while the first booking drains, while the second one catches up, or afterwards.
	for _, killDelay := range []time.Duration{900 * time.Millisecond, 4500 * time.Millisecond, 6 * time.Second, 11 * time.Second} {
		t.Run(fmt.Sprint(killDelay), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeMerge, atSameGateway)
			n.addNextBooking(latency, nextLatency)
			n.advance(2 * time.Second)
			n.startNextBooking()
			n.advance(killDelay)
			n.getNode("a").isStopped = true
			n.advance(12*time.Second - killDelay)
			packetCount := n.finish()
			n.expectReception(siteURL, packetCount, reception{ssrcs: "1", repeatCount: 5}, 300*time.Millisecond)
			n.expectReception("b "+timedURL, packetCount, reception{ssrcs: "1"}, 50*time.Millisecond)
			times := n.decoders["b "+timedURL].times
			for index := 100; index < len(times); index++ {
				if duration := times[index].Sub(times[index-100]); duration < 100*packetInterval/3 {
					t.Fatalf("100 packets left in %v, expected at most about twice the stream's rate", duration)
				}
			}
		})
	}
}

func TestShortBookingPlaysOutAfterItHasLeftTheTable(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atSameGateway)
	n.addNextBooking(5*time.Second, 200*time.Millisecond)
	n.advance(time.Second)
	n.startNextBooking()
	n.advance(time.Second)
	packetCount := n.finish()
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams })
	n.advance(time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { return streams[:1] })
	n.advance(4 * time.Second)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, 50*time.Millisecond)
	n.expectReception("a "+timedURL, packetCount, reception{ssrcs: "1"}, 50*time.Millisecond)
}

func TestHandoverKeepsTheStateOfBothInputs(t *testing.T) {
	for name, test := range map[string]struct {
		mode  api.SourceMode
		edit  func(*[2]encoder)
		ssrcs string
	}{
		"switch with a dead primary":     {api.SourceModeSwitch, func(e *[2]encoder) { e[0].isStopped = true }, "2"},
		"switch with a restored primary": {api.SourceModeSwitch, func(e *[2]encoder) { e[0].dropsPacket = func(index int) bool { return index < 400 } }, "2"},
		"merge with a lagging primary":   {api.SourceModeMerge, func(e *[2]encoder) { e[0].lagCount = 25 }, "1"},
		"merge with a lagging backup":    {api.SourceModeMerge, func(e *[2]encoder) { e[1].lagCount = 25 }, "1"},
		"merge with a dead primary":      {api.SourceModeMerge, func(e *[2]encoder) { e[0].isStopped = true }, "1"},
	} {
		for _, location := range []backupLocation{atSameGateway, atPartner, atOtherSite} {
			for _, earlyID := range []string{"s", "t"} {
				t.Run(fmt.Sprintf("%s, %s, %s starts first", name, location, earlyID), func(t *testing.T) {
					n := newNetwork(t, test.mode, location)
					test.edit(&n.encoders)
					n.advance(3 * time.Second)
					n.addNextBooking(networkLatency, networkLatency)
					n.advance(time.Second)
					n.startNextBooking(earlyID)
					n.advance(30 * time.Millisecond)
					n.startNextBooking()
					n.advance(1500 * time.Millisecond)
					// A switched stream starts once its backup input has qualified.
					firstIndex := int(binary.BigEndian.Uint32(n.decoders[siteURL].messages[0][4:]))
					n.expectReception(siteURL, n.finish(), reception{ssrcs: test.ssrcs, lostCount: firstIndex}, 150*time.Millisecond)
				})
			}
		}
	}
}

func TestResumptionWithoutMarksKeepsEarlierMessagesOffAir(t *testing.T) {
	p := newPair(t, 500*time.Millisecond)
	p.receiver.entry.Output.IsSuspended = true
	p.applyTable(p.receiver, p.receiver.entry)
	p.send(rateBps/2, 200*time.Millisecond, 1316)
	p.receiver.gateway.SetHeld(p.now, true)
	p.send(rateBps/2, time.Second, 1316)
	p.advance(10 * tick)
	p.sent, p.receiver.entry.Output.IsSuspended = nil, false
	p.applyTable(p.receiver, p.receiver.entry)
	p.receiver.gateway.SetHeld(p.now, false)
	p.send(rateBps/2, 200*time.Millisecond, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
}
