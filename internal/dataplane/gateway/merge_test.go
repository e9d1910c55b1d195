package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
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

func TestMergeReplaysAPacketThatWasUnderRepair(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	for _, id := range []string{"r1", "r2", "r3", "r4"} {
		table := &n.getNode(id).table
		table.Links = table.Links[:len(table.Links)-1]
	}
	n.addLinks(90*time.Millisecond, "r1:r3 r2:r4")
	n.editTables(slices.Clone)
	n.advance(3 * time.Second)
	lossyArc := n.arcs[[2]string{"r1", "r3"}]
	lossyArc.SetConditions(wan.Conditions{MTU: 1000})
	n.advance(2 * packetInterval)
	lossyArc.SetConditions(wan.Conditions{})
	n.advance(60 * time.Millisecond)
	n.getNode("s").isStopped = true
	n.advance(time.Second)
	got := n.summarizeReception("a "+directURL, n.finish())
	if got.ssrcs != "1" || got.repeatCount > 0 {
		t.Errorf("the receiver got %+v, expected one flow without repeats", got)
	}
	var symptom error
	if got.lostCount > 0 {
		n.expectEvents("a", EventLoss)
		symptom = fmt.Errorf("%d packets are lost", got.lostCount)
	}
	knownbug.ExpectFailure(t, "merge-replay-omits-packet-under-repair", symptom)
}

// finishAndFindLoss fails the test if siteURL has a repeat or lacks more than maxLostCount packets, and returns an error if it lacks any.
func (n *network) finishAndFindLoss(maxLostCount int) error {
	n.t.Helper()
	got := n.summarizeReception(siteURL, n.finish())
	if got.ssrcs != "1" || got.repeatCount > 0 || got.lostCount > maxLostCount {
		n.t.Errorf("the output got %+v, expected one flow without repeats and at most %d lost packets", got, maxLostCount)
	}
	if got.lostCount > 0 {
		return fmt.Errorf("%d packets are lost", got.lostCount)
	}
	return nil
}

func TestDrainedSourceFillsTheHolesOfTheBackupInput(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.encoders[1].dropsPacket = func(index int) bool { return index == 2*packetsPerSecond }
	n.advance(1500 * time.Millisecond)
	n.getNode("s").table.IsDrained = true
	n.getNode("s").applyTable()
	n.advance(time.Second)
	knownbug.ExpectFailure(t, "merge-with-one-input", n.finishAndFindLoss(1))
}

func TestMergeWithoutAPrimaryInputChangesToSwitch(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atOtherSite)
	n.advance(1500 * time.Millisecond)
	n.encoders[0].isStopped = true
	n.advance(500 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[0].Selection = &nodeapi.SourceSelection{Mode: api.SourceModeSwitch}
		return streams
	}, "s", "t")
	n.advance(500 * time.Millisecond)
	knownbug.ExpectFailure(t, "merge-with-one-input", n.finishAndFindLoss(int(plan.MaxLateness/packetInterval)))
}

func TestMergeDoesNotPauseWhenItsLeadingEncoderFails(t *testing.T) {
	const skew = 100 * time.Millisecond
	n := newNetwork(t, api.SourceModeMerge, atSameGateway)
	n.encoders[1].lagCount = int(skew / packetInterval)
	n.advance(1500 * time.Millisecond)
	n.encoders[0].isStopped = true
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish()-n.encoders[1].lagCount, reception{ssrcs: "1"}, skew+smoothGap)
	var symptom error
	if gap := n.decoders[siteURL].computeMaxGap(); gap > smoothGap {
		symptom = fmt.Errorf("the output paused for %v", gap)
	}
	knownbug.ExpectFailure(t, "merge-with-one-input", symptom)
}
