package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestStreamsOfALineupExchangeTheirAddresses(t *testing.T) {
	c := newVenueCluster(t)
	lineup := buildCameras("cam", 2)
	c.expectChanges(admission.ApplyLineup{Lineup: lineup}, "create cam0", "create cam1")
	lineup.Streams[0].ID, lineup.Streams[1].ID = "cam1", "cam0"
	request := admission.ApplyLineup{Lineup: lineup}
	if err := c.stageConcurrently(request); err != nil {
		t.Errorf("Stage returned %v", err)
	}
	c.expectChanges(request, "update cam0", "update cam1")
	expectIDs(t, "outputs of cam0", c.FindStream("cam0").Spec.Outputs["R"], "udp://192.0.2.1:6001")
	c.expectChanges(request)
}

func TestLineupGivesTheAddressesOfPrunedStreamsToNewOnes(t *testing.T) {
	c := newVenueCluster(t)
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("old", 1)}, "create old0")
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("new", 1), PruneSelectors: []string{"event"}}, "create new0", "delete old0")
}

func TestLineupCannotUseCapacityThatItReleasesOnAir(t *testing.T) {
	c := newVenueCluster(t)
	c.mustSubmit(admission.ApplyLineup{Lineup: buildCameras("old", 10)})
	c.runFor(time.Second)
	c.expectNoEffect(admission.ApplyLineup{Lineup: buildCameras("new", 1), PruneSelectors: []string{"event"}}, api.ProblemRefused, "apply that part first")

	c.mustSubmit(admission.DeleteStreams{Selectors: []string{"event"}})
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("new", 1)}, "create new0") // It waits until they have drained.
}

func TestConsecutiveBookingsOfALineupMoveTogether(t *testing.T) {
	for _, shift := range []time.Duration{-30 * time.Minute, 30 * time.Minute} {
		c := newVenueCluster(t)
		lineup := buildCameras("show", 20)
		for index := range lineup.Streams {
			show := &lineup.Streams[index]
			show.Input, show.Outputs = lineup.Streams[0].Input, lineup.Streams[0].Outputs
			show.RateMbps = 80
			show.StartAt = c.now.Add(time.Duration(3+index) * time.Hour)
			show.EndAt = show.StartAt.Add(time.Hour)
		}
		c.mustSubmit(admission.ApplyLineup{Lineup: lineup})
		for index := range lineup.Streams {
			show := &lineup.Streams[index]
			show.StartAt, show.EndAt = show.StartAt.Add(shift), show.EndAt.Add(shift)
		}
		c.mustSubmit(admission.ApplyLineup{Lineup: lineup})
		c.expectChanges(admission.ApplyLineup{Lineup: lineup})
	}
}

func TestUpdateByLabelExtendsAllStreamsOrNone(t *testing.T) {
	c := newVenueCluster(t)
	lineup := buildCameras("cam", 3)
	endAt := c.now.Add(time.Hour)
	for index := range lineup.Streams {
		lineup.Streams[index].EndAt = endAt
	}
	c.expectChanges(admission.ApplyLineup{Lineup: lineup}, "create cam0", "create cam1", "create cam2")
	next := newSpec(64, "S", "Q")
	next.StartAt = endAt.Add(30 * time.Minute)
	c.mustSubmit(admission.CreateStream{ID: "next", Spec: next})

	request := admission.UpdateStreams{Selectors: []string{"event=final"}, Extension: time.Hour}
	c.expectNoEffect(request, api.ProblemRefused, "stream cam2: ")
	request.Extension = 20 * time.Minute
	request.Selection = admission.FormatLineupSelection(c.State, request)
	c.expectChanges(request, "update cam0", "update cam1", "update cam2")
	if actual := c.FindStream("cam2").Spec.EndAt; !actual.Equal(endAt.Add(20 * time.Minute)) {
		t.Errorf("end_at is %v, expected 20 minutes after %v", actual, endAt)
	}
	c.expectNoEffect(request, api.ProblemPrecondition, "repeat the dry run")
	c.expectNoEffect(admission.UpdateStreams{Selectors: []string{"event=x"}}, api.ProblemNotFound, "event=x")
	c.expectNoEffect(admission.UpdateStreams{}, api.ProblemInvalid, "label is missing")
}

func TestLineupConflictsWithAConcurrentChangeOfItsStreams(t *testing.T) {
	c := newVenueCluster(t)
	c.mustSubmit(admission.ApplyLineup{Lineup: buildCameras("cam", 1)})
	request := admission.ApplyLineup{Lineup: buildCameras("cam", 2), PruneSelectors: []string{"event"}}
	labeled := newSpec(1, "S", "Q")
	labeled.Labels = map[string]string{"event": "x"}
	for name, other := range map[string]admission.Request{
		"unchanged stream": admission.UpdateStream{ID: "cam0", Patch: api.StreamPatch{Priority: new(1)}},
		"new match":        admission.CreateStream{ID: "x", Spec: labeled},
	} {
		if err := c.stageConcurrently(other, request); !errors.Is(err, state.ErrConflict) {
			t.Errorf("%s: Stage returned %v, expected a conflict", name, err)
		}
	}
	must.Get(0, c.stageConcurrently(admission.CreateStream{ID: "x", Spec: newSpec(1, "S", "Q")}, request))
}

func TestUpdateByLabelFirstMovesAStreamWhosePathIsNotFreeLater(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a,100 S:b,100 S:c,100,9 a:R,100 b:R,100 c:R,100,9 a:b,100 a:c,100 b:c,100"))
	lineup := buildCameras("cam", 2)
	for index := range lineup.Streams {
		lineup.Streams[index].EndAt = c.now.Add(time.Hour)
	}
	c.expectChanges(admission.ApplyLineup{Lineup: lineup}, "create cam0", "create cam1")
	relay := c.getStream("cam0").Plan.Primary["R"]
	c.mustSubmit(admission.Drain{Target: relay, StartAt: c.now.Add(2 * time.Hour), EndAt: c.now.Add(3 * time.Hour)})

	request := admission.UpdateStreams{Selectors: []string{"event"}, Extension: 2 * time.Hour}
	tooFast := request
	tooFast.Patch.RateMbps = new(60.0)
	c.expectNoEffect(tooFast, api.ProblemRefused, "stream cam")
	if outcome := c.checkLineup(request); outcome != "prepared" || c.usesTarget(c.FindStream("cam0").Base(), relay) {
		t.Errorf("the outcome is %s, expected that cam0 leaves %s and is then extended", outcome, relay)
	}
}
