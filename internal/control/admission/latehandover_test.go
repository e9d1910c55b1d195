package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// A gateway queues a booking behind an ended taker only if an entry has given it the booking's start or the taker's rank.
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
	getRank := func(id string) uint64 { return entries[id].Output.Intervals[decoderURL].TakeRank }
	var symptom error
	if entries["next"].StartAt.IsZero() && getRank("next") < getRank("news") {
		symptom = errors.New("the entry of stream next has no start_at, and a lower take_rank than the ended taker")
	}
	knownbug.ExpectFailure(t, "last-moment-booking-behind-a-taker", symptom)
}
