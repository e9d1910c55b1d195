package planner

import (
	"fmt"
	"slices"
	"strings"
)

// Method selects a planning algorithm.
type Method int

// Planning methods.
const (
	// MethodAdaptive is the default. It spends more work where its first plan is costly.
	MethodAdaptive Method = iota
	// MethodFull builds every candidate and finishes every search on any size of network.
	MethodFull
	// MethodGreedy is the baseline for comparisons: two fewest-hop trees, both reserved.
	MethodGreedy
)

var methodNames = []string{MethodAdaptive: "adaptive", MethodFull: "full", MethodGreedy: "greedy"}

// MarshalText implements encoding.TextMarshaler.
func (m Method) MarshalText() ([]byte, error) { return []byte(methodNames[m]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Method) UnmarshalText(text []byte) error {
	index := slices.Index(methodNames, string(text))
	if index < 0 {
		return fmt.Errorf("method is %q, must be one of %s", text, strings.Join(methodNames, ", "))
	}
	*m = Method(index)
	return nil
}

// Options holds the settings that apply to all requests. The zero value is the default.
type Options struct {
	Method Method
	// RelaxDisjointness admits a request that does not fit under I1 with a plan
	// whose detours are disjoint only from what they bypass. P1 to P4 still hold,
	// and sparse backbones need less capacity. It is off because a receiver then
	// has no end-to-end backup path that an operator can audit or make hitless.
	// Turn it on when thin links of a sparse backbone cause refusals.
	// See journal/relaxed-disjointness.md.
	RelaxDisjointness bool
}
