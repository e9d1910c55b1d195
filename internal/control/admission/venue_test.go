package admission_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newVenueTopology returns a network in which the backup circuit V:b of the venue V is the shortest way to R.
func newVenueTopology(t *testing.T, isBackupOnly bool) api.Topology {
	network := topologytest.BuildTopology(t, "V:b,50,1 V:a,1000,20 a:b,1000 a:c,1000 a:d,1000 b:c,1000 b:d,1000 c:d,1000 c:R,1000 d:R,1000 c:Q,1000 d:Q,1000")
	network.Links[0].BackupOnly = isBackupOnly
	return network
}

func newUnprotectedSpec(rateMbps float64, source string, receivers ...string) api.StreamSpec {
	spec := newSpec(rateMbps, source, receivers...)
	spec.Protection = api.ProtectionNone
	return spec
}

func (c *cluster) usesBackupCircuit(id string) bool {
	_, found := c.FindStream(id).Base().Plan.FindBackupOnlyLink(c.Graph())
	return found
}

func TestVenueFillsItsFibreAndProtectsWhatItsBackupCircuitHolds(t *testing.T) {
	c := newCluster(t, newVenueTopology(t, true))
	hitless := newSpec(20, "V", "R")
	hitless.Protection = api.ProtectionHitless
	c.createActiveStream("programme", newSpec(20, "V", "R", "Q"))
	c.createActiveStream("clean", hitless)
	c.createActiveStream("return", newSpec(20, "R", "V"))
	c.expectNoEffect(admission.CreateStream{ID: "third", Spec: newSpec(20, "V", "R")}, api.ProblemRefused, "protection none needs none of its capacity")
	for index := range 24 {
		c.createActiveStream(fmt.Sprint("cam", index), newUnprotectedSpec(32, "V", "R"))
	}
	c.expectNoEffect(admission.CreateStream{ID: "extra", Spec: newUnprotectedSpec(32, "V", "R")}, api.ProblemRefused, "link V:a lacks")
	for _, stream := range c.ListStreams() {
		hasSpare := slices.ContainsFunc(stream.ComputeReservations(c.Graph()), func(r plan.ArcReservation) bool { return len(r.Spare) > 0 })
		if c.usesBackupCircuit(stream.ID) || (stream.WaivesProtection() && hasSpare) {
			t.Errorf("stream %s has the plan %+v", stream.ID, c.getStream(stream.ID).Plan)
		}
	}
	position := c.Position()
	c.runFor(time.Minute)
	v := view.New(c.now, c.State, c.monitor)
	isExposed := func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmExposed }
	if status := v.BuildStatus(); status.ExposedStreamCount+status.RecoveringStreamCount > 0 || slices.ContainsFunc(v.ListAlarms(view.Managers{}), isExposed) {
		t.Errorf("the status is %s and the alarms are %s, expected no exposure", formatJSON(status), formatJSON(v.ListAlarms(view.Managers{})))
	}
	if camera := c.getStream("cam0"); c.Position() != position || len(camera.Plan.Backup)+len(camera.Warnings) > 0 || !slices.Contains(camera.ExposedFailures, "V:a") {
		t.Errorf("after %d further commands, cam0 is %s", c.Position().Index-position.Index, formatJSON(camera))
	}
}

func TestUnprotectedStreamIsReconnectedButNotOverABackupOnlyLink(t *testing.T) {
	c := newCluster(t, newVenueTopology(t, true))
	c.createActiveStream("camera", newUnprotectedSpec(8, "R", "V", "Q"))
	c.createActiveStream("programme", newSpec(8, "R", "V", "Q"))
	home := c.getStream("camera").Plan.Primary["Q"]
	c.down = []string{"V:a", home + ":Q"}
	c.runFor(10 * time.Second)
	expectIDs(t, "unreached receivers of camera", c.ListUnreachedReceivers(c.FindStream("camera"), c.Outage()), "V")
	expectIDs(t, "unreached receivers of programme", c.ListUnreachedReceivers(c.FindStream("programme"), c.Outage()))
	c.down = nil
	c.runUntil(2*time.Minute, "the end of the bypasses", func() bool { return len(c.FindStream("camera").Generations) == 1 })
}

