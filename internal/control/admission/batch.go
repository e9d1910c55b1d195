package admission

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const (
	// maxBatchSize bounds the requests that share one command.
	maxBatchSize = 64
	// parallelRequestCount requests are planned on the same state. It is fixed, so that plans do not depend on the number of cores.
	parallelRequestCount = 8
	// roundTimeout is how long a round may go without a decision before it counts as dropped.
	roundTimeout = 30 * time.Second
)

// round tells the Reconciler whether a request that takes many decisions is still in progress.
type round struct{ deadline atomic.Pointer[time.Time] }

func startRound(now time.Time) *round {
	r := new(round)
	r.setDeadline(now.Add(roundTimeout))
	return r
}

func (r *round) setDeadline(deadline time.Time) { r.deadline.Store(&deadline) }

func (r *round) isRunning(now time.Time) bool { return r != nil && now.Before(*r.deadline.Load()) }

// decideBatch merges the decisions on the first of requests into one, and returns the requests that remain. The result
// depends only on the state and on the order of requests. A request with a retry gets its own batch, and the retry is the first that remains.
// Changes that only record a refusal are returned apart from the decision.
func (in Input) decideBatch(requests []Request) (batch Decision, refusals []state.StreamChange, remaining []Request, err error) {
	in.State = in.State.Clone()
	var decisions []Decision
	for index, request := range requests[:min(len(requests), maxBatchSize)] {
		if len(decisions) == 0 {
			if decisions, err = in.decideInParallel(requests[index:]); err != nil {
				return Decision{}, nil, nil, err
			}
		}
		decision := decisions[0]
		decisions = decisions[1:]
		if decision.applyIfComplete(in.State) != nil { // An earlier request of the batch has taken the capacity.
			if decision, err = Decide(in, request); err == nil {
				err = decision.applyIfComplete(in.State)
			}
		}
		switch {
		case err != nil:
			return Decision{}, nil, nil, err
		case decision.Retry != nil && batch.Command != nil:
			return batch, refusals, requests[index:], nil
		case decision.Retry != nil:
			return Decision{Command: decision.Command, Await: decision.Await}, refusals, append([]Request{decision.Retry}, requests[index+1:]...), nil
		case decision.isReplanRefusal():
			refusals = append(refusals, decision.Command.Streams...)
		case decision.Command != nil:
			batch = batch.appendCommand(decision.Command)
		}
	}
	return batch, refusals, requests[min(len(requests), maxBatchSize):], nil
}

// decideInParallel decides the first few of requests, each as if it were the only one.
func (in Input) decideInParallel(requests []Request) ([]Decision, error) {
	decisions := make([]Decision, min(len(requests), parallelRequestCount))
	if len(in.State.Ledger().ListOverbookedArcs()) > 0 {
		decisions = decisions[:1] // Whether a stream must leave a derated link depends on those that left before it.
	}
	var tasks errgroup.Group
	tasks.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for index := range decisions {
		tasks.Go(func() (err error) {
			// The caller cannot recover from a panic in another goroutine, which would then stop each new leader in turn.
			defer func() {
				if value := recover(); value != nil {
					err = fmt.Errorf("decide %T: panic: %v\n%s", requests[index], value, debug.Stack())
				}
			}()
			if decisions[index], err = Decide(in, requests[index]); decisions[index].Command != nil {
				decisions[index].Command.Analyze(in.State)
			}
			return err
		})
	}
	return decisions, tasks.Wait()
}

// applyIfComplete applies a command that changes a stream and needs no retry.
func (d Decision) applyIfComplete(current *state.State) error {
	if d.Command == nil || d.Retry != nil || d.isReplanRefusal() {
		return nil
	}
	return current.Apply(state.PendingPosition, d.Command)
}

func (d Decision) appendCommand(command *state.Command) Decision {
	if d.Command == nil {
		d.Command = new(state.Command)
	}
	d.Command.Streams, d.Command.Events = append(d.Command.Streams, command.Streams...), append(d.Command.Events, command.Events...)
	for _, change := range command.Streams {
		d.Await = append(d.Await, change.ID)
	}
	return d
}

func (d Decision) isReplanRefusal() bool {
	return d.Command != nil && slices.ContainsFunc(d.Command.Streams, func(change state.StreamChange) bool { return change.ReplanRefusal != "" })
}
