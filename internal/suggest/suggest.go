// Package suggest finds the valid name that a misspelt one resembles most.
package suggest

import (
	"math"
	"strings"

	"github.com/agnivade/levenshtein"
)

// maxComparedLength bounds the time that a long name takes.
const maxComparedLength = 64

// FindNearest returns the first candidate with the lowest edit distance from
// name, ignoring letter case. It returns "" if there is no candidate.
func FindNearest(name string, candidates []string) (nearest string) {
	name = strings.ToLower(name[:min(len(name), maxComparedLength)])
	lowestDistance := math.MaxInt
	for _, candidate := range candidates {
		if distance := levenshtein.ComputeDistance(name, strings.ToLower(candidate)); distance < lowestDistance {
			nearest, lowestDistance = candidate, distance
		}
	}
	return nearest
}
