package state_test

import (
	"bytes"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestApplyUsesTheBudgetsOfTheCommand(t *testing.T) {
	f := newFixture(t)
	f.mustApply(state.Command{Topology: new(newDiamondTopology()), ControlShare: plan.ControlShare{PerMille: 10}})
	// With this build's budgets, a link of 100 Mbit/s holds 83 Mbit/s of payload.
	creation := f.newCreation("s", 90, "east")
	creation.Add[0].WireBps = 99e6
	f.changeStream(creation)

	for _, s := range []*state.State{f.State, must.Get(state.ReadSnapshot(bytes.NewReader(encodeSnapshot(t, f.State))))} {
		reservableBps, primaryBps, routeBps := s.Ledger().ReservableBps(0), s.Ledger().PrimaryBps(0), s.BuildTable("a").Streams[0].Routes[0].ReservedBps
		if reservableBps != 99e6 || primaryBps != 99e6 || routeBps != 99e6 {
			t.Errorf("the arc has %d of %d bit/s reserved and the route has %d, expected 99e6 for each", primaryBps, reservableBps, routeBps)
		}
	}
}

func TestHashCoversTheWholeState(t *testing.T) {
	f := newPopulatedFixture(t)
	computeHash := func(edit func(*state.Command)) string {
		changed := fixture{State: f.Clone(), t: t}
		command := state.Command{CreateToken: newAdminToken("new"), Streams: []state.StreamChange{f.newCreation("new", 1, "east")}, Events: []api.Event{{}}}
		edit(&command)
		changed.mustApply(command)
		hash, restored := must.Get(changed.ComputeHash()), must.Get(state.ReadSnapshot(bytes.NewReader(encodeSnapshot(t, changed.State))))
		if must.Get(restored.ComputeHash()) != hash {
			t.Error("a restored snapshot has another hash")
		}
		return hash
	}
	original := computeHash(func(*state.Command) {})
	for name, test := range map[string]struct {
		edit         func(*state.Command)
		expectsEqual bool
	}{
		"nothing":     {func(*state.Command) {}, true},
		"token":       {func(c *state.Command) { c.CreateToken.Role = api.RoleViewer }, false},
		"event":       {func(c *state.Command) { c.Events[0].Message = "other" }, false},
		"reservation": {func(c *state.Command) { c.Streams[0].Add[0].WireBps = 2e6 }, false},
	} {
		if isEqual := computeHash(test.edit) == original; isEqual != test.expectsEqual {
			t.Errorf("with %s changed, isEqual is %v", name, isEqual)
		}
	}
}
