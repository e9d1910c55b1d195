package planner

import "github.com/palomar-broadcast/treecast/internal/topology"

// riskSet is a bit set of risk groups. Operands must have the same length, which is 0 on a graph without groups.
type riskSet []uint64

func (s riskSet) add(group int) { s[group/wordBits] |= 1 << (group % wordBits) }

func (s riskSet) contains(group int) bool { return s[group/wordBits]&(1<<(group%wordBits)) != 0 }

func (s riskSet) intersects(other riskSet) bool {
	for index, word := range s {
		if word&other[index] != 0 {
			return true
		}
	}
	return false
}

// setUnion overwrites s with the groups of first and second.
func (s riskSet) setUnion(first, second riskSet) {
	for index := range s {
		s[index] = first[index] | second[index]
	}
}

// addIntersection adds the groups that first and second share.
func (s riskSet) addIntersection(first, second riskSet) {
	for index := range s {
		s[index] |= first[index] & second[index]
	}
}

// setDifference overwrites s with the groups of first that second lacks.
func (s riskSet) setDifference(first, second riskSet) {
	for index := range s {
		s[index] = first[index] &^ second[index]
	}
}

func (s riskSet) countGroups() int { return relaySet(s).countShared(relaySet(s)) }

// riskSets holds one riskSet for each vertex or edge in one array.
type riskSets struct {
	words     []uint64
	wordCount int
}

func (s *riskSets) reset(setCount int, graph *topology.Graph) {
	s.wordCount = (countRisks(graph) + wordBits - 1) / wordBits
	s.words = resetSlice(s.words, setCount*s.wordCount, 0)
}

func (s *riskSets) getSet(v vertex) riskSet { return s.words[int(v)*s.wordCount:][:s.wordCount] }
