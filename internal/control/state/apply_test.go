package state_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Two leaders each plan a stream that fits the empty ledger. Only the check on apply keeps them from sharing capacity.
func TestApplyRejectsCapacityGrantedTwice(t *testing.T) {
	f := newFixture(t)
	first, second := f.newCreation("first", 50, "east"), f.newCreation("second", 50, "east")
	f.changeStream(first)

	err := f.tryApply(state.Command{Streams: []state.StreamChange{second}})

	if !errors.Is(err, state.ErrConflict) {
		t.Errorf("Apply returned %v, expected ErrConflict", err)
	}
	if shortfalls := f.Ledger().ListShortfalls(); len(shortfalls) > 0 {
		t.Errorf("I3 is violated: %s", shortfalls[0].Describe(f.Graph()))
	}
}

func TestRejectedCommandChangesNothing(t *testing.T) {
	f := newFixture(t)
	existing := f.newCreation("existing", 10, "east")
	f.changeStream(existing)
	f.mustApply(state.Command{CreateToken: newAdminToken("admin")})
	version := f.FindStream("existing").Version
	afterValidChange := func(change state.StreamChange) state.Command {
		return state.Command{Streams: []state.StreamChange{f.newCreation("valid", 1, "west"), change}}
	}
	withLinks := func(edit func([]api.TopologyLink) []api.TopologyLink) state.Command {
		network := newDiamondTopology()
		network.Links = edit(network.Links)
		return state.Command{Topology: &network}
	}

	for _, test := range []struct {
		name          string
		command       state.Command
		expectedError string
	}{
		{"existing id", afterValidChange(existing), "version is"},
		{"stale revision", afterValidChange(state.StreamChange{ID: "existing", Expected: state.Version{Number: 1}, Delete: true}), "version is"},
		{"deleted stream", afterValidChange(state.StreamChange{ID: "absent", Expected: version, Confirm: true}), "version is"},
		{"overbooking", afterValidChange(f.newCreation("large", 80, "east")), "lacks"},
		{"last generation retired", afterValidChange(state.StreamChange{ID: "existing", Expected: version, Retire: []uint32{1}}), "base generation"},
		{"invalid plan", afterValidChange(state.StreamChange{ID: "existing", Expected: version, Add: []state.Generation{{Kind: state.Moved, Plan: &plan.Plan{}, RateBps: 1}}}), "plan source"},
		{"token name in use", state.Command{CreateToken: newAdminToken("admin")}, "exists"},
		{"last admin token", state.Command{RevokeToken: "admin"}, "last admin"},
		{"drain of a site", state.Command{Drain: &state.Drain{Target: "east"}}, "neither a relay nor a link"},
		{"link in use removed", withLinks(func(links []api.TopologyLink) []api.TopologyLink { return links[1:] }), "drain"},
		{"capacity below reservations", withLinks(func(links []api.TopologyLink) []api.TopologyLink {
			links[1].CapacityMbps = 11
			return links
		}), "link source:b lacks"},
		{"mtu below the stream's", withLinks(func(links []api.TopologyLink) []api.TopologyLink {
			links[1].MTU = 1400
			return links
		}), "mtu is 1400"},
	} {
		t.Run(test.name, func(t *testing.T) {
			changed := fixture{State: f.Clone(), t: t}
			test.command.Events = []api.Event{{Message: "must not be logged"}}
			if err := changed.tryApply(test.command); err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("Apply returned %v, expected an error with %q", err, test.expectedError)
			}
			changed.SkipTo(f.Position())
			if !reflect.DeepEqual(changed.State, f.State) {
				t.Error("the rejected command changed the state")
			}
		})
	}
}

func TestOnlyTheLeaderChecksListeners(t *testing.T) {
	f := newFixture(t)
	first, second := f.newCreation("first", 1, "east"), f.newCreation("second", 1, "east")
	first.Definition.Spec.Input, second.Definition.Spec.Input = "udp://127.0.0.1:5000", "udp://:5000"
	f.changeStream(first)

	staged := f.Clone()
	err := staged.Stage(&state.Command{TopologyVersion: 1, Streams: []state.StreamChange{second}})
	if !errors.Is(err, state.ErrConflict) || !strings.Contains(err.Error(), "stream first already listens") || !reflect.DeepEqual(staged, f.State) {
		t.Errorf("Stage returned %v, expected a conflict with stream first and no change", err)
	}
	f.changeStream(second) // A leader with another URL parser has accepted it.
}

func TestApplyRejectsCommandForAnotherTopology(t *testing.T) {
	f := newFixture(t)
	stale := &state.Command{TopologyVersion: f.TopologyVersion(), Streams: []state.StreamChange{f.newCreation("s", 1, "east")}}
	f.mustApply(state.Command{Topology: new(newDiamondTopology())})
	if err := f.Apply(state.PendingPosition, stale); !errors.Is(err, state.ErrConflict) {
		t.Errorf("Apply returned %v, expected ErrConflict", err)
	}
}

