// Package history defines the record of an emulated run: what clients requested,
// sent and received, which faults occurred, and what the hosts measured. The
// checker and the report read nothing else.
//
// Every time is a time.Duration since the cluster started.
package history

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// Never is the end of an interval that has not ended. Adding a margin to it does not overflow.
const Never time.Duration = math.MaxInt64 / 2

// DefaultBurst is the documented default of a stream's burst_ms.
const DefaultBurst = time.Second

// Interval is a closed range of times.
type Interval struct{ Start, End time.Duration }

// Duration returns the interval's length.
func (i Interval) Duration() time.Duration { return i.End - i.Start }

// Overlaps reports whether i and other have a time in common.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Covers reports whether other lies entirely in i.
func (i Interval) Covers(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

// Contains reports whether at lies in i.
func (i Interval) Contains(at time.Duration) bool { return i.Start <= at && at <= i.End }

// Extend returns the interval with a margin before and after it.
func (i Interval) Extend(before, after time.Duration) Interval {
	return Interval{Start: i.Start - before, End: i.End + after}
}

// History is the record of one run.
type History struct {
	// Topology has the scaled capacities, and lists the managers.
	Topology          api.Topology
	RateScale         float64
	IsPolicerDisabled bool
	// IsCompressed is set if payloads were readable, and travelled between the hosts in compressed bundles.
	IsCompressed bool
	// Run lasts from the workload's time zero until the senders stop.
	Run Interval

	Requests        []Request
	Streams         []*Stream
	Faults          []Fault
	UnappliedFaults []UnappliedFault
	Snapshots       []Snapshot
	Samples         []Sample
	ProbeRecords
	Observations
	// Warnings describes the events that could not be played as written.
	Warnings []string
}

// Outcome is the final result of a request.
type Outcome string

// Outcomes.
const (
	Acknowledged Outcome = "acknowledged"
	Refused      Outcome = "refused"
	// Unanswered means that the run ended before a final response. The change may have been committed.
	Unanswered Outcome = "unanswered"
)

// Request is one create, update or delete, with all its retries.
type Request struct {
	Op       workload.Op
	StreamID string
	// Interval lasts from the workload's time for the request to its final response.
	Interval
	Outcome Outcome
	// Detail is the error of a request that was not acknowledged.
	Detail string
	// RateMbps and Receivers are what the stream has if the request takes effect.
	RateMbps  float64
	Receivers []string
	// The remaining fields are set once the request is acknowledged. EndAt is zero for a stream without an end.
	EndAt    time.Duration
	Priority int
	// VictimKeys holds the Stream.Key of each stream that the request pre-empted.
	VictimKeys []uint32
}

// Stream is one life of a stream id, from its admission to its deletion.
type Stream struct {
	// Key identifies the stream in probe records.
	Key uint32
	ID  string
	// Spec is the request that created the stream, with the lowest priority that it has had, and Preemptible or without protection if it ever was.
	// Its Source is the id of the gateway.
	Spec api.StreamSpec
	// Answers holds the response to each acknowledged create and update.
	Answers []Listing
	// Overloads holds the times in which the sender exceeded the stream's rate.
	Overloads []Interval
	// Bursts holds the times in which the sender emptied its token bucket, once or repeatedly.
	Bursts        []Interval
	Subscriptions []*Subscription
}

// Listing is a stream as the API showed it at one time.
type Listing struct {
	At     time.Duration
	Stream *api.Stream
}

// GetBurst returns the depth of the stream's token bucket.
func (s *Stream) GetBurst() time.Duration {
	if s.Spec.BurstMs == nil {
		return DefaultBurst
	}
	return time.Duration(*s.Spec.BurstMs * float64(time.Millisecond))
}

// Subscription is one site's uninterrupted membership in a stream.
type Subscription struct {
	// Key identifies the subscription in probe records.
	Key        uint32
	Site       string
	AdmittedAt time.Duration
	// Active lasts from when the stream was first seen active with this receiver, or
	// Never, until the receiver's removal was requested or the sender stopped.
	Active Interval
	// FirstRequired is the sender's next position at Active.Start, or zero if the source was down.
	FirstRequired Position
	// IsRemoved is true if the receiver was removed from the stream, with messages in flight.
	IsRemoved bool
	// RemovedAt is when the receiver's removal was acknowledged, or zero.
	RemovedAt time.Duration
}

// Fault is one fault operation that was applied. Its target is a node, a link or a risk group.
type Fault struct {
	At time.Duration
	// DueAt is the time that the workload gives, or zero. Faults that are due together are applied one by one.
	DueAt time.Duration
	Op    workload.Op
	workload.Fault
	// StreamCount is the number of streams that a kill, pause, slow, blackhole or cut found on its target.
	StreamCount int
}

// StartsFailure reports whether the fault's target stays failed until the next operation on it.
func (f Fault) StartsFailure() bool {
	return f.Op == workload.OpKill || f.Op == workload.OpPause || f.Op == workload.OpSlow ||
		f.Op == workload.OpBlackhole || f.Op == workload.OpCut
}

// UnappliedFault is a fault of the workload that could not be applied.
type UnappliedFault struct {
	At     time.Duration
	Line   int
	Reason string
}

// Snapshot is one listing of all streams, without their measurements.
type Snapshot struct {
	// Interval lasts from the request to the response.
	Interval
	// IsStale is true if one replica answered without a quorum.
	IsStale bool
	Streams []api.Stream
}
