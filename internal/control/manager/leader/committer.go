package leader

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/manager/coalesce"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// After backgroundBurstCount entries, the reconciler's commands share one entry in each
// backgroundCommitPeriod, because an entry costs six syncs and eight witness requests.
const (
	backgroundBurstCount   = 4
	backgroundCommitPeriod = 100 * time.Millisecond
)

const maxStagingGroupSize = 64

// batch is the commands of one log entry.
type batch struct {
	commands []*state.Command
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func newBatch() *batch { return &batch{done: make(chan struct{})} }

func (b *batch) finish(err error) {
	b.commands, b.err = nil, err
	close(b.done)
}

// wait returns nil once the batch and all earlier ones are applied.
func (b *batch) wait(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// committer orders commands and proposes them. One entry is in flight at a time,
// and what is staged meanwhile forms the next, so batches grow with the load.
type committer struct {
	log   Log
	store *store.Store
	// backgroundWakeups become wakeups after a delay that coalesces them.
	wakeups, backgroundWakeups chan struct{}
	// queuedCreates is received from only under mutex.
	queuedCreates chan *stagingRequest

	mutex sync.Mutex
	// staged is replaced under mutex, and read without it so that planners do not wait for other commands.
	staged atomic.Pointer[stagedState]
	open   *batch
	claims claimSet
}

// stagedState is immutable. Its state becomes the applied state when the batch last is done.
type stagedState struct {
	state *state.State
	last  *batch
}

func newCommitter(log Log, applied *store.Store) *committer {
	c := &committer{
		log: log, store: applied, wakeups: make(chan struct{}, 1), backgroundWakeups: make(chan struct{}, 1),
		open: newBatch(), queuedCreates: make(chan *stagingRequest, maxStagingGroupSize), claims: newClaimSet(),
	}
	last := newBatch()
	last.finish(nil)
	c.staged.Store(&stagedState{applied.Load(), last})
	return c
}

// getStagedState returns the state to decide on, and the batch that an answer based on it must wait for.
func (c *committer) getStagedState() (*state.State, *batch) {
	staged := c.staged.Load()
	return staged.state, staged.last
}

// stagingRequest is a call of stageCommand. Its results are set under committer.mutex.
type stagingRequest struct {
	command *state.Command
	owner   *claimOwner
	outcome Outcome
	batch   *batch
	err     error
}

// stageCommand adds command to the open batch, unless the staged state rejects it. The creates
// that wait for the mutex are staged together, which copies each row of the ledger once for all of them.
func (c *committer) stageCommand(command *state.Command, owner *claimOwner, isBackground bool) (Outcome, *batch, error) {
	request := &stagingRequest{command: command, owner: owner}
	isCreate := len(command.Streams) == 1 && command.Streams[0].Expected == state.Version{}
	if isCreate {
		c.queuedCreates <- request
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isCreate {
		c.stageRequests(request)
	} else if request.batch == nil {
		creates := make([]*stagingRequest, len(c.queuedCreates))
		for index := range creates {
			creates[index] = <-c.queuedCreates
		}
		c.stageRequests(creates...)
	}
	if isBackground {
		sendWakeup(c.backgroundWakeups)
	} else {
		sendWakeup(c.wakeups)
	}
	return request.outcome, request.batch, request.err
}

// stageRequests sets the results of requests. The caller holds c.mutex.
func (c *committer) stageRequests(requests ...*stagingRequest) {
	commands := make([]*state.Command, len(requests))
	for index, request := range requests {
		commands[index] = request.command
	}
	before, last := c.getStagedState()
	outcome := Outcome{Before: before, After: before.Clone()}
	owner, err := requests[0].owner, outcome.After.Stage(commands...)
	if len(requests) > 1 {
		owner = new(claimOwner) // A group must respect every claim.
	}
	if err == nil {
		err = c.claims.admitOutcome(owner, outcome)
	}
	switch {
	case err == nil:
		c.open.commands = append(c.open.commands, commands...)
		c.staged.Store(&stagedState{outcome.After, c.open})
		for _, request := range requests {
			request.outcome, request.batch = outcome, c.open
		}
	case len(requests) == 1:
		requests[0].batch, requests[0].err = last, err
	default:
		for _, request := range requests {
			c.stageRequests(request)
		}
	}
}

func sendWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// forwardBackgroundWakeups runs until ctx ends.
func (c *committer) forwardBackgroundWakeups(ctx context.Context) error {
	throttle := coalesce.Throttle{Period: backgroundCommitPeriod, BurstCost: backgroundBurstCount}
	for {
		select {
		case <-c.backgroundWakeups:
			throttle.Wait(ctx, 1)
			sendWakeup(c.wakeups)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// run returns at the first failure. The open batch then fails too, and stays open, so all later commands fail.
func (c *committer) run(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-c.wakeups:
			err = c.commitOpenBatch(ctx)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.open.finish(err)
	c.staged.Store(&stagedState{c.staged.Load().state, c.open})
	return err
}

func (c *committer) commitOpenBatch(ctx context.Context) error {
	closed := c.closeBatch()
	if closed == nil {
		return nil
	}
	err := c.proposeBatch(ctx, closed.commands)
	if err == nil {
		c.shareAppliedState()
	}
	closed.finish(err)
	return err
}

// shareAppliedState frees the staged state's streams if it equals the applied state but for log positions.
func (c *committer) shareAppliedState() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.open.commands) == 0 {
		c.staged.Store(&stagedState{c.store.Load(), c.staged.Load().last})
	}
}

// closeBatch returns the open batch and opens another, or returns nil if it is empty.
func (c *committer) closeBatch() *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.open.commands) == 0 {
		return nil
	}
	closed := c.open
	c.open = newBatch()
	return closed
}

func (c *committer) proposeBatch(ctx context.Context, commands []*state.Command) error {
	entry, err := c.store.PrepareEntry(commands)
	if err != nil {
		return err
	}
	result, _, err := c.log.Propose(ctx, entry)
	if rejection, isRejected := result.(error); isRejected {
		return fmt.Errorf("the log rejected a command that the staged state accepted: %w", rejection)
	}
	return err
}
