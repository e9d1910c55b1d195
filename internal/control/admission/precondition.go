package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// Requests are decided in parallel, so a command may meet a later state than that of its decision.
// Apply checks versions and capacity there. A command's precondition checks the decision's other inputs.

// newStreamPrecondition returns the precondition of changes that were decided on basis.
func newStreamPrecondition(basis *state.State, changes []state.StreamChange) func(*state.State) error {
	basis = basis.CloneTables()
	return func(current *state.State) error {
		for _, change := range changes {
			if change.Definition == nil && len(change.Add) == 0 {
				continue
			}
			stored := cmp.Or(current.FindStream(change.ID), new(state.Stream))
			if current.HasOtherRevocations(basis) {
				return errors.New("a credential was revoked")
			}
			if err := checkNewDrains(basis, current, slices.Concat(stored.Generations, change.Add)); err != nil {
				return err
			}
			if err := recheckDefinition(current, stored, change); err != nil {
				return err
			}
		}
		return nil
	}
}

// checkNewDrains returns an error if current has a drain that basis lacks, of something that generations use.
func checkNewDrains(basis, current *state.State, generations []state.Generation) error {
	if slices.Equal(current.ListDrains(), basis.ListDrains()) {
		return nil
	}
	for _, drain := range subtractIDs(current.ListDrains(), basis.ListDrains()) {
		target, _ := current.Graph().FindFailure(drain.Target)
		if slices.ContainsFunc(generations, func(generation state.Generation) bool {
			return coverage.UsesFailure(current.Graph(), generation.Plan, target)
		}) {
			return fmt.Errorf("%s was drained", drain.Target)
		}
	}
	return nil
}

// recheckDefinition repeats the checks of a specification that depend on other streams. stored is zero for a new stream.
func recheckDefinition(current *state.State, stored *state.Stream, change state.StreamChange) error {
	if change.Definition == nil {
		return nil
	}
	if stored.Number == 0 {
		if err := checkStreamCount(current); err != nil {
			return err
		}
	}
	return checkNewLoop(current, change.ID, stored.Spec, change.Definition.Spec)
}

// newTopologyPrecondition returns the precondition of the change of the topology that leads from basis to next.
func newTopologyPrecondition(basis, next *state.State) func(*state.State) error {
	basis = basis.CloneTables()
	return func(current *state.State) error {
		changed := slices.DeleteFunc(slices.Clone(current.ListReservedStreams()), func(stream *state.Stream) bool { return basis.HasStreamVersion(stream.ID, stream.Version) })
		return cmp.Or(checkMovedNodes(current, next.Graph()), checkStreamsStayValid(current, next, changed))
	}
}
