package admission

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const (
	// MaxBookingYears bounds how far ahead a booking or a drain may start or end.
	MaxBookingYears = 100
	// MaxPriority bounds the magnitude of a priority.
	MaxPriority = math.MaxInt32

	// publicationLead is how long before its start the nodes get a booking. It leaves a minute to install it before the hour that I10 covers.
	publicationLead = time.Hour + time.Minute
	// repairMargin is how long after a stream's last packet its links may still carry repairs.
	repairMargin = 2 * time.Second
)

// selectStream returns the input on which to plan stream. See state.State.SelectStream.
func (in Input) selectStream(stream *state.Stream) Input {
	in = in.selectAllTime()
	in.allTime, in.subject, in.State = in.State, stream, in.State.SelectStream(stream)
	return in
}

// selectConditions is selectStream without the peak load of the bookings, which only planning needs and which takes most of the time.
func (in Input) selectConditions(stream *state.Stream) Input {
	in = in.selectAllTime()
	in.allTime = in.State
	in.subject = stream
	in.State = in.State.SelectConditions(stream)
	return in
}

// selectAllTime reverses selectStream.
func (in Input) selectAllTime() Input {
	in.State, in.allTime, in.subject = cmp.Or(in.allTime, in.State), nil, nil
	return in
}

// buildOthersLedger returns the ledger, with its time axis, of every stream but the one that selectStream selected.
func (in Input) buildOthersLedger() *ledger.Ledger {
	return in.allTime.Ledger().Replace(in.allTime.FindStream(in.subject.ID).ComputeHolding(in.State.Graph()), ledger.Holding{})
}

// normalizeTime returns t as it is after a round trip through JSON in UTC, so that equal times compare equal.
func normalizeTime(t time.Time) time.Time { return t.UTC().Round(0) }

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// describeTimes returns text to append to an event's message, or "" without times.
func describeTimes(startAt, endAt time.Time) (text string) {
	if !startAt.IsZero() {
		text += ", from " + formatTime(startAt)
	}
	if !endAt.IsZero() {
		text += ", until " + formatTime(endAt)
	}
	return text
}

// validateTimes accepts a start in the past, which means at once.
func (in Input) validateTimes(startAt, endAt time.Time) error {
	switch limit := in.Now.AddDate(MaxBookingYears, 0, 0); {
	case startAt.After(limit):
		return newInvalidProblem("start_at is %s, must be at most %d years ahead", formatTime(startAt), MaxBookingYears)
	case endAt.After(limit):
		return newInvalidProblem("end_at is %s, must be at most %d years ahead; omit it for a stream without an end", formatTime(endAt), MaxBookingYears)
	case startAt.Before(time.Time{}):
		return newInvalidProblem("start_at is %s, must not precede the year 1", formatTime(startAt))
	case !endAt.IsZero() && endAt.Sub(startAt) < time.Millisecond:
		return newInvalidProblem("end_at is %s, must be after start_at %s", formatTime(endAt), formatTime(startAt))
	case !endAt.IsZero() && !endAt.After(in.Now):
		return newInvalidProblem("end_at is %s, must be after the current time, %s", formatTime(endAt), formatTime(in.Now))
	}
	return nil
}

// computeEndMargin returns how long after its end a stream may load its links.
func computeEndMargin(stream *state.Stream) time.Duration {
	return nodeapi.MaxClockError + computeBacklogTime(stream) + repairMargin
}

// computeBacklogTime returns how long the source may hold what it has accepted. An SRT latency of up to repairMargin needs no time of its own.
func computeBacklogTime(stream *state.Stream) time.Duration {
	inputLatency, _ := findInputLatency(stream)
	return stream.Burst() + max(inputLatency-repairMargin, 0)
}

// findInputLatency returns the highest latency in the URLs of the stream's SRT inputs, if it has any.
func findInputLatency(stream *state.Stream) (latency time.Duration, isFound bool) {
	for _, url := range [...]string{stream.Spec.Input, stream.Spec.BackupInput} {
		if address, err := endpoint.ParseInput(url); err == nil && address.Scheme == endpoint.SchemeSRT {
			latency, isFound = max(latency, address.SRT.ReceiveLatency), true
		}
	}
	return latency, isFound
}

// computePeriod returns when stream needs its reservations.
func computePeriod(stream *state.Stream) ledger.Period {
	startAt, endAt, endMargin := stream.Spec.StartAt, stream.GetEndAt(), computeEndMargin(stream)
	onAir := ledger.NewInterval(startAt, endAt)
	if onAir == ledger.AllTime {
		return ledger.Period{}
	}
	period := ledger.Period{OnAir: onAir, Reserved: onAir.Extend(nodeapi.MaxClockError, endMargin)}
	// At most two bookings with one key may hold capacity at an instant. So the input must
	// be exclusive, and each booking must outlast the margins of those before and after it.
	if input, err := endpoint.ParseInput(stream.Spec.Input); err == nil && input.ConflictsWith(input) && stream.Spec.BackupSource == "" &&
		(endAt.IsZero() || endAt.Sub(startAt) >= nodeapi.MaxClockError+endMargin) {
		// The input implies the rest of the margin, which the keys of earlier releases lack.
		period.HandoverKey = fmt.Sprintln(stream.Spec.Source, stream.Spec.Input, nodeapi.MaxClockError+stream.Burst()+repairMargin)
	}
	return period
}

