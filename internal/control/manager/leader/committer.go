package leader

import (
	"context"
	"fmt"
	"sync"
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

// batch is the commands of one log entry.
type batch struct {
	state.StagedBatch
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func newBatch() *batch { return &batch{done: make(chan struct{})} }

func (b *batch) finish(err error) {
	b.StagedBatch, b.err = state.StagedBatch{}, err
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

	mutex sync.Mutex
	// staged is immutable. It becomes the applied state when the batch last is done.
	staged     *state.State
	open, last *batch
}

func newCommitter(log Log, applied *store.Store) *committer {
	c := &committer{
		log: log, store: applied, wakeups: make(chan struct{}, 1), backgroundWakeups: make(chan struct{}, 1),
		staged: applied.Load(), open: newBatch(), last: newBatch(),
	}
	c.last.finish(nil)
	return c
}

// getStagedState returns the state to decide on, and the batch that an answer based on it must wait for.
func (c *committer) getStagedState() (*state.State, *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.staged, c.last
}

// stageCommand adds command to the open batch, unless the staged state rejects it.
func (c *committer) stageCommand(command *state.Command, isBackground bool) (Outcome, *batch, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	outcome := Outcome{Before: c.staged, After: c.staged.Clone()}
	if err := outcome.After.Apply(state.PendingPosition, command); err != nil {
		return Outcome{}, c.last, err
	}
	if len(c.open.Commands) == 0 {
		c.open.Before = outcome.Before.Ledger()
	}
	c.open.Commands, c.open.After = append(c.open.Commands, command), outcome.After.Ledger()
	c.staged, c.last = outcome.After, c.open
	if isBackground {
		sendWakeup(c.backgroundWakeups)
	} else {
		sendWakeup(c.wakeups)
	}
	return outcome, c.open, nil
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
	c.last = c.open
	return err
}

func (c *committer) commitOpenBatch(ctx context.Context) error {
	closed := c.closeBatch()
	if closed == nil {
		return nil
	}
	err := c.proposeBatch(ctx, closed.StagedBatch)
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
	if len(c.open.Commands) == 0 {
		c.staged = c.store.Load()
	}
}

// closeBatch returns the open batch and opens another, or returns nil if it is empty.
func (c *committer) closeBatch() *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.open.Commands) == 0 {
		return nil
	}
	closed := c.open
	c.open = newBatch()
	return closed
}

func (c *committer) proposeBatch(ctx context.Context, staged state.StagedBatch) error {
	entry, err := c.store.PrepareEntry(staged)
	if err != nil {
		return err
	}
	result, _, err := c.log.Propose(ctx, entry)
	if rejection, isRejected := result.(error); isRejected {
		return fmt.Errorf("the log rejected a command that the staged state accepted: %w", rejection)
	}
	return err
}
