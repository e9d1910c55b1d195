package admission_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestRandomRequestsOfTheOtherKindsKeepEveryInvariant(t *testing.T) {
	signer := newSigner(t)
	for seed := range *requestSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 2)), signer, true}.runRandomSteps()
		})
	}
}

// drawOtherRequest draws what drawAnyRequest lacks. Adding that there would change the requests of each recorded seed.
func (g requestGenerator) drawOtherRequest() admission.Request {
	streams, drains, name := g.ListStreams(), g.ListDrains(), fmt.Sprint("token-", g.random.IntN(3))
	switch choice := g.random.IntN(20); {
	case choice == 0:
		return drawElement[admission.Request](g.random, admission.RevokeToken{Name: name, Signer: g.signer},
			admission.CreateToken{Spec: api.TokenSpec{Name: name, Role: api.RoleViewer}, Secret: fmt.Sprint(g.random.Uint64())})
	case choice == 1:
		return admission.DeleteStreams{Selectors: []string{fmt.Sprint("event=", g.random.IntN(3))}}
	case choice < 4 && len(drains) > 0:
		drain := drawElement(g.random, drains...)
		_, drain.EndAt = g.drawTimes()
		return drawElement[admission.Request](g.random, admission.UpdateDrain{Drain: admission.Drain(drain)}, admission.Undrain{Target: drain.Target, StartAt: &drain.StartAt})
	case choice < 8 || len(streams) == 0:
		spec := g.drawSpec()
		spec.Labels, spec.Mode = map[string]string{"event": fmt.Sprint(g.random.IntN(3))}, drawElement(g.random, api.ModeReliable, api.ModeBestEffort)
		if g.drawBool() {
			spec.Input, spec.BackupSource, spec.BackupInput = g.drawURL(), g.drawSite(), g.drawURL()
			spec.SourceMode = drawElement(g.random, api.SourceModeSwitch, api.SourceModeMerge)
		}
		return admission.CreateStream{ID: fmt.Sprint("s", g.random.IntN(16)), Spec: spec, Preempt: g.drawBool(), TakeOutputs: g.drawBool()}
	}
	stream := drawElement(g.random, streams...)
	return admission.UpdateStream{ID: stream.ID, Preempt: g.drawBool(), TakeOutputs: g.drawBool(), Patch: drawElement(g.random,
		api.StreamPatch{Outputs: map[string]api.URLList{drawElement(g.random, stream.Spec.Receivers...): drawElement(g.random, api.URLList{}, api.URLList{g.drawURL()})}},
		api.StreamPatch{Labels: map[string]*string{"event": drawElement(g.random, nil, new("0"), new("1"))}},
		api.StreamPatch{AllowExposed: new(g.drawBool())},
		api.StreamPatch{LatencyMs: new(drawElement(g.random, 0.0, 150, 2000))},
		api.StreamPatch{AutomaticLatency: true},
		api.StreamPatch{MaxLatencyMs: new(drawElement(g.random, 0.0, 250, 900, 5000))},
		api.StreamPatch{MaxSkewMs: new(drawElement(g.random, 50.0, 400))},
		api.StreamPatch{SelectInput: drawElement(g.random, api.InputPrimary, api.InputBackup)},
		api.StreamPatch{ResumeReceivers: stream.SuspendedReceivers},
	)}
}

// checkTableDiffs requires that each table entry that differs from that in previous is one that a delta would have.
func (c *cluster) checkTableDiffs(previous *state.State) {
	if !c.CanDiffTables(previous) {
		return
	}
	diffs := c.ListStreamDiffs(previous)
	for node := range topology.NodeIndex(c.Graph().NodeCount()) {
		nodeID := c.Graph().NodeID(node)
		listOtherEntries := func(s *state.State) []nodeapi.Stream {
			return slices.DeleteFunc(append([]nodeapi.Stream{}, s.BuildTable(nodeID).Streams...), func(entry nodeapi.Stream) bool {
				return slices.ContainsFunc(diffs, func(diff state.StreamDiff) bool {
					return (diff.Before != nil && diff.Before.Number == entry.Number) || (diff.After != nil && diff.After.Number == entry.Number)
				})
			})
		}
		if before, after := listOtherEntries(previous), listOtherEntries(c.State); !reflect.DeepEqual(before, after) {
			c.t.Fatalf("no delta has the change of the table of %s from\n%s to\n%s", nodeID, formatJSON(before), formatJSON(after))
		}
	}
}

func TestEachFieldOfAPatchIsStoredByItself(t *testing.T) {
	const url = "rtp://192.0.2.1:5010"
	c := newCluster(t, newRandomTestTopology(t))
	spec := newSpec(1, "A", "B", "C")
	spec.StartAt, spec.EndAt, spec.LatencyMs = c.now.Add(2*time.Hour), c.now.Add(3*time.Hour), new(700.0)
	spec.Input, spec.BackupSource, spec.BackupInput, spec.SourceMode = "rtp://192.0.2.1:5000", "A", "rtp://192.0.2.1:5002", api.SourceModeSwitch
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: spec})
	patches := []api.StreamPatch{
		{AddReceivers: []string{"D"}}, {RemoveReceivers: []string{"D"}}, {RateMbps: new(2.0)}, {Input: new("rtp://192.0.2.1:5004")},
		{Outputs: map[string]api.URLList{"B": {url}, "C": {url}}}, {OutputTemplate: url}, {Protection: new(api.ProtectionHitless)},
		{Labels: map[string]*string{"event": new("cup")}}, {AllowExposed: new(true)}, {BurstMs: new(100.0)}, {LatencyMs: new(800.0)},
		{AutomaticLatency: true}, {MaxLatencyMs: new(5000.0)}, {SelectInput: api.InputBackup}, {BackupInput: new("rtp://192.0.2.1:5006")},
		{BackupSource: new("D")}, {SourceMode: new(api.SourceModeMerge)}, {MaxSkewMs: new(100.0)}, {StartAt: c.now.Add(150 * time.Minute)},
		{EndAt: c.now.Add(4 * time.Hour)}, {OpenEnded: true}, {Priority: new(1)}, {Preemptible: new(true)},
		{SuspendReceivers: []string{"B"}}, {ResumeReceivers: []string{"B"}},
		{MaxLatencyMs: new(0.0)}, {LatencyMs: new(3000.0)}, {MaxSkewMs: new(200.0)},
	}
	for field := range reflect.TypeFor[api.StreamPatch]().Fields() {
		if !slices.ContainsFunc(patches, func(patch api.StreamPatch) bool { return !reflect.ValueOf(patch).FieldByName(field.Name).IsZero() }) {
			t.Errorf("no patch has the field %s", field.Name)
		}
	}
	for _, patch := range patches {
		previous := c.Clone()
		c.mustSubmit(admission.UpdateStream{ID: "s", Patch: patch})
		if c.FindStream("s").FormatETag() == previous.FindStream("s").FormatETag() {
			t.Errorf("the patch %s was accepted and not stored", formatJSON(patch))
		}
		c.checkTableDiffs(previous)
		c.runFor(time.Second)
	}
}
