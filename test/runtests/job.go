package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	defaultTestTimeout    = 10 * time.Minute
	defaultPackageTimeout = time.Hour
	// killDelay is the time that a test process has to print its goroutines after its timeout.
	killDelay = time.Minute
)

// job is one process of a test binary.
type job struct {
	suite     *suite
	testNames []string
	timeout   time.Duration
}

type jobRunner struct {
	// directory takes the output of each job.
	directory string
	// timeout replaces the default timeouts, unless it is zero.
	timeout time.Duration
	results *report
}

// runSuites gives each job to the next idle shard, and returns when all have ended.
func (r jobRunner) runSuites(ctx context.Context, phase string, suites []*suite, shards []shard) {
	jobs := r.divideIntoJobs(suites, len(shards))
	r.results.printProgress(fmt.Sprintf("%s: %d jobs on %d shards", phase, len(jobs), len(shards)))
	queue := make(chan job, len(jobs))
	testCounts := map[string]int{}
	for _, queued := range jobs {
		queue <- queued
		testCounts[queued.suite.name] += len(queued.testNames)
	}
	close(queue)
	r.results.expectResults(testCounts)

	var workers sync.WaitGroup
	for _, prefix := range shards {
		workers.Go(func() {
			for next := range queue {
				if ctx.Err() == nil {
					r.results.addResults(r.runJob(ctx, prefix, next))
				}
			}
		})
	}
	workers.Wait()
}

// divideIntoJobs returns a job for each test. For one shard it returns one for each suite, whose parallel tests then overlap.
func (r jobRunner) divideIntoJobs(suites []*suite, shardCount int) (jobs []job) {
	// The longest tests, those of the simulation and the deployment, are late in the alphabet and should start first.
	for _, s := range slices.Backward(suites) {
		if shardCount == 1 && len(s.testNames) > 0 {
			jobs = append(jobs, job{s, s.testNames, cmp.Or(r.timeout, defaultPackageTimeout)})
			continue
		}
		for _, name := range s.testNames {
			jobs = append(jobs, job{s, []string{name}, cmp.Or(r.timeout, defaultTestTimeout)})
		}
	}
	return jobs
}

func (r jobRunner) runJob(ctx context.Context, prefix shard, j job) []result {
	// A file, unlike a pipe, does not make the runner wait for the processes that a test leaves behind.
	log, err := os.CreateTemp(r.directory, "log-")
	if err != nil {
		return decodeResults(j, nil, err)
	}
	defer log.Close()

	arguments := slices.Concat(prefix, []string{
		j.suite.binary, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + j.timeout.String(),
		"-test.run=^(" + strings.Join(j.testNames, "|") + ")$",
	})
	if j.suite.hasRaceDetector {
		// With several threads, the timers of testing/synctest can crash the race detector (compare golang/go#78156).
		arguments = append(arguments, "-test.cpu=1", "-test.parallel=2")
	}
	jobContext, cancel := context.WithTimeout(ctx, j.timeout+killDelay)
	defer cancel()
	command := exec.CommandContext(jobContext, arguments[0], arguments[1:]...)
	command.Dir = j.suite.directory
	command.Env = append(command.Environ(), j.suite.environment...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	runErr := command.Run()
	if command.Process != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails if the test has left no process.
	}
	events, err := readEvents(log.Name())
	return decodeResults(j, events, cmp.Or(err, runErr))
}