// computePhase returns the phase of a stream that is not pre-empted. One that the nodes have stays in their tables.
func (in Input) computePhase(startAt time.Time, isInTables bool) state.Phase {
	switch {
	case !startAt.After(in.Now):
		return state.PhaseStarted
	case isInTables || startAt.Sub(in.Now) <= publicationLead:
		return state.PhaseScheduled
	}
	return state.PhaseDeferred
}

// mayBeOnAir reports whether a gateway may have started stream.
func (in Input) mayBeOnAir(stream *state.Stream) bool {
	return stream.IsInTables() && (stream.Phase == state.PhaseStarted || stream.Spec.StartAt.Sub(in.Now) <= nodeapi.MaxClockError)
}

// updateSchedule validates the times of stream, which is previous with a new specification, and sets its schedule.
func (in Input) updateSchedule(previous, stream *state.Stream) error {
	spec := &stream.Spec
	hasNewStart, hasNewEnd := !spec.StartAt.Equal(previous.Spec.StartAt), !spec.EndAt.Equal(previous.Spec.EndAt)
	if hasNewStart && in.mayBeOnAir(previous) {
		return newInvalidProblem("start_at is %s, but stream %s has already started", formatTime(spec.StartAt), stream.ID)
	}
	if err := in.validateTimes(spec.StartAt, spec.EndAt); err != nil && (hasNewStart || hasNewEnd) {
		return err
	}
	if stream.IsEndAnnounced = stream.IsEndAnnounced && !hasNewEnd; stream.IsPreempted() {
		return nil
	}
	if !hasNewStart && computePeriod(stream) == computePeriod(previous) {
		return nil // The stored period may have the shorter margin of an earlier release, and a longer one may not fit.
	}
	if hasNewStart {
		stream.Schedule = state.Schedule{Phase: in.computePhase(spec.StartAt, previous.IsInTables())}
	}
	if stream.Period = computePeriod(stream); previous.IsInTables() && isTruncation(previous.Period, stream.Period) {
		stream.Period = previous.Period // A gateway that lacks the new end keeps sending, so only the confirmation releases the rest.
	}
	if backlogTime := computeBacklogTime(previous); computeBacklogTime(stream) < backlogTime && in.mayBeOnAir(previous) &&
		in.hasPassed(spec.EndAt, -backlogTime) && previous.Period.GetReserved().Covers(stream.Period.Reserved) {
		stream.Period = previous.Period // What the source has already accepted can outlast the new margin.
	}
	return nil
}

// isTruncation reports whether next only ends earlier than previous, and so much earlier that it fits wherever previous does.
func isTruncation(previous, next ledger.Period) bool {
	if previous.IsPermanent() || next.IsPermanent() {
		return !next.IsPermanent()
	}
	return previous.OnAir.Start == next.OnAir.Start && previous.HandoverKey == next.HandoverKey &&
		next.Reserved.Extend(0, nodeapi.MaxClockError).End < previous.OnAir.End
}

// hasPendingTruncation reports whether the confirmation of stream's latest change will shorten its period.
func hasPendingTruncation(stream *state.Stream) bool {
	return !stream.IsActive && !stream.Spec.EndAt.IsZero() && stream.PreemptedBy == "" && isTruncation(stream.Period, computePeriod(stream))
}

// fitsWithoutReplanning reports whether the generations of the selected stream and added fit in its period, and avoid the drains in it.
func (in Input) fitsWithoutReplanning(added ...state.Generation) bool {
	stored, base := in.allTime.FindStream(in.subject.ID), in.subject.Base().Plan
	if stored.Period == in.subject.Period {
		return true
	}
	if in.State.Excluded().Intersects(base) && !in.allTime.SelectConditions(stored).Excluded().Intersects(base) {
		return false
	}
	_, err := tryChanges(in.allTime, state.StreamChange{ID: stored.ID, Expected: stored.Version, Schedule: &in.subject.Schedule, Add: added})
	return err == nil
}

// tryChanges returns the state that changes would lead to.
func tryChanges(current *state.State, changes ...state.StreamChange) (*state.State, error) {
	next := current.Clone()
	return next, next.Apply(state.PendingPosition, &state.Command{TopologyVersion: current.TopologyVersion(), Streams: changes})
}

func listGenerationNumbers(stream *state.Stream) (numbers []uint32) {
	for _, generation := range stream.Generations {
		numbers = append(numbers, generation.Number)
	}
	return numbers
}

func describeScheduleChanges(before, after api.StreamSpec) (changes []string) {
	if !before.StartAt.Equal(after.StartAt) {
		changes = append(changes, "moved the start to "+formatTime(after.StartAt))
	}
	if after.EndAt.IsZero() && !before.EndAt.IsZero() {
		changes = append(changes, "removed the end")
	} else if !before.EndAt.Equal(after.EndAt) {
		changes = append(changes, "moved the end to "+formatTime(after.EndAt))
	}
	if before.Priority != after.Priority {
		changes = append(changes, fmt.Sprintf("changed the priority from %d to %d", before.Priority, after.Priority))
	}
	if before.Preemptible != after.Preemptible {
		changes = append(changes, fmt.Sprintf("changed preemptible to %v", after.Preemptible))
	}
	return changes
}
