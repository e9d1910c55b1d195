// Runtests runs the module's tests on all cores. docs/internals/contributing.md describes it.
//
//	go tool runtests [-run REGEXP] [-timeout DURATION] [PACKAGE...]
package main

import (
	"context"
	"flag"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

const (
	// A shard has at least this many cores, unless the machine has fewer.
	packageShardCoreCount = 2
	processShardCoreCount = 4
)

type options struct {
	packagePatterns []string
	testPattern     string
	timeout         time.Duration
}

func main() {
	var settings options
	flag.StringVar(&settings.testPattern, "run", ".", "run only the top-level tests that match this regular expression")
	flag.DurationVar(&settings.timeout, "timeout", 0, "limit for each test process (default 10m for one test, 1h for a package)")
	flag.Parse()
	settings.packagePatterns = flag.Args()
	if len(settings.packagePatterns) == 0 {
		settings.packagePatterns = []string{"./..."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitStatus := runTests(ctx, settings, os.Stdout)
	stop()
	os.Exit(exitStatus)
}

// runTests returns the exit status, which is 0 only if a test has passed and none has failed.
func runTests(ctx context.Context, settings options, output io.Writer) int {
	results := &report{output: output, startedAt: time.Now()}
	if err := runPhases(ctx, settings, results); err != nil {
		results.addResults([]result{{suiteName: "runtests", outcome: outcomeFailed, output: err.Error()}})
	}
	return results.printSummary()
}

// runPhases ends each phase before it starts the next, so that no compiler or simulation runs beside a process test.
func runPhases(ctx context.Context, settings options, results *report) error {
	directory, err := os.MkdirTemp("", "treecast-runtests-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	results.printProgress("building")
	suites, err := buildSuites(ctx, settings, directory)
	if err != nil {
		return err
	}
	// The writeback of the binaries would otherwise delay the managers' fsync calls.
	syscall.Sync()

	host, err := inspectMachine(ctx, results)
	if err != nil {
		return err
	}
	packageSuites := slices.DeleteFunc(slices.Clone(suites), func(s *suite) bool { return s.hasProcessTests })
	processSuites := slices.DeleteFunc(suites, func(s *suite) bool { return !s.hasProcessTests })
	runner := jobRunner{directory: directory, timeout: settings.timeout, results: results}
	runner.runSuites(ctx, "package tests", packageSuites, host.divideIntoShards(packageShardCoreCount))
	runner.runSuites(ctx, "process tests", processSuites, host.divideIntoShards(processShardCoreCount))
	return context.Cause(ctx)
}
