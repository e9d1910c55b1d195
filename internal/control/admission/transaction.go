package admission

import (
	"errors"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// maxPreparationCount bounds how often a transaction moves or awaits other streams. Each time it decides all of its steps again.
const maxPreparationCount = 128

// lineupStep is the DeleteStream, UpdateStream or CreateStream for one stream of a LineupRequest.
type lineupStep struct {
	id      string
	request Request
}

// transaction decides the steps of a request on a copy of the state, and merges them into one command. So no
// replica, node or later leader has a part of them. Only preparations precede that command: moves of
// streams to other paths, which change no specification. See journal/lineups.md.
type transaction struct {
	request LineupRequest
	// retries holds the continuation of each step that has needed a preparation, by id. It is valid for selection.
	retries          map[string]Request
	selection        string
	preparationCount int
}

func (t transaction) decide(in Input) (Decision, error) {
	if err := in.RequireClusterVersion(nodeapi.ClusterVersion4, "a change of many streams at once"); err != nil {
		return Decision{}, err
	}
	steps, err := t.request.listSteps(in)
	if err != nil || len(steps) == 0 {
		return Decision{}, err
	}
	if len(steps) > api.MaxLineupChangeCount {
		return Decision{}, newInvalidProblem("the request changes more than %d streams, which is the limit; divide it by label", api.MaxLineupChangeCount)
	}
	selection := FormatLineupSelection(in.State, t.request)
	if expected := t.request.getSelection(); expected != "" && expected != selection {
		return Decision{}, api.NewProblem(api.ProblemPrecondition, "a stream has changed since the dry run of selection %.80s; repeat the dry run", expected)
	}
	if t.selection != selection {
		t.retries = nil
		t.selection = selection
	}
	d := newDraft(in, t.retries)
	blocked, preparation, err := d.addSteps(steps)
	switch {
	case err != nil:
		return Decision{}, nameStream(blocked.id, err)
	case preparation.Retry != nil:
		return t.prepare(in, blocked.id, preparation)
	case len(d.commands) == 0:
		return Decision{}, nil
	}
	return Decision{Command: t.mergeCommands(in, d.commands)}, nil
}

// prepare returns preparation, which the step for the stream id needs, and continues t afterwards.
func (t transaction) prepare(in Input, id string, preparation Decision) (Decision, error) {
	if t.preparationCount == maxPreparationCount {
		return Decision{}, api.NewProblem(api.ProblemRefused, "the request needs more than %d rounds of moves of other streams; divide it by label", maxPreparationCount)
	}
	next := t
	next.preparationCount++
	next.retries = map[string]Request{}
	maps.Copy(next.retries, t.retries)
	next.retries[id] = preparation.Retry
	if t.preparationCount == 0 && !in.isSimulated {
		in.isSimulated = true
		if _, err := DryRun(in, t); err != nil { // A request that would be refused later moves nothing.
			return Decision{}, err
		}
	}
	return Decision{Command: preparation.Command, Await: preparation.Await, Retry: next}, nil
}

func (t transaction) mergeCommands(in Input, commands []*state.Command) *state.Command {
	// The commands have the versions of the streams that change. This covers the unchanged ones, and new matches of a selector.
	guard := &state.Command{TopologyVersion: in.State.TopologyVersion(), Precondition: func(current *state.State) error {
		if FormatLineupSelection(current, t.request) != t.selection {
			return errors.New("a stream of the lineup has changed")
		}
		return nil
	}}
	merged := &state.Command{Steps: slices.Insert(commands, 0, guard)}
	for _, step := range merged.Steps {
		merged.Streams = append(merged.Streams, step.Streams...)
		merged.Events = append(merged.Events, step.Events...)
	}
	return merged
}

// addLineup makes i wait for each stream that request may have changed.
func (i *Installation) addLineup(applied *state.State, request LineupRequest) {
	streams := applied.ListDeletedStreams()
	i.changesInput = true
	if update, isUpdate := request.(UpdateStreams); isUpdate {
		i.changesInput = update.Patch.Input != nil || update.Patch.BackupInput != nil
		streams = applied.ListReservedStreams()
		update.Scope = nil // A stream leaves the scope with the last of its sites.
		request = update
		if len(update.Patch.Labels) > 0 { // A changed stream may no longer match.
			for _, stream := range streams {
				i.addStream(stream)
			}
			return
		}
	}
	for _, id := range request.ListIDs(streams) {
		for _, stream := range applied.ListStreamsWithID(id) {
			i.addStream(stream)
		}
	}
}
