package simulation

import (
	"errors"
	"regexp"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

// expectViolations marks the open bug in journalName. maxBreachCounts is keyed by a regular expression for each of its violations.
func (s *combinedSchedule) expectViolations(journalName string, maxBreachCounts map[string]int) {
	isSymptom := func(violation oracle.Violation) bool {
		for pattern, maxBreachCount := range maxBreachCounts {
			if regexp.MustCompile(pattern).MatchString(violation.String()) && violation.BreachCount <= maxBreachCount {
				return true
			}
		}
		return false
	}
	s.markKnownBug = func(violations []oracle.Violation) (others []oracle.Violation) {
		var symptom error
		for _, violation := range violations {
			if isSymptom(violation) {
				symptom = errors.Join(symptom, errors.New(violation.String()))
			} else {
				others = append(others, violation)
			}
		}
		knownbug.ExpectFailure(s.t, journalName, symptom)
		return others
	}
}
