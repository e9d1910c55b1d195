package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestMaxSkewIsOnlyForMergeAndRaisesTheLatency(t *testing.T) {
	c := newCluster(t, newRemoteTopology(1))
	c.createActiveStream("news", newRemoteSpec(5, api.SourceModeMerge, "east"))
	before := c.getStream("news")
	c.mustSubmit(admission.CreateStream{ID: "news", Spec: before.StreamSpec})
	c.expectProblem(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{MaxSkewMs: new(501.0)}}, api.ProblemInvalid)
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{MaxSkewMs: new(400.0)}})
	if after := c.getStream("news"); *before.MaxSkewMs != 150 || *after.MaxSkewMs != 400 || *after.LatencyMs != *before.LatencyMs+250 {
		t.Errorf("max_skew_ms went from %v to %v, and latency_ms from %v to %v", *before.MaxSkewMs, *after.MaxSkewMs, *before.LatencyMs, *after.LatencyMs)
	}
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{SourceMode: new(api.SourceModeSwitch)}})
	if switched := c.getStream("news"); switched.MaxSkewMs != nil || switched.LatencyParts.SkewMs != 0 {
		t.Errorf("a switched stream has kept max_skew_ms or its latency %+v", switched.LatencyParts)
	}
	c.expectProblem(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{MaxSkewMs: new(400.0)}}, api.ProblemInvalid)
}

func TestNewBackupInputHasNoEarlierSelection(t *testing.T) {
	c := newCluster(t, newRemoteTopology(1))
	spec := newRemoteSpec(5, api.SourceModeSwitch, "east")
	c.createActiveStream("news", spec)
	selection := admission.UpdateStream{ID: "news", Patch: api.StreamPatch{SelectInput: api.InputBackup}}
	c.mustSubmit(selection)
	firstRevision := c.FindStream("news").SelectionRevision
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{BackupInput: new("")}})
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{BackupSource: &spec.BackupSource, BackupInput: &spec.BackupInput, SourceMode: &spec.SourceMode}})
	if entry := c.BuildTable(spec.Source).Streams[0].Selection; entry.Revision != 0 || entry.SelectsBackup {
		t.Errorf("the source has the selection %+v, expected none", entry)
	}
	if c.mustSubmit(selection); c.FindStream("news").SelectionRevision <= firstRevision {
		t.Errorf("the next selection has the revision %d, expected more than %d", c.FindStream("news").SelectionRevision, firstRevision)
	}
}

func TestAddedBackupSourceIsPendingUntilTheChangeIsComplete(t *testing.T) {
	c := newCluster(t, newRemoteTopology(1))
	spec := newRemoteSpec(5, api.SourceModeSwitch, "east")
	single := spec
	single.BackupSource, single.BackupInput, single.SourceMode = "", "", ""
	c.createActiveStream("news", single)
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{BackupSource: &spec.BackupSource, BackupInput: &spec.BackupInput, SourceMode: &spec.SourceMode}})
	for _, expected := range []bool{true, false} {
		if partner := c.BuildTable(spec.Source).Streams[0].Partner; partner.IsPending != expected {
			t.Errorf("IsPending is %v, expected %v", partner.IsPending, expected)
		}
		c.runFor(time.Second)
	}
}

func TestBypassOfADeadSourceLeavesItsPartnerNotPending(t *testing.T) {
	c, spec := newPairCluster(t), newSendingPairSpec()
	c.createActiveStream("news", spec)
	c.down = []string{spec.Source}
	c.runUntil(15*time.Second, "a bypass", func() bool { return len(c.FindStream("news").Generations) > 1 })
	if c.BuildTable(spec.BackupSource).Streams[0].Partner.IsPending {
		t.Error("IsPending is true, expected false without a change of the sources")
	}
}
