package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestEndMarginCoversALatencyThatOnlyTheEncoderAsksFor(t *testing.T) {
	c := newFullCluster(t)
	match := c.newBooking("match", 10, 0, 2*time.Second)
	match.Spec.Input = "srt://:9000"
	c.mustSubmit(match)
	var symptom error
	if c.submitAllowingRefusal(c.newBooking("next", 10, 11*time.Second, time.Hour)); c.FindStream("next") != nil {
		symptom = errors.New("the next booking starts 9 s after the end, and the encoder may ask for a latency of 10 s")
	}
	knownbug.ExpectFailure(t, "booking-margin-omits-the-encoders-latency", symptom)
}
