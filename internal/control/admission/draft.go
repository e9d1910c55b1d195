package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// draft is a copy of the state with the steps of a transaction that have been accepted so far.
type draft struct {
	in        Input
	basis     *state.State
	retries   map[string]Request
	commands  []*state.Command
	isChanged map[string]bool
}

func newDraft(in Input, retries map[string]Request) *draft {
	d := &draft{in: in, basis: in.State, retries: retries, isChanged: map[string]bool{}}
	d.in.State = in.State.Clone()
	d.in.isSimulated = true
	return d
}

// addSteps adds deletions, then updates, then creates, because only the first two release anything.
// It stops at a step that is refused, or that needs a preparation.
func (d *draft) addSteps(steps []lineupStep) (blocked lineupStep, preparation Decision, err error) {
	var deletions, updates, creates []lineupStep
	for _, step := range steps {
		switch step.request.(type) {
		case DeleteStream:
			deletions = append(deletions, step)
		case UpdateStream:
			updates = append(updates, step)
		default:
			creates = append(creates, step)
		}
	}
	pending := d.tryInAnyOrder(slices.Concat(deletions, updates))
	if len(pending) > 1 && d.releaseAddresses(pending) {
		pending = d.tryInAnyOrder(pending)
	}
	for {
		for _, step := range pending {
			if preparation, err = d.addBlockedStep(step); err != nil || preparation.Retry != nil {
				return step, preparation, err
			}
		}
		if len(creates) == 0 {
			return lineupStep{}, Decision{}, nil
		}
		count := min(len(creates), parallelRequestCount)
		pending = d.trySteps(creates[:count])
		creates = creates[count:]
	}
}

// tryInAnyOrder repeats the steps that fail while others succeed, because one may need what a later one releases.
// It alternates the direction, so a chain of consecutive bookings takes two passes. It returns the steps that remain.
func (d *draft) tryInAnyOrder(steps []lineupStep) []lineupStep {
	for len(steps) > 0 && !d.in.isCancelled() {
		failed := d.trySteps(steps)
		if len(failed) == len(steps) {
			break
		}
		slices.Reverse(failed)
		steps = failed
	}
	return steps
}

// trial is a request whose refusal is no error, and is not explained.
type trial struct {
	request   Request
	isRefused bool
}

func (t *trial) decide(in Input) (Decision, error) {
	in.Options.DisableDefragmentation = true
	in.Options.DisableRateSearch = true
	decision, err := t.request.decide(in)
	t.isRefused = err != nil || decision.Retry != nil
	if t.isRefused {
		return Decision{}, nil
	}
	return decision, nil
}

// trySteps adds each of steps that needs no preparation, and returns the others.
// It plans several on one state, and one of them again if those before it have changed its result.
func (d *draft) trySteps(steps []lineupStep) (failed []lineupStep) {
	for len(steps) > 0 {
		trials := make([]Request, min(len(steps), parallelRequestCount))
		for index := range trials {
			trials[index] = &trial{request: d.getRequest(steps[index])}
		}
		decisions, err := d.in.decideInParallel(trials)
		if err != nil {
			return append(failed, steps...) // addBlockedStep reports the error.
		}
		commandCount := len(d.commands)
		for index, decision := range decisions {
			attempt, _ := trials[index].(*trial)
			isAdded := !attempt.isRefused && d.addCommand(decision.Command) == nil
			if !isAdded && len(d.commands) > commandCount {
				isAdded = d.tryRequest(attempt.request)
			}
			if !isAdded {
				failed = append(failed, steps[index])
			}
		}
		steps = steps[len(decisions):]
	}
	return failed
}

func (d *draft) tryRequest(request Request) bool {
	attempt := &trial{request: request}
	decision, err := Decide(d.in, attempt)
	return err == nil && !attempt.isRefused && d.addCommand(decision.Command) == nil
}

func (d *draft) getRequest(step lineupStep) Request {
	if retry, found := d.retries[step.id]; found {
		return retry
	}
	return step.request
}

// addCommand does nothing if command is nil.
func (d *draft) addCommand(command *state.Command) error {
	if command == nil {
		return nil
	}
	command.Analyze(d.in.State)
	if err := d.in.State.Stage(command); err != nil {
		return api.NewProblem(api.ProblemRefused, "%v", err)
	}
	d.commands = append(d.commands, command)
	for _, change := range command.Streams {
		d.isChanged[change.ID] = true
	}
	return nil
}
