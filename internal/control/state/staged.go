package state

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
)

// Stage is the Apply of a leader that has not proposed commands yet. It also rejects two streams that have
// one address. That check depends on this build's URL parser, so the replicas must not repeat it.
func (s *State) Stage(commands ...*Command) error {
	next := s.Clone()
	if err := next.Apply(PendingPosition, commands...); err != nil {
		return err
	}
	for _, command := range commands {
		if err := s.checkAddresses(next, command); err != nil {
			return err
		}
	}
	*s = *next
	return nil
}

// StagedBatch is the result of a leader's own Apply of the commands that it proposes.
type StagedBatch struct {
	Commands []*Command
	// Before and After are the ledgers that precede and follow Commands.
	Before, After *ledger.Ledger
}

// TryApplyStaged is Apply for commands that were decoded from the encoding of staged.Commands, but takes
// the resulting ledger and the plans from staged. That requires that s has the very ledger that they were
// checked against (I5). If it returns false, it has applied nothing, and the caller must use Apply.
func (s *State) TryApplyStaged(position nodeapi.Position, staged StagedBatch, commands []*Command) bool {
	if s.ledger != staged.Before || slices.ContainsFunc(commands, func(command *Command) bool { return command.Topology != nil }) {
		return false
	}
	for index, command := range commands {
		command.sharePlans(staged.Commands[index])
	}
	next := s.Clone()
	next.ledger, next.isLedgerFinal = staged.After, true
	if next.Apply(position, commands...) != nil {
		return false
	}
	next.isLedgerFinal = false
	*s = *next
	return true
}

// sharePlans replaces the plans of c, and their analyses, by those of the equal command original.
func (c *Command) sharePlans(original *Command) {
	for index, change := range original.Streams {
		for offset, generation := range change.Add {
			decoded := &c.Streams[index].Add[offset]
			decoded.Plan, decoded.analysis = generation.Plan, generation.analysis
		}
	}
}
