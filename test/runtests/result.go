package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// outcome has the values of the field Action of test2json.
type outcome string

const (
	outcomePassed  outcome = "pass"
	outcomeFailed  outcome = "fail"
	outcomeSkipped outcome = "skip"
)

// result is that of a top-level test, with the output of its subtests.
type result struct {
	suiteName, testName string
	outcome             outcome
	duration            time.Duration
	output              string
}

// event is a line of the output of test2json.
type event struct {
	Action, Test, Output string
	Elapsed              float64
}

var findTest2JSON = sync.OnceValues(func() (string, error) {
	path, err := runCommand(context.Background(), "", "go", "tool", "-n", "test2json")
	return strings.TrimSpace(path), err
})

// readEvents converts the output of a test binary.
func readEvents(path string) (events []event, err error) {
	converter, err := findTest2JSON()
	if err != nil {
		return nil, err
	}
	log, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(context.Background(), converter, "-t")
	command.Stdin = bytes.NewReader(log)
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("test2json: %w", err)
	}
	for line := range bytes.Lines(output) {
		var decoded event
		if err := json.Unmarshal(line, &decoded); err != nil {
			return nil, fmt.Errorf("decode the output of test2json: %w", err)
		}
		events = append(events, decoded)
	}
	return events, nil
}

// decodeResults returns one result for each test of j. A test that reported none has failed.
// If processErr is not nil, at least one has failed.
func decodeResults(j job, events []event, processErr error) []result {
	endEvents := map[string]event{}
	outputs := map[string][]string{} // The key "" has the output outside any test.
	for _, e := range events {
		switch e.Action {
		case "output":
			if !strings.HasPrefix(e.Output, "=== ") || strings.HasPrefix(e.Output, "=== RUN") {
				topLevelName, _, _ := strings.Cut(e.Test, "/")
				outputs[topLevelName] = append(outputs[topLevelName], e.Output)
			}
		case string(outcomePassed), string(outcomeFailed), string(outcomeSkipped):
			endEvents[e.Test] = e
		}
	}
	var results []result
	for _, name := range j.testNames {
		end, hasEnded := endEvents[name]
		decoded := result{
			suiteName: j.suite.name,
			testName:  name,
			outcome:   outcome(end.Action),
			duration:  time.Duration(end.Elapsed * float64(time.Second)),
			output:    strings.Join(outputs[name], ""),
		}
		if !hasEnded {
			decoded.outcome = outcomeFailed
			decoded.output += "the test process ended without a result for this test\n"
		}
		results = append(results, decoded)
	}
	if processErr != nil {
		index := max(0, slices.IndexFunc(results, func(r result) bool { return r.outcome == outcomeFailed }))
		results[index].outcome = outcomeFailed
		results[index].output += fmt.Sprintf("%stest process: %v\n", strings.Join(outputs[""], ""), processErr)
	}
	return results
}
