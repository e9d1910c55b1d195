package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// newTransitCluster returns a cluster with the active stream "s" from west to east.
func newTransitCluster(t *testing.T) *cluster {
	c := newCluster(t, newTransitTopology(100))
	c.createActiveStream("s", newSpec(8, "west", "east"))
	return c
}

func newRateUpdate(rateMbps float64) admission.UpdateStream {
	return admission.UpdateStream{ID: "s", Patch: api.StreamPatch{RateMbps: &rateMbps}}
}

// freezeTable makes a node keep reporting the position that it has now.
func (c *cluster) freezeTable(frozenID string) {
	position := c.Position()
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if nodeID == frozenID {
			report.Installed = position
		}
		return true
	}
}

func reportSecondGenerationUnconfirmed(_ string, report *nodeapi.Report) bool {
	report.Unconfirmed = []nodeapi.StreamGeneration{{Stream: 1, Generation: 2}}
	return true
}

func TestOldGenerationStaysUntilTheNewOneIsConfirmed(t *testing.T) {
	for name, obstruct := range map[string]func(*cluster){
		"a backup relay has not installed it": func(c *cluster) { c.freezeTable(c.getStream("s").Plan.Backup["east"]) },
		"a relay has lost only the managers":  func(c *cluster) { c.dropReports("e1") },
		"no marker has reached a receiver":    func(c *cluster) { c.editReport = reportSecondGenerationUnconfirmed },
		"a live neighbour of a silent relay has not reported it down": func(c *cluster) {
			c.down = []string{"e1"}
			c.dropReports("t3")
			c.replaceLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTransitCluster(t)
			obstruct(c)
			c.mustSubmit(newRateUpdate(4))
			c.runFor(20 * time.Second)
			if stream := c.FindStream("s"); stream.IsActive || stream.Generations[0].Number != 1 {
				t.Fatalf("generation 1 was retired or the stream is active: %+v", stream)
			}

			c.down, c.editReport = nil, nil
			c.replaceLeader()
			c.runFor(5 * time.Second)
			c.expectGenerations("s", api.StreamActive, 2)
		})
	}
}

func TestDeadNodeDoesNotBlockAChange(t *testing.T) {
	for _, nodeID := range []string{"e1", "e2", "east", "west"} {
		c := newTransitCluster(t)
		c.down = []string{nodeID}
		c.mustSubmit(newRateUpdate(4))
		c.runStep()
		c.expectGenerations("s", api.StreamActive, 2)
	}
}

func TestUnreachableReceiverIsWaivedOnlyInAStableOutage(t *testing.T) {
	c := newTransitCluster(t)
	c.down = []string{"t1", "t2", "t3"}
	c.editReport = reportSecondGenerationUnconfirmed
	c.mustSubmit(newRateUpdate(4))
	c.runFor(time.Second)
	c.expectGenerations("s", api.StreamInstalling, 1, 2)
	c.runFor(2 * time.Second)
	c.expectGenerations("s", api.StreamActive, 2)
}

func TestNewRateAppliesWithoutAFurtherCommand(t *testing.T) {
	c := newTransitCluster(t)
	expectPolicedRate := func(expectedBps int64) {
		t.Helper()
		if rateBps := c.BuildTable("west").Streams[0].RateBps; rateBps != expectedBps {
			t.Fatalf("the source polices %d bit/s, expected %d", rateBps, expectedBps)
		}
	}
	c.mustSubmit(newRateUpdate(16))
	expectPolicedRate(16e6)
	c.runStep()
	c.expectGenerations("s", api.StreamActive, 2)

	c.mustSubmit(newRateUpdate(2))
	expectPolicedRate(2e6)
}

func TestUnfinishedChangesAreBounded(t *testing.T) {
	c := newTransitCluster(t)
	c.dropReports("east")
	for rateMbps := 1.0; rateMbps <= 6; rateMbps++ {
		c.mustSubmit(newRateUpdate(rateMbps))
	}
	c.expectProblem(newRateUpdate(7), api.ProblemOverloaded)
	c.dropReports()
	c.mustSubmit(newRateUpdate(7))
}

func TestAcknowledgedChangeIsReplannedAroundALateRelay(t *testing.T) {
	c := newTransitCluster(t)
	late := c.getPrimaryTransit("s")
	c.freezeTable(late)
	c.mustSubmit(newRateUpdate(4))

	c.runFor(6 * time.Second)

	c.expectGenerations("s", api.StreamActive, 3)
	expectIDs(t, "abandoned changes", c.listEventSubjects(api.EventChangeAbandoned), "s")
	c.createActiveStream("later", newSpec(8, "west", "east"))
	for _, stream := range c.ListStreams() {
		if c.usesTarget(stream.Newest(), late) {
			t.Errorf("stream %s uses the late relay %s", stream.ID, late)
		}
	}
}

