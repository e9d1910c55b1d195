package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestMergeIgnoresTheBacklogOfAPausedBackupSource(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.advance(time.Second)
	backup, pausedAt := n.getNode("t"), n.getNode("t").readClock()
	backup.isStopped = true
	n.advance(12 * time.Second)
	// The socket has kept the first second, and the hold queue the end of that.
	const firstIndex, endIndex = 100, 250
	backlog := backup.inputs[backupURL].messages
	backup.inputs[backupURL].messages, backup.isStopped, n.encoders[1].isStopped = nil, false, true
	n.advance(time.Second)
	packetCount := n.finish()
	input := backup.gateway.sources[0]
	for index := firstIndex; index < endIndex; index++ {
		input.Offer(pausedAt+monotime.Time(index)*monotime.Time(packetInterval), backlog[index])
	}
	n.advance(2 * time.Second)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
	n.expectEvents("a")
}

func TestMergeDeliversPaddingThatBothInputsReceived(t *testing.T) {
	const paddingCount = packetsPerSecond / 5
	n := newNetwork(t, api.SourceModeMerge, atSameGateway)
	n.encoders[1].lagCount = paddingCount / 2
	for side := range n.encoders {
		n.encoders[side].replacePacket = newTransportEncoder(func(index int) int {
			if index < paddingCount {
				return nullPID
			}
			return videoPID
		})
	}
	n.advance(4 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 120*time.Millisecond)
	n.expectEvents("a")
}

func TestTakeoverByALaggingInputDoesNotPauseForItsSkew(t *testing.T) {
	const lagCount = int(450 * time.Millisecond / packetInterval)
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.getEntry("s").Selection.MaxSkew, n.encoders[1].lagCount = highestMaxSkew, lagCount
	n.getNode("s").applyTable()
	n.getNode("t").applyTable()
	n.advance(2 * time.Second)
	n.getNode("s").isStopped = true
	n.advance(2 * time.Second)
	n.expectReception(siteURL, n.finish()-lagCount, reception{ssrcs: "1"}, plan.DetectionTime)
}

const longLinkDelay = 90 * time.Millisecond

// startRepair returns a merge whose long link has lost two packets 60 ms ago.
func startRepair(t *testing.T, replayDelay time.Duration) *network {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	for _, id := range []string{"r1", "r2", "r3", "r4"} {
		table := &n.getNode(id).table
		table.Links = table.Links[:len(table.Links)-1]
	}
	n.addLinks(longLinkDelay, "r1:r3 r2:r4")
	n.getEntry("s").Selection.ReplayDelay = replayDelay
	n.editTables(slices.Clone)
	n.advance(3 * time.Second)
	lossyArc := n.arcs[[2]string{"r1", "r3"}]
	lossyArc.SetConditions(wan.Conditions{MTU: 1000})
	n.advance(2 * packetInterval)
	lossyArc.SetConditions(wan.Conditions{})
	n.advance(60 * time.Millisecond)
	return n
}

func TestMergeReplaysAPacketThatWasUnderRepair(t *testing.T) {
	for name, fault := range map[string]func(source *networkNode){
		"failure": func(source *networkNode) { source.isStopped = true },
		"drain": func(source *networkNode) {
			source.table.IsDrained = true
			source.applyTable()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startRepair(t, 2*(longLinkDelay+plan.RetryMargin)-plan.MaxLateness)
			fault(n.getNode("s"))
			n.advance(time.Second)
			n.expectReception("a "+directURL, n.finish(), reception{ssrcs: "1"}, plan.MaxGap)
			n.expectEvents("a")
		})
	}
}

func TestMergeWithoutAReplayDelayKeepsAPacketUnderRepair(t *testing.T) {
	const maxLostCount = 8
	n := startRepair(t, 0)
	n.getNode("s").isStopped = true
	n.advance(time.Second)
	got := n.summarizeReception("a "+directURL, n.finish())
	if got.ssrcs != "1" || got.repeatCount > 0 || got.lostCount > maxLostCount {
		t.Errorf("the receiver got %+v, expected one flow without repeats and at most %d lost packets", got, maxLostCount)
	}
	var symptom error
	if got.lostCount > 0 {
		n.expectEvents("a", driver.EventLoss)
		symptom = fmt.Errorf("%d packets are lost", got.lostCount)
	}
	knownbug.ExpectFailure(t, "merge-replay-omits-packet-under-repair", symptom)
}

func TestDrainedSourceFillsTheHolesOfTheBackupInput(t *testing.T) {
	for _, location := range []backupLocation{atPartner, atOtherSite} {
		for _, lagCounts := range [][2]int{{0, 0}, {25, 0}, {0, 25}} {
			t.Run(fmt.Sprint(location, lagCounts), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeMerge, location)
				n.encoders[0].lagCount, n.encoders[1].lagCount = lagCounts[0], lagCounts[1]
				n.encoders[1].dropsPacket = func(index int) bool { return index == 2*packetsPerSecond }
				n.advance(1500 * time.Millisecond)
				n.getNode("s").table.IsDrained = true
				n.getNode("s").applyTable()
				if n.advance(time.Second); len(n.getNode("s").measure().LeasedStreams) > 0 {
					t.Error("the drained source has kept the lease")
				}
				n.expectReception(siteURL, n.finish()-lagCounts[1], reception{ssrcs: "1"}, plan.DetectionTime)
				n.expectEvents("a")
			})
		}
	}
}

func TestMergeWithoutAPrimaryInputChangesToSwitch(t *testing.T) {
	for _, location := range []backupLocation{atPartner, atOtherSite} {
		for _, update := range []struct {
			firstID, secondID string
			interval          time.Duration
		}{{"s", "t", 0}, {"s", "t", 200 * time.Millisecond}, {"t", "s", 30 * time.Millisecond}, {"t", "s", 200 * time.Millisecond}} {
			t.Run(fmt.Sprint(location, update), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeMerge, location)
				n.advance(1500 * time.Millisecond)
				n.encoders[0].isStopped = true
				n.advance(500 * time.Millisecond)
				for _, id := range []string{update.firstID, update.secondID} {
					n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
						streams[0].Selection = &nodeapi.SourceSelection{Mode: api.SourceModeSwitch}
						return streams
					}, id)
					n.advance(update.interval)
				}
				n.advance(700 * time.Millisecond)
				n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, plan.DetectionTime)
				n.expectEvents("a")
			})
		}
	}
}

func TestMergeDoesNotPauseWhenItsLeadingEncoderFails(t *testing.T) {
	const lagCount = int(100 * time.Millisecond / packetInterval)
	for _, location := range []backupLocation{atSameGateway, atPartner} {
		for leading := range 2 {
			t.Run(fmt.Sprint(location, leading), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeMerge, location)
				n.encoders[1-leading].lagCount = lagCount
				for _, isStopped := range []bool{false, true, false, true} {
					n.encoders[leading].isStopped = isStopped
					n.advance(1500 * time.Millisecond)
				}
				n.expectReception(siteURL, n.finish()-lagCount, reception{ssrcs: "1"}, smoothGap)
			})
		}
	}
}

func TestDrainOfAMergesSourceDoesNotPauseForTheSkew(t *testing.T) {
	for _, lagCount := range []int{10, 30} {
		n := newNetwork(t, api.SourceModeMerge, atOtherSite)
		n.encoders[1].lagCount = lagCount
		n.advance(1500 * time.Millisecond)
		n.getNode("s").table.IsDrained = true
		n.getNode("s").applyTable()
		n.advance(time.Second)
		n.expectReception(siteURL, n.finish()-lagCount, reception{ssrcs: "1"}, smoothGap)
	}
}
