package checker

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// Status is the verdict on one promise.
type Status string

// Statuses of a promise.
const (
	Held   Status = "held"
	Broken Status = "broken"
	// NotExercised means that the run never had the situation that the promise is about.
	NotExercised Status = "not-exercised"
)

// PromiseVerdict tells whether one promise held.
type PromiseVerdict struct {
	Promise string `json:"promise"`
	// Statement tells in a few words what is promised.
	Statement string `json:"statement"`
	Status    Status `json:"status"`
	// ExercisedBy describes what a run needs to exercise the promise.
	ExercisedBy string `json:"exercised_by"`
}

func (c *checker) listPromiseVerdicts() []PromiseVerdict {
	verdicts := []PromiseVerdict{
		{Promise: "P1", Statement: "reservations survive a manager crash and never overbook a link", ExercisedBy: "a manager fails after an admission, and a quorum lists the streams afterwards"},
		{Promise: "P2", Statement: "each stream gets its rate, however hard others overload", ExercisedBy: "a stream overloads while another is delivered"},
		{Promise: "P3", Statement: "one failure costs at most 300 ms, and no reliable message", ExercisedBy: "a relay or link fails on the primary tree of a stream that is delivered and covered"},
		{Promise: "P4", Statement: "streams keep flowing without a manager quorum", ExercisedBy: "the managers have no quorum while a stream is delivered"},
		{
			Promise: "P5", Statement: "after any failures, a path with idle capacity is used within 1 s",
			ExercisedBy: "failures on a stream's plan exceed P3, and leave a receiver a path",
		},
	}
	for index, verdict := range verdicts {
		switch {
		case slices.ContainsFunc(c.result.Violations, func(violation Violation) bool { return violation.Promise == verdict.Promise }):
			verdicts[index].Status = Broken
		case c.isExercised[verdict.Promise]:
			verdicts[index].Status = Held
		default:
			verdicts[index].Status = NotExercised
		}
	}
	return verdicts
}

// trackReservationExercise looks for a reservation that had to survive the failure of a manager.
func (c *checker) trackReservationExercise() {
	firstAdmittedAt, lastListedAt := history.Never, time.Duration(0)
	for _, request := range c.Requests {
		if request.Outcome == history.Acknowledged {
			firstAdmittedAt = min(firstAdmittedAt, request.End)
		}
	}
	for _, snapshot := range c.Snapshots {
		if !snapshot.IsStale {
			lastListedAt = max(lastListedAt, snapshot.Start)
		}
	}
	c.isExercised["P1"] = slices.ContainsFunc(c.timeline.ManagerFailures, func(failure history.Failure) bool {
		return firstAdmittedAt <= failure.Start && failure.Start < lastListedAt
	})
}

// trackDeliveryExercise records the promises that the receiver's checks put to the test.
func (r *receiverChecker) trackDeliveryExercise() {
	track := func(promise string, situation history.Interval) {
		active := r.subscription.Active
		checked := history.Interval{Start: max(situation.Start, active.Start), End: min(situation.End, active.End)}
		if !r.isExercised[promise] && checked.Start < checked.End && !r.exemptions.covers(checked) {
			r.isExercised[promise] = true
		}
	}
	for _, overload := range r.allOverloads {
		if !r.overloads.covers(overload) {
			track("P2", overload)
		}
	}
	for _, at := range r.primaryFailureTimes {
		if r.subscription.Active.Contains(at) {
			track("P3", history.Interval{Start: at, End: at + history.MaxGap})
		}
	}
	for _, loss := range r.timeline.QuorumLosses {
		track("P4", loss)
	}
	r.trackRestorationExercise()
}

// listPrimaryFailureTimes returns when failures hit the primary tree that was last listed before them.
func listPrimaryFailureTimes(failures []history.Failure, listings []history.Listing) []time.Duration {
	var times []time.Duration
	for _, failure := range failures {
		if listed := findListing(listings, failure.Start); listed != nil && failure.IsOnTree(listed.Plan.Primary, listed.Plan.PrimaryLinks) {
			times = append(times, failure.Start)
		}
	}
	return times
}
