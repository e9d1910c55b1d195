package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const second = int64(time.Second)

// interval is the time from start up to end, as Unix times in nanoseconds.
type interval struct{ start, end int64 }

func (i interval) getDuration() time.Duration { return time.Duration(i.end - i.start) }

// touches also holds for intervals that only abut, and for empty ones.
func (i interval) touches(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) shift(offset time.Duration) interval {
	return interval{i.start + int64(offset), i.end + int64(offset)}
}

// intervalSet holds disjoint intervals that are not empty, in order.
type intervalSet []interval

func newIntervalSet(intervals ...interval) (set intervalSet) {
	for _, next := range slices.SortedFunc(slices.Values(intervals), func(a, b interval) int { return cmp.Compare(a.start, b.start) }) {
		set = set.appendInterval(next)
	}
	return set
}

// appendInterval adds next, which must not start before the last interval of s does. Like append, it may modify s.
func (s intervalSet) appendInterval(next interval) intervalSet {
	if last := len(s) - 1; last >= 0 && next.start <= s[last].end {
		s[last].end = max(s[last].end, next.end)
	} else if next.end > next.start {
		s = append(s, next)
	}
	return s
}

func (s intervalSet) union(other intervalSet) intervalSet {
	return newIntervalSet(slices.Concat(s, other)...)
}

func (s intervalSet) intersect(other intervalSet) (result intervalSet) {
	for _, part := range s {
		result = append(result, other.clip(part)...)
	}
	return result
}

func (s intervalSet) subtract(other intervalSet) (result intervalSet) {
	for _, part := range s {
		for _, removed := range append(other.clip(part), interval{part.end, part.end}) {
			if removed.start > part.start {
				result = append(result, interval{part.start, removed.start})
			}
			part.start = removed.end
		}
	}
	return result
}

// clip returns the part of s that lies in bounds.
func (s intervalSet) clip(bounds interval) (result intervalSet) {
	first := sort.Search(len(s), func(index int) bool { return s[index].end > bounds.start })
	for _, part := range s[first:] {
		if part.start >= bounds.end || bounds.end <= bounds.start {
			break
		}
		result = append(result, interval{max(part.start, bounds.start), min(part.end, bounds.end)})
	}
	return result
}

func (s intervalSet) overlaps(bounds interval) bool { return len(s.clip(bounds)) > 0 }

func (s intervalSet) containsInstant(at int64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].end > at })
	return index < len(s) && s[index].start <= at
}

func (s intervalSet) contains(bounds interval) bool {
	return slices.Equal(s.clip(bounds), intervalSet{bounds})
}

// selectLong returns the intervals that last at least minDuration.
func (s intervalSet) selectLong(minDuration time.Duration) intervalSet {
	return slices.DeleteFunc(slices.Clone(s), func(part interval) bool { return part.getDuration() < minDuration })
}

func (s intervalSet) sumDurations() (total time.Duration) {
	for _, part := range s {
		total += part.getDuration()
	}
	return total
}

// countSeconds returns the number of seconds of the clock that s overlaps.
func (s intervalSet) countSeconds() (count int64) {
	var counted int64
	for _, part := range s {
		end := (part.end + second - 1) / second
		count, counted = count+end-max(counted, part.start/second), end
	}
	return count
}
