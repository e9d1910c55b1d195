package state_test

import (
	"bytes"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// newDiamondTopology returns three sites, each homed on the relays a and b. Every link has 100 Mbit/s.
func newDiamondTopology() api.Topology {
	network := api.Topology{
		Relays: []api.TopologyNode{{ID: "a", Address: "192.0.2.1:7000"}, {ID: "b"}},
		Sites:  []api.TopologyNode{{ID: "source"}, {ID: "east"}, {ID: "west"}},
	}
	for _, site := range network.Sites {
		for _, relay := range network.Relays {
			network.Links = append(network.Links, api.TopologyLink{A: site.ID, B: relay.ID, CapacityMbps: 100, DelayMs: 2})
		}
	}
	return network
}

// fixture applies each command through the log encoding, at consecutive positions.
type fixture struct {
	*state.State
	t testing.TB
}

func newFixture(t testing.TB) fixture {
	f := fixture{State: state.New(), t: t}
	f.mustApply(state.Command{Topology: new(newDiamondTopology())})
	return f
}

func (f fixture) tryApply(command state.Command) error {
	f.t.Helper()
	command.TopologyVersion = f.TopologyVersion()
	entry, err := state.EncodeCommands([]*state.Command{&command})
	if err != nil {
		f.t.Fatal(err)
	}
	decoded, err := state.DecodeCommands(entry)
	if err != nil {
		f.t.Fatal(err)
	}
	position := f.Position()
	position.Index++
	return f.Apply(position, decoded[0])
}

func (f fixture) mustApply(command state.Command) {
	f.t.Helper()
	if err := f.tryApply(command); err != nil {
		f.t.Fatal(err)
	}
}

// changeStream applies change to the current version of its stream.
func (f fixture) changeStream(change state.StreamChange) {
	f.t.Helper()
	if stream := f.FindStream(change.ID); stream != nil {
		change.Expected = stream.Version
	}
	f.mustApply(state.Command{Streams: []state.StreamChange{change}})
}

// newGeneration feeds the receivers through primaryRelay, with detours through the other relay.
func (f fixture) newGeneration(primaryRelay string, rateMbps int64, receivers ...string) state.Generation {
	f.t.Helper()
	backupRelay := map[string]string{"a": "b", "b": "a"}[primaryRelay]
	document := api.Plan{
		Primary: map[string]string{primaryRelay: "source"}, Backup: map[string]string{backupRelay: "source"}, DetourHops: map[string]int{},
	}
	for _, receiver := range receivers {
		document.Primary[receiver], document.Backup[receiver], document.DetourHops[receiver] = primaryRelay, backupRelay, 2
	}
	p, err := plan.FromAPI(f.Graph(), "source", document)
	if err != nil {
		f.t.Fatal(err)
	}
	return state.Generation{Kind: state.Requested, Plan: p, RateBps: rateMbps * 1e6}
}

func (f fixture) newCreation(id string, rateMbps int64, receivers ...string) state.StreamChange {
	spec := api.StreamSpec{Source: "source", Receivers: receivers, RateMbps: float64(rateMbps), Mode: api.ModeReliable, BurstMs: new(1000.0)}
	return state.StreamChange{
		ID: id, Definition: &state.Definition{Spec: spec, MTU: 1500, LatencyParts: api.LatencyParts{PathMs: 4, FailoverMs: 200}},
		Add: []state.Generation{f.newGeneration("a", rateMbps, receivers...)},
	}
}

func encodeSnapshot(t testing.TB, s *state.State) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if err := s.WriteSnapshot(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}
