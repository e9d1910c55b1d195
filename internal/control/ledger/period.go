package ledger

import (
	"cmp"
	"time"
)

// Instant is a time in microseconds since the Unix epoch.
type Instant int64

// NewInstant converts t.
func NewInstant(t time.Time) Instant { return Instant(t.UnixMicro()) }

// ToTime returns i in UTC.
func (i Instant) ToTime() time.Time { return time.UnixMicro(int64(i)).UTC() }

// Interval includes Start and excludes End.
type Interval struct {
	Start Instant `json:"start"`
	End   Instant `json:"end"`
}

// AllTime contains every instant. Sums and differences of its bounds do not overflow.
var AllTime = Interval{Start: -1 << 60, End: 1 << 60}

// NewInterval returns the interval from start to end. A zero Time leaves that side unbounded.
func NewInterval(start, end time.Time) Interval {
	interval := AllTime
	if !start.IsZero() {
		interval.Start = NewInstant(start)
	}
	if !end.IsZero() {
		interval.End = NewInstant(end)
	}
	return interval
}

// Overlaps reports whether i and other have an instant in common.
func (i Interval) Overlaps(other Interval) bool { return i.Start < other.End && other.Start < i.End }

// Covers reports whether i has every instant of other.
func (i Interval) Covers(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

// Extend returns i with a margin on each side that is bounded.
func (i Interval) Extend(before, after time.Duration) Interval {
	return Interval{max(AllTime.Start, i.Start-Instant(before.Microseconds())), min(AllTime.End, i.End+Instant(after.Microseconds()))}
}

// Period tells when a stream holds its reservations. The zero value stands for all time.
type Period struct {
	OnAir Interval `json:"on_air"`
	// Reserved is OnAir with margins for clock error and draining.
	Reserved Interval `json:"reserved"`
	// HandoverKey, unless empty, identifies the stream's input. Where one booking ends and another with the same
	// key starts, the gateway sends only one at a time, so their margins hold the higher of their reservations.
	HandoverKey string `json:"handover_key,omitempty"`
}

// NewInstantPeriod returns the period that consists of instant.
func NewInstantPeriod(instant Instant) Period {
	return Period{Reserved: Interval{instant, instant + 1}}
}

// IsPermanent reports whether p is the zero value.
func (p Period) IsPermanent() bool { return p.Reserved == Interval{} }

// GetReserved returns p.Reserved, or AllTime for a permanent period.
func (p Period) GetReserved() Interval { return cmp.Or(p.Reserved, AllTime) }

// CompetesWith reports whether reservations in p and in other add up at some instant.
func (p Period) CompetesWith(other Period) bool {
	isHandover := (p.OnAir.End == other.OnAir.Start || other.OnAir.End == p.OnAir.Start) && p.HandoverKey != "" && p.HandoverKey == other.HandoverKey
	return p.GetReserved().Overlaps(other.GetReserved()) && !isHandover
}
