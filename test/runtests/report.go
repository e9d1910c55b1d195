package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

const slowestTestCount = 10

// report prints results as they arrive, and a summary. It is safe for concurrent use.
type report struct {
	output    io.Writer
	startedAt time.Time

	mutex   sync.Mutex
	results []result
	// pendingCounts has the number of tests without a result, by the name of their suite.
	pendingCounts map[string]int
}

func (r *report) printProgress(text string) {
	fmt.Fprintf(r.output, "%4.0f s  %s\n", time.Since(r.startedAt).Seconds(), text)
}

// expectResults announces the number of tests in each suite of a phase.
func (r *report) expectResults(testCounts map[string]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCounts = testCounts
}

// addResults prints the output of each failed test, and a line for a suite that has ended.
func (r *report) addResults(results []result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, added := range results {
		r.results = append(r.results, added)
		if added.outcome == outcomeFailed {
			r.printProgress(fmt.Sprintf("FAIL %s %s\n%s", added.suiteName, added.testName, added.output))
		}
		if r.pendingCounts[added.suiteName] == 0 {
			continue
		}
		r.pendingCounts[added.suiteName]--
		if r.pendingCounts[added.suiteName] == 0 {
			r.printSuite(added.suiteName)
		}
	}
}

func (r *report) printSuite(name string) {
	counts := map[outcome]int{}
	var duration time.Duration
	for _, test := range r.results {
		if test.suiteName == name {
			counts[test.outcome]++
			duration += test.duration
		}
	}
	r.printProgress(fmt.Sprintf("%s: %s in %.1f s", name, formatCounts(counts), duration.Seconds()))
}

// printSummary returns the runner's exit status.
func (r *report) printSummary() int {
	r.printProgress("done")
	slices.SortStableFunc(r.results, func(a, b result) int { return cmp.Compare(b.duration, a.duration) })
	for _, test := range r.results[:min(slowestTestCount, len(r.results))] {
		fmt.Fprintf(r.output, "TIME %s %s: %.1f s\n", test.suiteName, test.testName, test.duration.Seconds())
	}
	counts := map[outcome]int{}
	for _, test := range r.results {
		counts[test.outcome]++
		if test.outcome == outcomeSkipped {
			fmt.Fprintf(r.output, "SKIP %s %s: %s\n", test.suiteName, test.testName, findSkipReason(test.output))
		}
	}
	for _, test := range r.results {
		if test.outcome == outcomeFailed {
			fmt.Fprintf(r.output, "FAIL %s %s\n", test.suiteName, test.testName)
		}
	}
	fmt.Fprintln(r.output, formatCounts(counts))
	if counts[outcomeFailed] > 0 || counts[outcomePassed] == 0 {
		return 1
	}
	return 0
}

// findSkipReason returns the first line that a test has logged.
func findSkipReason(output string) string {
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, " ") {
			return strings.TrimSpace(line)
		}
	}
	return ""
}

func formatCounts(counts map[outcome]int) string {
	return fmt.Sprintf("%d passed, %d failed, %d skipped", counts[outcomePassed], counts[outcomeFailed], counts[outcomeSkipped])
}
