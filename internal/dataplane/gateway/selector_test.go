package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// removeBackupSource is the edit of the source gateway's table.
func removeBackupSource(streams []nodeapi.Stream) []nodeapi.Stream {
	streams[0].Partner, streams[0].Selection = nil, nil
	return streams
}

func subscribeToBothSources(streams []nodeapi.Stream) []nodeapi.Stream {
	streams[0].Routes[0].Hitless = true
	return streams
}

func TestRemovedBackupSourceWithAnOldTableStaysOffAir(t *testing.T) {
	for _, location := range []backupLocation{atPartner, atOtherSite} {
		t.Run(string(location), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, location)
			n.encoders[1].isStopped = true // so that s has the lease
			n.advance(time.Second)
			n.encoders[1].isStopped = false
			n.editTables(subscribeToBothSources, "r1", "r2", "r3", "r4", "a", "b")
			n.editTables(removeBackupSource, "s")
			for restartCount := range 2 {
				if n.advance(2 * time.Second); n.getNode("t").engine.FindStream(1).IsPublishing() {
					t.Errorf("the removed backup source publishes after %d restarts", restartCount)
				}
				n.getNode("t").start()
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
		})
	}
}

func TestAddedBackupSourceDoesNotDisplaceASourceWithAnOldTable(t *testing.T) {
	for _, hasFeed := range []bool{true, false} {
		t.Run(fmt.Sprint("the backup source receives the stream: ", hasFeed), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atOtherSite)
			n.stopEncoders(true)
			source, backup := *n.getEntry("s"), *n.getEntry("t")
			source.Number, backup.Number, source.Partner.IsPending, backup.Partner.IsPending = 2, 2, true, true
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return nil }, "t")
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return removeBackupSource([]nodeapi.Stream{source}) }, "s")
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				streams[0].Number = 2
				return subscribeToBothSources(streams)
			}, "r1", "r2", "r3", "r4", "a", "b")
			if hasFeed {
				n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[0].Number = 2; return streams }, "r5")
			}
			n.advance(500 * time.Millisecond)
			n.packetCount = 0
			n.stopEncoders(false)
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{backup} }, "t")
			n.advance(2 * time.Second)
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{source} }, "s")
			n.advance(time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
		})
	}
}

func TestSelectionTakesEffectOnceAcrossARestart(t *testing.T) {
	for _, location := range []backupLocation{atSameGateway, atPartner} {
		t.Run(string(location), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, location)
			sourceIDs := []string{"s", n.encoders[1].gatewayID}
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				streams[0].Selection = &nodeapi.SourceSelection{Mode: api.SourceModeSwitch, Revision: 1, SelectsBackup: true}
				return streams
			}, sourceIDs...)
			n.advance(1200 * time.Millisecond)
			n.encoders[1].isStopped = true
			n.advance(300 * time.Millisecond)
			n.encoders[1].isStopped = false
			for _, id := range sourceIDs {
				n.getNode(id).start()
			}
			n.advance(2 * time.Second)
			if ssrcs := n.summarizeReception(siteURL, n.finish()).ssrcs; ssrcs != "121" {
				t.Errorf("the output got the encoders %s, expected 121", ssrcs)
			}
		})
	}
}

func TestReturningSourceYieldsToAPartnerThatHasRestarted(t *testing.T) {
	for _, hasDisk := range []bool{true, false} {
		n := newNetwork(t, api.SourceModeSwitch, atPartner)
		n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
			streams[0].Selection = &nodeapi.SourceSelection{Mode: api.SourceModeSwitch, Revision: 1, SelectsBackup: true}
			return streams
		}, "s", "t")
		n.advance(1200 * time.Millisecond)
		n.getNode("t").isStopped = true
		if n.advance(500 * time.Millisecond); !hasDisk {
			n.getNode("s").term = 0
		}
		n.getNode("s").start()
		n.advance(2 * time.Second)
		n.getNode("t").isStopped = false
		n.advance(time.Second)
		var symptom error
		switch ssrcs := n.summarizeReception(siteURL, n.finish()).ssrcs; {
		case ssrcs == "1212" && !hasDisk:
			symptom = errors.New("the returning gateway has displaced its partner")
		case ssrcs != "121":
			t.Errorf("hasDisk=%t: the output got the encoders %s, expected 121", hasDisk, ssrcs)
		}
		if !hasDisk {
			knownbug.ExpectFailure(t, "returning-source-displaces-a-restarted-partner", symptom)
		}
	}
}

func TestStandbyWithoutASignalWaitsForAStalledSource(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atPartner)
	n.encoders[1].isStopped = true
	n.advance(time.Second)
	gatewayFaults["pause"](n, "s", 300*time.Millisecond)
	n.advance(2 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, networkLatency)
}