func TestDrainsAtAVenue(t *testing.T) {
	c := newCluster(t, newVenueTopology(t, true))
	c.createActiveStream("camera", newUnprotectedSpec(8, "V", "R"))
	home := c.getStream("camera").Plan.Primary["R"]
	if drain := c.runDrain(admission.Drain{Target: home}); !drain.SafeToPowerOff || c.usesTarget(c.FindStream("camera").Base(), home) {
		t.Errorf("the drain is %s, expected that camera leaves %s", formatJSON(drain), home)
	}
	c.mustSubmit(admission.Undrain{Target: home})

	c.createActiveStream("programme", newSpec(8, "V", "R"))
	drain := c.runDrain(admission.Drain{Target: "V:a", AllowExposed: true})
	expectIDs(t, "blocked streams", drain.BlockedStreams, "camera")
	if warnings := strings.Join(c.getStream("programme").Warnings, ";"); !strings.Contains(warnings, "backup_only link V:b") {
		t.Errorf("the warnings are %q, expected that the last resort is named", warnings)
	}
	c.mustSubmit(admission.Undrain{Target: "V:a"})
	c.runUntil(time.Minute, "the return to the fibre", func() bool { return !c.usesBackupCircuit("programme") })
}

func TestPrimaryTreesLeaveALinkThatBecomesBackupOnly(t *testing.T) {
	network := newVenueTopology(t, false)
	network.Links[0].CapacityMbps = 1000
	c := newCluster(t, network)
	c.createActiveStream("camera", newUnprotectedSpec(1, "V", "R"))
	c.createActiveStream("programme", newSpec(1, "V", "R"))
	c.runFor(time.Minute)
	c.mustSubmit(admission.ApplyTopology{Topology: newVenueTopology(t, true)})
	if !c.usesBackupCircuit("camera") && !c.usesBackupCircuit("programme") {
		t.Fatal("no stream had its primary tree on V:b, so the test checks nothing")
	}
	c.runUntil(5*time.Second, "both moves", func() bool { return !c.usesBackupCircuit("camera") && !c.usesBackupCircuit("programme") })
}

func TestProtectionChangesToAndFromNone(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "V:a V:b a:b a:R b:R a:Q"))
	c.createActiveStream("s", newUnprotectedSpec(8, "V", "R", "Q"))
	shared := admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Protection: new(api.ProtectionShared)}}
	c.expectNoEffect(shared, api.ProblemRefused, "set allow_exposed")
	c.expectNoEffect(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{MaxLatencyMs: new(500.0)}}, api.ProblemInvalid, "excludes max_latency_ms")
	shared.Patch.RemoveReceivers = []string{"Q"}
	c.mustSubmit(shared)
	c.runFor(time.Second)
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures)
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Protection: new(api.ProtectionNone)}})
	c.runFor(time.Second)
	c.restartFromSnapshot()
	if reservations := c.FindStream("s").ComputeReservations(c.Graph()); len(reservations) != 2 || !c.FindStream("s").Base().Plan.WaivesProtection {
		t.Errorf("the reservations are %+v, expected one path", reservations)
	}
	expectIDs(t, "interrupted streams", must.Get(admission.PredictFailures(c.newInput(), c.getStream("s").Plan.Primary["R"])).InterruptedStreams, "s")
}

func TestVenueFieldsNeedClusterVersion4(t *testing.T) {
	c := newVersion2Cluster(t, newVenueTopology(t, false))
	c.createActiveStream("s", newSpec(1, "V", "R"))
	c.expectNoEffect(admission.CreateStream{ID: "t", Spec: newUnprotectedSpec(1, "V", "R")}, api.ProblemRefused, "protection none needs cluster version 4")
	c.expectNoEffect(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Protection: new(api.ProtectionNone)}}, api.ProblemRefused, "raise-version")
	c.expectNoEffect(admission.ApplyTopology{Topology: newVenueTopology(t, true)}, api.ProblemRefused, "backup_only needs cluster version 4")
}
