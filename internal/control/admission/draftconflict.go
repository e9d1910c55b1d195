package admission

import (
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// releaseAddresses first removes the inputs and outputs that the updates among steps replace, so that
// streams can exchange them. The nodes get both changes in one table. It reports whether it has removed any.
func (d *draft) releaseAddresses(steps []lineupStep) bool {
	commandCount := len(d.commands)
	for _, step := range steps {
		update, isUpdate := step.request.(UpdateStream)
		if !isUpdate || !update.isComplete {
			continue
		}
		stored := d.in.State.FindStream(step.id).Spec
		release := api.StreamPatch{Outputs: map[string]api.URLList{}}
		for key, urls := range update.Patch.Outputs {
			release.Outputs[key] = intersectIDs(stored.Outputs[key], urls)
		}
		if update.Patch.Input != nil && stored.BackupSource == "" {
			release.Input = new("")
		}
		d.tryRequest(UpdateStream{ID: step.id, Patch: release, isComplete: true})
	}
	return len(d.commands) > commandCount
}

// addBlockedStep adds step, explains its refusal, or returns the preparation that it needs.
func (d *draft) addBlockedStep(step lineupStep) (preparation Decision, err error) {
	decision, err := Decide(d.in, d.getRequest(step))
	if err != nil {
		return Decision{}, err
	}
	if decision.Retry == nil {
		return Decision{}, d.addCommand(decision.Command)
	}
	// The steps of the transaction take effect together, so none can wait for another.
	awaitedSteps := slices.DeleteFunc(slices.Clone(decision.Await), func(id string) bool { return !d.isChanged[id] })
	if len(awaitedSteps) == 0 && (decision.Command == nil || d.basis.Clone().Stage(decision.Command) == nil) {
		return decision, nil
	}
	if take := d.buildTake(step); take != nil && d.tryRequest(take) {
		return Decision{}, nil
	}
	return Decision{}, d.explainDependency(step, decision.Command == nil, awaitedSteps)
}

// buildTake returns step as a request that takes its outputs from deleted streams, so that it need not wait until they have
// drained. Without a take, step collides with no other stream. The result is nil if it could end another stream's take, or repeat a message.
func (d *draft) buildTake(step lineupStep) Request {
	switch request := step.request.(type) {
	case CreateStream:
		// The two gateways of a merge change streams at different instants, so the deleted stream and this one could both carry a message.
		if request.Spec.SourceMode != api.SourceModeMerge {
			request.TakeOutputs = true
			return request
		}
	case UpdateStream:
		isConcurrent := func(c state.Collision) bool { return c.IsConcurrent(d.in.Now) }
		if !slices.ContainsFunc(d.in.State.ListCollisions(d.in.State.FindStream(step.id)), isConcurrent) {
			request.TakeOutputs = true
			return request
		}
	}
	return nil
}

// explainDependency returns the refusal of a step that would have to wait for, or to move, the streams awaitedSteps.
func (d *draft) explainDependency(step lineupStep, onlyWaits bool, awaitedSteps []string) error {
	in := d.in
	in.retryCount = maxRetryCount // which permits neither a wait nor a move
	_, err := Decide(in, step.request)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if err != nil && !isProblem {
		return err
	}
	if !isProblem || problem.Refusal == nil {
		problem = api.NewProblem(api.ProblemRefused, "it needs capacity or an output address that other streams still hold")
		problem.Refusal = &api.Refusal{Reason: "capacity", Message: problem.Detail, BlockingStreams: awaitedSteps}
	}
	if onlyWaits {
		remedy := "; what this request releases of " + formatIDs(awaitedSteps) + " is free only afterwards, so apply that part first"
		problem.Detail += remedy
		problem.Refusal.Message += remedy
	}
	return problem
}
