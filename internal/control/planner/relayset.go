package planner

import "math/bits"

const wordBits = 64

// relaySet is a bit set of relays. Operands must have the same length.
type relaySet []uint64

func (s relaySet) add(relay vertex) { s[uint32(relay)/wordBits] |= 1 << (uint32(relay) % wordBits) }

func (s relaySet) contains(relay vertex) bool {
	return s[uint32(relay)/wordBits]&(1<<(uint32(relay)%wordBits)) != 0
}

func (s relaySet) addAll(other relaySet) {
	for index, word := range other {
		s[index] |= word
	}
}

func (s relaySet) countShared(other relaySet) int {
	count := 0
	for index, word := range other {
		count += bits.OnesCount64(s[index] & word)
	}
	return count
}

func (s relaySet) remove(relay vertex) { s[uint32(relay)/wordBits] &^= 1 << (uint32(relay) % wordBits) }

// relaySets holds one relaySet for each vertex in one array.
type relaySets struct {
	words     []uint64
	wordCount int
}

// reset empties the sets. Each has a bit for the source too, so that it can be tested.
func (s *relaySets) reset(setCount, source vertex) {
	s.wordCount = int(source)/wordBits + 1
	s.words = resetSlice(s.words, int(setCount)*s.wordCount, 0)
}

func (s *relaySets) getSet(v vertex) relaySet {
	offset := int(v) * s.wordCount
	return s.words[offset : offset+s.wordCount]
}
