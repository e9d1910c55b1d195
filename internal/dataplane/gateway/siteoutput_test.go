package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

func TestDrainedGatewayKeepsTheLeaseUntilTheFormerHolderReceivesAgain(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.getNode("b").table.IsDrained = true
	n.getNode("b").applyTable()
	n.advance(time.Second)
	gatewayFaults["cut"](n, "a", 1600*time.Millisecond)
	n.advance(3 * time.Second)
	if term := n.getNode("b").gateway.streams[0].listLeases()[0].GetTerm(); term != 3 {
		t.Errorf("the term is %d, expected 3 after one takeover and one handover", term)
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: maxRepeatCount}, maxProgressSkew)
}

func TestHolderThatStallsAndIsCutOffRepeatsAtMost20Milliseconds(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(time.Second)
	var before reception
	for _, stall := range []time.Duration{20 * time.Millisecond, 35 * time.Millisecond} {
		for _, cutDelay := range []time.Duration{0, 2 * time.Millisecond, 5 * time.Millisecond} {
			holderID := map[bool]string{true: "a", false: "b"}[len(n.getNode("a").measure().LeasedStreams) > 0]
			gatewayFaults["pause"](n, holderID, stall)
			n.advance(cutDelay)
			gatewayFaults["cut"](n, holderID, 200*time.Millisecond)
			n.advance(time.Second)
			after := n.summarizeReception(siteURL, 0)
			if repeatCount := after.repeatCount - before.repeatCount; repeatCount > maxRepeatCount {
				t.Errorf("stall %v, cut %v later: %d packets repeat, expected at most %d", stall, cutDelay, repeatCount, maxRepeatCount)
			}
			before = after
		}
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: before.repeatCount}, maxProgressSkew)
}

func TestAddedOutputThatWaitsDoesNotPauseTheOthers(t *testing.T) { runOutputThatWaits(t, 1) }

// An output that replaces another continues its interval, so it has no later start than the others.
func TestReplacingOutputThatWaitsDoesNotPauseTheOthers(t *testing.T) { runOutputThatWaits(t, 0) }

// runOutputThatWaits gives a stream on air a further output with start, at which an ended stream still plays.
func runOutputThatWaits(t *testing.T, start nodeapi.Mark) {
	const sharedURL = "udp://127.0.0.1:6012"
	n := newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		ending := buildTaker(streams[0], 1500*time.Millisecond)
		editOutput(&ending, func(output *nodeapi.Output) { output.URLs, output.SiteURLs = nil, []string{sharedURL} })
		return append(streams, ending)
	})
	n.advance(2 * time.Second)
	lastIndex := n.packetCount - 1
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[1].IsDeleted = true
		editOutput(&streams[0], func(output *nodeapi.Output) {
			output.SiteURLs, output.Intervals = []string{siteURL, sharedURL}, map[string]nodeapi.OutputInterval{sharedURL: {Start: start}}
		})
		return streams
	})
	n.advance(3 * time.Second)
	packetCount, shared := n.finish(), n.decoders["a "+sharedURL].messages
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
	firstIndex := getPacketIndex(shared[0])
	n.expectReception("a "+sharedURL, packetCount, reception{ssrcs: "21", lostCount: firstIndex}, smoothGap)
	if index := getPacketIndex(shared[lastIndex-firstIndex]); index != lastIndex {
		t.Errorf("got packet %d in place of the ended stream's last, %d", index, lastIndex)
	}
}

// The holder has every message of the stream in its playout buffer, so its progress is still at offset 0.
func TestGatewayThatRestartsBeforeTheFirstMessageIsDueLeavesTheLease(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.stopEncoders(true)
	n.getNode("a").isStopped, n.getNode("b").table.IsDrained = true, true
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[0], func(output *nodeapi.Output) { output.Latency = 900 * time.Millisecond })
		return streams
	})
	n.advance(time.Second)
	n.packetCount = 0
	n.stopEncoders(false)
	n.advance(400 * time.Millisecond)
	n.setCut(true, "a", "r3") // so that a hears b before it has a packet
	n.getNode("a").start()
	n.advance(3 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, maxProgressSkew)
}

