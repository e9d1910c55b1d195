package workload

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Booking holds the fields of a create or an update that replace start_at, end_at and the query parameter preempt.
type Booking struct {
	// StartSeconds and EndSeconds are on the scale of Event.AtSeconds. Zero means that the request has no such time.
	StartSeconds float64 `json:"start_s,omitempty"`
	EndSeconds   float64 `json:"end_s,omitempty"`
	Preempt      bool    `json:"preempt,omitempty"`
}

// StartOffset returns StartSeconds as a duration.
func (b Booking) StartOffset() time.Duration { return convertSeconds(b.StartSeconds) }

// EndOffset returns EndSeconds as a duration.
func (b Booking) EndOffset() time.Duration { return convertSeconds(b.EndSeconds) }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// ResolveTimes returns the event with the times of its request, for a workload that starts at origin.
func (e Event) ResolveTimes(origin time.Time) Event {
	if e.StartSeconds > 0 {
		e.Spec.StartAt = origin.Add(e.StartOffset())
	}
	if e.EndSeconds > 0 {
		e.Spec.EndAt = origin.Add(e.EndOffset())
	}
	e.Patch.StartAt, e.Patch.EndAt = e.Spec.StartAt, e.Spec.EndAt
	return e
}

func (e Event) validateBooking() error {
	switch {
	case !cmp.Or(e.Spec.StartAt, e.Spec.EndAt, e.Patch.StartAt, e.Patch.EndAt).IsZero():
		return errors.New("start_at or end_at is set, but a workload must use start_s and end_s")
	case e.StartSeconds < 0 || e.StartSeconds > maxAtSeconds:
		return fmt.Errorf("start_s is %v, must be from 0 to %v", e.StartSeconds, maxAtSeconds)
	case e.EndSeconds != 0 && (e.EndSeconds <= max(e.AtSeconds, e.StartSeconds) || e.EndSeconds > maxAtSeconds):
		return fmt.Errorf("end_s is %v, must exceed at_s and start_s, and be at most %v", e.EndSeconds, maxAtSeconds)
	}
	return nil
}