func TestBypassIsKeptWhileEveryTableIsLate(t *testing.T) {
	c := newSmallCluster(t)
	var siteIDs []string
	for _, site := range c.ExportTopology().Sites {
		siteIDs = append(siteIDs, site.ID)
	}
	c.createActiveStream("s", newSpec(1, siteIDs[0], siteIDs[1:]...))
	installed := c.Position()
	c.editReport = func(_ string, report *nodeapi.Report) bool {
		report.Installed, report.NeighborCopies = installed, installed
		return true
	}
	c.down = []string{c.Graph().NodeID(c.FindStream("s").Base().Plan.Nodes[0].Index)}

	c.runFor(20 * time.Second)
	c.editReport = nil
	c.runFor(time.Second)

	c.expectGenerations("s", api.StreamActive, 1, 2)
	expectIDs(t, "abandoned changes", c.listEventSubjects(api.EventChangeAbandoned))
}

func TestOwnChangeIsWithdrawnAndRetried(t *testing.T) {
	c := newTransitCluster(t)
	drained := c.getPrimaryTransit("s")
	c.dropReports("east")
	c.mustSubmit(admission.Drain{Target: drained})

	c.runUntil(7*time.Second, "an abandoned change", func() bool { return len(c.listEventSubjects(api.EventChangeAbandoned)) > 0 })
	c.runStep()
	c.expectGenerations("s", api.StreamActive, 1)

	c.dropReports()
	c.runUntil(time.Minute, "the end of the drain", func() bool { return c.getDrain(drained).SafeToPowerOff })
}

func TestReprotectionAndReturn(t *testing.T) {
	c := newTransitCluster(t)
	base, failed := c.FindStream("s").Newest(), c.getPrimaryTransit("s")

	c.down = []string{failed}
	c.runFor(time.Second)
	if len(c.getStream("s").ExposedFailures) == 0 {
		t.Error("a stream on its detour lists no exposed failure")
	}
	c.replaceLeader()
	c.runFor(9 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1, 2)
	expectIDs(t, "exposed failures after re-protection", c.getStream("s").ExposedFailures)

	c.down = nil
	c.runFor(2 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1, 2)
	c.runFor(2 * time.Second)
	c.expectGenerations("s", api.StreamActive, base.Number)
	for _, kind := range []api.EventKind{api.EventNodeDown, api.EventFailover, api.EventNodeUp, api.EventReversion} {
		expectIDs(t, string(kind), c.listEventSubjects(kind), failed)
	}
}

func TestReprotectionListsOnlyUnavoidableFailures(t *testing.T) {
	c := newTransitCluster(t)
	c.down = []string{"e1"}
	c.runFor(time.Minute)
	c.expectGenerations("s", api.StreamActive, 1, 2)
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures, "e2", "east:e2")

	c.mustSubmit(newRateUpdate(4))
	c.runStep()
	c.expectGenerations("s", api.StreamActive, 3, 4)
	expectIDs(t, "exposed failures after an update", c.getStream("s").ExposedFailures, "e2", "east:e2")
}

func TestBypassStaysUntilTheRecoveredRelayHasItsTable(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.down = []string{"e1"}
	c.freezeTable("e1")
	c.createActiveStream("s", newSpec(8, "west", "east"))
	c.runFor(5 * time.Second)

	c.down = nil
	c.runFor(10 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1, 2)
	c.editReport = nil
	c.runStep()
	c.expectGenerations("s", api.StreamActive, 1)
}

func reportLinksStarting(_ string, report *nodeapi.Report) bool {
	for offset := range report.Links {
		report.Links[offset].DownReason = "starting"
	}
	return true
}

func TestStartingLinksAreNotFailuresAtFirst(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.down = []string{"t1"}
	c.editReport = reportLinksStarting
	c.runFor(2 * time.Second)
	expectIDs(t, "down during the start", c.Outage().IDs())
	c.runFor(2 * time.Second)
	expectIDs(t, "down after the start", c.Outage().IDs(), "t1")
}

func TestNewLeaderWithoutReportsKeepsTheRecordedOutage(t *testing.T) {
	c := newTransitCluster(t)
	c.down = []string{"t1", "w1:t2"}
	c.runFor(time.Second)
	c.replaceLeader()
	c.editReport = func(string, *nodeapi.Report) bool { return false }
	c.runFor(10 * time.Second)
	expectIDs(t, "down", c.Outage().IDs(), "t1", "w1:t2")
}

func TestRestoreReusesNoGenerationNumber(t *testing.T) {
	c := newTransitCluster(t)
	backup, lastNumber := c.Clone(), uint32(0)
	for epoch := range uint64(3) {
		if c.State = backup.Clone(); epoch > 0 {
			c.mustSubmit(admission.BeginEpoch{Epoch: epoch, Signer: newSigner(t)})
		}
		c.mustSubmit(newRateUpdate(4))
		number := c.FindStream("s").Newest().Number
		if number <= lastNumber {
			t.Errorf("epoch %d has generation %d, but nodes may still hold generation %d", epoch, number, lastNumber)
		}
		c.runStep()
		c.expectGenerations("s", api.StreamActive, number)
		lastNumber = number
	}
}