func TestReturningSourceYieldsToABackupSourceThatWasAddedMeanwhile(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atOtherSite)
	source, entry := n.getNode("s"), *n.getEntry("s")
	n.editTables(removeBackupSource, "s")
	n.advance(500 * time.Millisecond)
	n.setCut(true, "s")
	entry.Partner.IsPending, n.getEntry("t").Partner.IsPending = true, true
	n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{entry} }, "s")
	source.gateway.SetHeld(source.readClock(), true)
	n.getNode("t").start()
	n.advance(2500 * time.Millisecond)
	n.setCut(false, "s")
	n.advance(300 * time.Millisecond)
	source.gateway.SetHeld(source.readClock(), false)
	n.advance(2 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "12"}, 2*time.Second)
}

func TestDelayedTakeoverPublishesTheMessageThatEndsTheDelay(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atPartner)
	n.stopEncoders(true)
	n.getNode("s").isStopped = true
	n.advance(500 * time.Millisecond)
	n.packetCount = 0
	n.stopEncoders(false)
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "2"}, smoothGap)
}

// holdGateway holds the gateway id for duration, as its node does until it knows that its table is current.
func (n *network) holdGateway(id string, duration time.Duration) {
	node := n.getNode(id)
	node.gateway.SetHeld(node.readClock(), true)
	n.advance(duration)
	node.gateway.SetHeld(node.readClock(), false)
}

func TestHeldSourceKeepsItsBacklogFromAStandbyWithoutASignal(t *testing.T) {
	for _, mode := range []api.SourceMode{api.SourceModeSwitch, api.SourceModeMerge} {
		t.Run(string(mode), func(t *testing.T) {
			n := newNetwork(t, mode, atPartner)
			n.encoders[1].isStopped = true
			n.advance(time.Second)
			n.holdGateway("s", 0)
			gatewayFaults["pause"](n, "s", 300*time.Millisecond)
			n.holdGateway("s", 100*time.Millisecond)
			n.advance(2 * time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, networkLatency)
		})
	}
}

func TestAddedBackupSourceWithoutASignalWaitsForASourceThatIsCutOff(t *testing.T) {
	for _, cutTime := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(cutTime.String(), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atOtherSite)
			source, entry := n.getNode("s"), *n.getEntry("s")
			n.encoders[1].isStopped = true
			n.editTables(removeBackupSource, "s")
			n.advance(500 * time.Millisecond)
			n.holdGateway("s", 0)
			source.gateway.SetHeld(source.readClock(), true)
			entry.Partner.IsPending, n.getEntry("t").Partner.IsPending = true, true
			n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{entry} }, "s")
			n.getNode("t").start()
			gatewayFaults["cut"](n, "s", cutTime)
			n.holdGateway("s", 300*time.Millisecond)
			n.advance(500 * time.Millisecond)
			packetCount := n.finish()
			n.advance(cutTime)
			n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, cutTime+networkLatency)
		})
	}
}

func TestStalledSourceKeepsItsBacklogFromAStandbyThatGetsItsSignal(t *testing.T) {
	const silentTime = 300 * time.Millisecond
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.encoders[1].isStopped = true
	n.advance(time.Second)
	n.getNode("s").isStopped = true
	n.advance(silentTime)
	n.encoders[1].isStopped = false
	gatewayFaults["pause"](n, "s", 100*time.Millisecond)
	n.advance(time.Second)
	got := n.summarizeReception(siteURL, n.finish())
	if got.repeatCount > 0 || got.lostCount > int(silentTime/packetInterval)+1 {
		t.Errorf("the output got %+v, expected no repeat and every packet that the backup input has had", got)
	}
	var symptom error
	if got.lostCount > 0 {
		n.expectEvents("a", driver.EventLoss)
		symptom = fmt.Errorf("%d packets are lost", got.lostCount)
	}
	knownbug.ExpectFailure(t, "backup-signal-during-a-stall", symptom)
}

func TestRestartedSourceStartsWithTheSelectedInput(t *testing.T) {
	for _, location := range []backupLocation{atSameGateway, atPartner, atOtherSite} {
		for hasBackupSignal, expected := range map[bool]string{true: "12", false: "121"} {
			n := newNetwork(t, api.SourceModeSwitch, location)
			sourceIDs := []string{"s", n.encoders[1].gatewayID}
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				streams[0].Selection = &nodeapi.SourceSelection{Mode: api.SourceModeSwitch, Revision: 1, SelectsBackup: true}
				return streams
			}, sourceIDs...)
			n.advance(1200 * time.Millisecond)
			n.encoders[1].isStopped = !hasBackupSignal
			for _, id := range sourceIDs {
				n.getNode(id).start()
			}
			n.advance(1500 * time.Millisecond)
			if ssrcs := n.summarizeReception(siteURL, n.finish()).ssrcs; ssrcs != expected {
				t.Errorf("%s, hasBackupSignal=%t: the output got the encoders %s, expected %s", location, hasBackupSignal, ssrcs, expected)
			}
		}
	}
}