func TestCloneIsUnaffectedByLaterCommands(t *testing.T) {
	f := newPopulatedFixture(t)
	clone := f.Clone()
	snapshot, reserved := encodeSnapshot(t, clone), clone.Ledger().Clone()

	f.changeStream(f.newCreation("added", 1, "west"))
	f.changeStream(state.StreamChange{ID: "match", Retire: []uint32{1}, Confirm: true})
	f.mustApply(state.Command{Undrain: "a", CreateToken: newAdminToken("second"), RevokeToken: "admin", Outage: &state.OutageChange{}, Events: []api.Event{{}}})

	if !bytes.Equal(encodeSnapshot(t, clone), snapshot) || !reflect.DeepEqual(clone.Ledger(), reserved) {
		t.Error("the clone changed")
	}
}

func TestGenerationsShareAnArc(t *testing.T) {
	f := newFixture(t)
	f.changeStream(f.newCreation("s", 70, "east"))
	f.changeStream(state.StreamChange{ID: "s", Add: []state.Generation{f.newGeneration("a", 80, "east", "west")}})
	if reserved, expected := f.Ledger().PrimaryBps(0), plan.ComputeReservedBps(80e6); reserved != expected {
		t.Errorf("the source's arc has %d bit/s reserved, expected %d", reserved, expected)
	}
	f.changeStream(state.StreamChange{ID: "s", Delete: true})
	if !f.Ledger().IsEmpty() {
		t.Error("reservations remain after the deletion")
	}
}

func TestTopologyChangeKeepsPlansAndDrains(t *testing.T) {
	f := newPopulatedFixture(t)
	f.mustApply(state.Command{Drain: &state.Drain{Target: "source:a"}})
	document, table := f.DescribeStream(f.FindStream("match")), f.BuildTable("east").Streams

	network := newDiamondTopology()
	network.Relays = slices.Insert(network.Relays, 0, api.TopologyNode{ID: "c"})
	network.Links[0].A, network.Links[0].B = "a", "source"
	network.Links = slices.Insert(network.Links, 0, api.TopologyLink{A: "c", B: "a", CapacityMbps: 10})
	f.mustApply(state.Command{Topology: &network})

	document.Plan.PrimaryLinks["a"] = "a:source"
	after := f.DescribeStream(f.FindStream("match"))
	if !reflect.DeepEqual(after.Plan, document.Plan) || !reflect.DeepEqual(f.BuildTable("east").Streams, table) {
		t.Errorf("plan is %+v, expected %+v", after.Plan, document.Plan)
	}
	if uncovered := f.BuildTable("b").Streams[0].Routes[0].UncoveredChildren; !slices.Equal(uncovered, []string{"east"}) {
		t.Errorf("uncovered children are %v, expected east", uncovered)
	}
	if !f.IsDrained("a:source") || !f.IsDrained("a") {
		t.Errorf("drains are %v, expected a and a:source", f.ListDrains())
	}
}

func TestEventLogIsBoundedAndGapless(t *testing.T) {
	f := newFixture(t)
	const eventCount = state.MaxEventCount + 1000
	f.mustApply(state.Command{Events: make([]api.Event, eventCount)})

	events := f.ListEvents(0, eventCount)
	if len(events) > state.MaxEventCount || len(events) < 10_000 {
		t.Fatalf("the log retains %d events, expected 10,000 to %d", len(events), state.MaxEventCount)
	}
	for offset, event := range events {
		if expected := uint64(eventCount - len(events) + offset + 1); event.Sequence != expected {
			t.Fatalf("sequence is %d, expected %d", event.Sequence, expected)
		}
	}
	if page := f.ListEvents(5000, 3); len(page) != 3 || page[0].Sequence != 5001 {
		t.Errorf("page is %+v, expected 5001 to 5003", page)
	}
}

func FuzzApplyDecodedCommands(f *testing.F) {
	initial := newPopulatedFixture(f)
	seed, err := state.EncodeCommands([]*state.Command{
		{TopologyVersion: 1, Streams: []state.StreamChange{initial.newCreation("s", 1, "east")}, Outage: &state.OutageChange{Down: []string{"a"}}},
		{TopologyVersion: 1, Topology: new(newDiamondTopology()), Drain: &state.Drain{Target: "b"}},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, entry []byte) {
		commands, _ := state.DecodeCommands(entry)
		s := initial.Clone()
		for _, command := range commands {
			_ = s.Apply(state.PendingPosition, command)
			checkConsistency(t, s)
		}
	})
}
