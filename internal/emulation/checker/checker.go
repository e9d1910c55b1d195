// Package checker verifies the promises P1 to P5 on the history of a run. It uses
// what clients sent and received, and for P5 the links' loads. It shares no code with the ledger or the planner.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// Kind classifies a violation.
type Kind string

// Kinds of violation.
const (
	Overbooked       Kind = "overbooked"        // reservations exceed a link's capacity
	InvalidPlan      Kind = "invalid-plan"      // a plan is not made of links, or reserves less than the rate
	WrongState       Kind = "wrong-state"       // a listing contradicts the responses to requests
	WronglyPreempted Kind = "wrongly-preempted" // a stream was displaced that did not allow it
	NotRemoved       Kind = "not-removed"       // a receiver got messages after its removal was acknowledged
	Unanswered       Kind = "unanswered"        // a request got no final response from a quorum
	AdmittedInError  Kind = "admitted-in-error" // a request was acknowledged without a quorum
	Starved          Kind = "starved"           // a receiver fell behind a sender within its rate
	Policed          Kind = "policed"           // the policer dropped messages of a sender within its rate
	NeverStarted     Kind = "never-started"     // a receiver got no message
	NeverResumed     Kind = "never-resumed"     // delivery stopped and did not resume
	LongGap          Kind = "long-gap"          // delivery stopped for more than history.MaxGap
	NotRestored      Kind = "not-restored"      // delivery stopped for more than 1 s, although a path had idle capacity
	Lost             Kind = "lost"              // messages never arrived
	Duplicated       Kind = "duplicated"        // messages arrived more than once
	Reordered        Kind = "reordered"         // messages arrived after later ones
	Corrupted        Kind = "corrupted"         // messages differ from those sent
	Misdelivered     Kind = "misdelivered"      // messages of another stream arrived
	UnannouncedLoss  Kind = "unannounced-loss"  // a reliable receiver saw a gap without a discontinuity (I9)
	UnexpectedExit   Kind = "unexpected-exit"   // a process ended without a fault
	FaultNotApplied  Kind = "fault-not-applied" // the run lacks a fault of its workload
)

// Violation is one broken promise, or another reason that a run fails.
type Violation struct {
	// Promise is "P1" to "P5". It is empty for UnexpectedExit and FaultNotApplied.
	Promise  string `json:"promise,omitempty"`
	Kind     Kind   `json:"kind"`
	Stream   string `json:"stream,omitempty"`
	Receiver string `json:"receiver,omitempty"`
	// AtSeconds is on the workload's time scale.
	AtSeconds float64 `json:"at_s"`
	// DurationSeconds is set for a gap or a delay.
	DurationSeconds float64 `json:"duration_s,omitempty"`
	Message         string  `json:"message"`
}

// Result is the verdict on a run. Each count is in messages, over all receivers.
type Result struct {
	// Promises has one element for each of P1 to P5.
	Promises []PromiseVerdict
	// Violations is in order of time, and is never nil.
	Violations []Violation
	// ReliableLostCount and BestEffortLostCount leave out ExemptLostCount.
	ReliableLostCount, BestEffortLostCount uint64
	// ExemptLostCount counts the losses while no promise applied to the receiver.
	ExemptLostCount uint64
	// ExemptLostCounts divides it by the reason that no promise applied.
	ExemptLostCounts               map[string]uint64
	DuplicateCount, ReorderedCount uint64
	// ConnectedLostCount counts the reliable messages that were lost, under a promise or not, while the receiver
	// had a path to the source. MaxConnectedGap is the longest time without a message in that condition.
	ConnectedLostCount uint64
	MaxConnectedGap    time.Duration
	// ShortOfCapacityCount counts the receivers with a gap that P5 excuses only because no path had idle capacity.
	ShortOfCapacityCount int
	// FinalSilences holds the times in that condition after the last message of each receiver that lacks later ones.
	FinalSilences []history.LocalMaxGap
}

type checker struct {
	*history.History
	timeline history.Timeline
	result   Result
	// allOverloads holds the overloads of every stream.
	allOverloads []history.Interval
	isExercised  map[string]bool
	// healthyPaths tells when links delivered their whole capacity.
	healthyPaths connectivity
	// isShortOfCapacity holds the subscription keys that Result.ShortOfCapacityCount counts.
	isShortOfCapacity map[uint32]bool
}

// CheckPromises returns the violations in a history.
func CheckPromises(h *history.History) Result {
	c := &checker{History: h, timeline: h.BuildTimeline(), result: Result{Violations: []Violation{}, ExemptLostCounts: map[string]uint64{}}, isExercised: map[string]bool{}}
	c.isShortOfCapacity = map[uint32]bool{}
	c.checkReservations()
	c.checkRequests()
	c.trackReservationExercise()
	c.checkDeliveries()
	c.result.ShortOfCapacityCount = len(c.isShortOfCapacity)
	for _, exit := range h.Exits {
		c.addViolation(Violation{Kind: UnexpectedExit}, exit.At, "%s ended without a fault: %s", exit.Node, exit.Status)
	}
	for _, fault := range h.UnappliedFaults {
		c.addViolation(Violation{Kind: FaultNotApplied}, fault.At, "line %d was not applied: %s", fault.Line, fault.Reason)
	}
	c.result.Promises = c.listPromiseVerdicts()
	slices.SortStableFunc(c.result.Violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.AtSeconds, b.AtSeconds), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Receiver, b.Receiver))
	})
	return c.result
}

func (c *checker) addViolation(violation Violation, at time.Duration, format string, arguments ...any) {
	violation.AtSeconds, violation.Message = c.ConvertToSeconds(at), fmt.Sprintf(format, arguments...)
	c.result.Violations = append(c.result.Violations, violation)
}
