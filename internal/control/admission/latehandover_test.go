package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// A gateway queues a booking behind an ended taker only if an entry has given it the booking's start.
func TestFirstTableAfterAHandoverOrdersTheBookingBehindATaker(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	c.mustSubmit(newOutputRequest("programme", decoderURL, false))
	taker, next := newOutputRequest("news", decoderURL, true), newOutputRequest("next", decoderURL, false)
	taker.Spec.EndAt = c.now.Add(time.Minute)
	next.Spec.StartAt = taker.Spec.EndAt
	c.mustSubmit(taker)
	c.mustSubmit(admission.UpdateStream{ID: "programme", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {}}}})
	c.runFor(taker.Spec.EndAt.Sub(c.now) - 200*time.Millisecond)
	c.mustSubmit(next)
	c.runFor(time.Second)

	entries := map[string]nodeapi.Stream{}
	for _, entry := range c.BuildTable("east").Streams {
		entries[entry.ID] = entry
	}
	if startAt, endAt := entries["next"].BookedStartAt, entries["news"].EndAt; endAt.IsZero() || !startAt.Equal(endAt) {
		t.Errorf("the booked_start_at of stream next is %v, expected the end of the taker, %v", startAt, endAt)
	}
}