func TestStandbyTakesALeaseThatItsDeadPartnerNeverHeld(t *testing.T) {
	n := newTakeNetwork(t)
	output := n.getEntry("a").Output
	setOutputs := func(output *nodeapi.Output, ids ...string) {
		for _, id := range ids {
			n.getEntry(id).Output = output
			n.getNode(id).applyTable()
		}
	}
	setOutputs(nil, "a", "b")
	n.advance(time.Second)
	setOutputs(output, "a", "b")
	n.setCut(true, "b") // a sends its first claim, and gets no answer
	n.arcs[[2]string{"a", "b"}].SetConditions(wan.Conditions{})
	n.advance(2 * packetInterval)
	n.getNode("a").isStopped = true
	n.setCut(false, "b")
	n.advance(networkLatency / 2)
	if term := n.getNode("b").gateway.streams[0].listLeases()[0].GetTerm(); term != 2 {
		t.Errorf("the term is %d, expected 2, so that a restart of a cannot skip what b has buffered", term)
	}
}

func TestDrainedGatewayKeepsItsOutputUntilANewPartnerHasEveryMessage(t *testing.T) {
	for _, ids := range [][2]string{{"a", "b"}, {"b", "a"}} {
		for _, partnerLead := range []time.Duration{-50 * time.Millisecond, 0, 50 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s is added %v earlier", ids[1], partnerLead), func(t *testing.T) {
				t.Parallel()
				runAddedPartner(t, ids[0], ids[1], partnerLead)
			})
		}
	}
}

// runAddedPartner gives the stream to addedID, partnerLead before the table of drainedID names that partner. Another stream keeps their session up.
func runAddedPartner(t *testing.T, drainedID, addedID string, partnerLead time.Duration) {
	n := newTakeNetwork(t)
	n.stopEncoders(true)
	for _, id := range []string{"r3", "r4", "a", "b"} {
		n.getEntry(id).Routes = []nodeapi.Route{newRoute(1)}
	}
	n.getEntry("r3").Routes[0].PrimaryParent = "r1"
	for _, ends := range [][2]string{{"a", "r3"}, {"r4", "r3"}, {"b", "r4"}} {
		n.setParents(ends[0], ends[1], "", 0)
	}
	originals := map[string]nodeapi.Stream{"a": *n.getEntry("a"), "b": *n.getEntry("b")}
	setEntry := func(id string, entries ...nodeapi.Stream) {
		n.getNode(id).table.Streams = slices.Concat(entries, []nodeapi.Stream{buildSilentStream(originals[id], 2, "udp://127.0.0.1:6012", 0)})
		n.getNode(id).applyTable()
	}
	single := originals[drainedID]
	editOutput(&single, func(output *nodeapi.Output) { output.URLs, output.SiteURLs = []string{siteURL}, nil })
	single.Partner, n.getNode(drainedID).table.IsDrained = nil, true
	setEntry(drainedID, single)
	setEntry(addedID)
	parentID := originals[addedID].Routes[0].PrimaryParent
	parent := &n.getNode(parentID).table
	routes, earlier := parent.Streams[0].Routes, parent.Streams[0].Routes[0]
	earlier.PrimaryChildren = slices.DeleteFunc(slices.Clone(earlier.PrimaryChildren), func(id string) bool { return id == addedID })
	parent.Streams[0].Routes = []nodeapi.Route{earlier}
	for _, node := range n.nodes {
		node.start()
	}
	n.advance(1500 * time.Millisecond)
	n.packetCount = 0
	n.stopEncoders(false)
	n.advance(time.Second)
	// No message is due while the tables change, so the holder makes no progress.
	const pause = 160 * time.Millisecond
	packetCount := n.packetCount
	n.stopEncoders(true)
	n.advance(pause)
	n.packetCount = packetCount
	n.stopEncoders(false)
	n.advance(networkLatency - 3*pause/4)
	ids := []string{drainedID, addedID}
	if partnerLead > 0 {
		slices.Reverse(ids)
	}
	setEntry(ids[0], originals[ids[0]])
	n.advance(partnerLead.Abs())
	setEntry(ids[1], originals[ids[1]])
	n.advance(50 * time.Millisecond)
	parent.Streams[0].Routes = routes
	n.getNode(parentID).applyTable()
	if n.advance(2 * time.Second); len(n.getNode(drainedID).measure().LeasedStreams) > 0 {
		t.Error("the drained gateway still holds a lease")
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, pause+20*time.Millisecond)
}
