package streamlog

import (
	"slices"
	"sort"
)

// rangeSet is a set of sequences, as sorted and disjoint ranges.
type rangeSet []Range

func (s *rangeSet) add(sequence uint64) {
	ranges := *s
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > sequence })
	switch {
	case index < len(ranges) && ranges[index].From <= sequence:
	case index > 0 && ranges[index-1].To == sequence:
		ranges[index-1].To++
	default:
		*s = slices.Insert(ranges, index, Range{sequence, sequence + 1})
	}
}

func (s *rangeSet) contains(sequence uint64) bool {
	ranges := *s
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > sequence })
	return index < len(ranges) && ranges[index].From <= sequence
}

// takeFirst removes and returns the first sequence of the range at index.
func (s *rangeSet) takeFirst(index int) uint64 {
	run := &(*s)[index]
	sequence := run.From
	run.From++
	if run.IsEmpty() {
		*s = slices.Delete(*s, index, index+1)
	}
	return sequence
}

func (s *rangeSet) removeBefore(sequence uint64) {
	if *s = slices.DeleteFunc(*s, func(r Range) bool { return r.To <= sequence }); len(*s) > 0 {
		(*s)[0].From = max((*s)[0].From, sequence)
	}
}

// getMinimum returns the lowest of the set's sequences and limit.
func (s *rangeSet) getMinimum(limit uint64) uint64 {
	if len(*s) == 0 {
		return limit
	}
	return min((*s)[0].From, limit)
}

// splitAt makes sequence the start of a range, if the set has it.
func (s *rangeSet) splitAt(sequence uint64) {
	ranges := *s
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > sequence })
	if index < len(ranges) && ranges[index].From < sequence {
		*s = slices.Insert(ranges, index+1, Range{sequence, ranges[index].To})
		(*s)[index].To = sequence
	}
}

// takePacket removes sequences until log has the packet of one, and returns that packet or nil. It
// takes them from the lowest on, except that with mayOvertake a short range does not wait for a much longer first one.
func (s *rangeSet) takePacket(log *Log, mayOvertake bool) (sequence uint64, packet []byte) {
	for packet == nil && len(*s) > 0 {
		index := 0
		if first := (*s)[0]; mayOvertake && first.To-first.From >= overtakingRatio {
			index = max(0, slices.IndexFunc(*s, func(r Range) bool { return r.CanOvertake(first) }))
		}
		sequence = s.takeFirst(index)
		packet = log.Get(sequence)
	}
	return sequence, packet
}
