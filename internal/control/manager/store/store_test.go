package store

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// buildCommands returns the commands that admit a generated workload, and the result of applying them one at a time.
func buildCommands(relayCount, siteCount int, traffic generate.Traffic) ([]*state.Command, *state.State) {
	const seed = 11
	network := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: seed, Shape: generate.ShapeMesh, RelayCount: relayCount, LinkCount: 3 * relayCount, SiteCount: siteCount, HomeCounts: []int{2}, Traffic: traffic,
	}))
	input := admission.Input{State: state.New(), Options: admission.Options{DisableRateSearch: true}}
	commands := []*state.Command{must.Get(admission.Execute(input, admission.Bootstrap{Topology: network})).Command}
	for _, create := range must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{Seed: seed, Traffic: traffic, RequestRate: 1})) {
		if decision, err := admission.Execute(input, admission.CreateStream{ID: create.ID, Spec: create.Spec}); err == nil {
			commands = append(commands, decision.Command)
		}
	}
	return commands, input.State
}

func applyCommands(s *Store, commands []*state.Command) error {
	rejection, _ := must.Get(s.Apply(nodeapi.Position{Index: s.Load().Position().Index + 1}, must.Get(state.EncodeCommands(commands)))).(error)
	return rejection
}

func restoreCopy(t testing.TB, original *state.State) *Store {
	t.Helper()
	var snapshot bytes.Buffer
	restored := New()
	if err := errors.Join(original.WriteSnapshot(&snapshot), restored.Restore(original.Position(), &snapshot)); err != nil {
		t.Fatal(err)
	}
	return restored
}

func TestBatchesAndRestoresGiveTheLedgerOfSingleCommands(t *testing.T) {
	commands, expected := buildCommands(16, 24, generate.Traffic{StreamCount: 300, MaxReceiverCount: 6})
	batched, withRejection := New(), New()
	for batch := range slices.Chunk(commands, 50) {
		if err := applyCommands(batched, batch); err != nil {
			t.Fatal(err)
		}
	}
	if err := applyCommands(withRejection, slices.Concat(commands[:10], commands[9:])); !errors.Is(err, state.ErrConflict) {
		t.Errorf("a batch with a repeated create returned %v, expected a conflict", err)
	}
	for name, actual := range map[string]*Store{"batches": batched, "a batch with a rejection": withRejection, "a restore": restoreCopy(t, expected)} {
		if !reflect.DeepEqual(actual.Load().Ledger(), expected.Ledger()) {
			t.Errorf("the ledger after %s differs from that after single commands", name)
		}
	}
}

func TestEntryOfANewerBuildStopsTheReplica(t *testing.T) {
	commands, _ := buildCommands(16, 24, generate.Traffic{StreamCount: 1, MaxReceiverCount: 6})
	creation := string(must.Get(state.EncodeCommands(commands[1:])))
	for expectedError, entry := range map[string]string{
		`unknown field "booking"`:      strings.Replace(creation, `"streams":`, `"booking":{},"streams":`, 1),
		`unknown field "future_field"`: strings.Replace(creation, `"rate_mbps":`, `"future_field":1,"rate_mbps":`, 1),
		"cluster version is 99":        strings.Replace(creation, `"streams":`, `"cluster_version":99,"streams":`, 1),
		`kind is "standby"`:            strings.Replace(creation, `"requested"`, `"standby"`, 1),
		`target "duct-7"`:              strings.Replace(creation, `"streams":`, `"drain":{"target":"duct-7"},"streams":`, 1),
	} {
		s := New()
		if err := applyCommands(s, commands[:1]); err != nil {
			t.Fatal(err)
		}
		before := s.Load()
		if _, err := s.Apply(nodeapi.Position{Index: 2}, []byte(entry)); err == nil || !strings.Contains(err.Error(), expectedError) || s.Load() != before {
			t.Errorf("Apply returned %v, expected an error with %q and no new state", err, expectedError)
		}
	}
}

func TestAnalysesAreNotReusedForAnotherEntry(t *testing.T) {
	commands, expected := buildCommands(16, 24, generate.Traffic{StreamCount: 10, MaxReceiverCount: 6})
	s := New()
	bootstrapErr := applyCommands(s, commands[:1])
	commands[2].Analyze(s.Load())
	must.Get(s.PrepareEntry(commands[2:3]))
	if err := errors.Join(bootstrapErr, applyCommands(s, commands[1:2]), applyCommands(s, commands[2:])); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(s.Load().Ledger(), expected.Ledger()) {
		t.Error("the ledger is not the sum of both entries")
	}
}

func BenchmarkGrowth(b *testing.B) {
	commands, final := buildCommands(300, 1000, generate.Traffic{StreamCount: 4000, MinReceiverCount: 10, MaxReceiverCount: 999})
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			s := New()
			for batch := range slices.Chunk(commands, 20) {
				if err := applyCommands(s, batch); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			restoreCopy(b, final)
		}
	})
}
