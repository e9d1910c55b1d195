package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const generatorTopology = `
relays: [{id: r1}, {id: r2}, {id: r3}, {id: r4}]
sites: [{id: studio, gateways: [{id: studio-a}, {id: studio-b}]}, {id: east}, {id: west}]
links:
  - &link {a: r1, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {<<: *link, a: r2, b: r3}
  - {<<: *link, a: r3, b: r4}
  - {<<: *link, a: r4, b: r1}
  - {<<: *link, a: r1, b: r3}
  - {<<: *link, a: studio-a, b: studio-b}
  - {<<: *link, a: studio-a, b: r1}
  - {<<: *link, a: studio-b, b: r2}
  - {<<: *link, a: east, b: r2}
  - {<<: *link, a: east, b: r3}
  - {<<: *link, a: west, b: r3}
  - {<<: *link, a: west, b: r4}
`

// commandGenerator stages random commands, as a leader does.
type commandGenerator struct {
	random *rand.Rand
	now    time.Time
	staged *state.State
}

func newCommandGenerator(seed uint64) *commandGenerator {
	return &commandGenerator{random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2027, 3, 6, 12, 0, 0, 0, time.UTC), staged: state.New()}
}

func drawElement[T any](g *commandGenerator, elements ...T) T {
	return elements[g.random.IntN(len(elements))]
}

// drawBatch returns the commands of one log entry. The first batch founds a cluster with version 1.
func (g *commandGenerator) drawBatch(maxClusterVersion uint32) (batch []*state.Command) {
	for size := 1 + g.random.IntN(8); len(batch) < size; g.now = g.now.Add(time.Second) {
		command := g.decideCommand(admission.Bootstrap{Topology: must.Get(topology.Parse("topology.yaml", []byte(generatorTopology)))})
		if command != nil {
			command.ClusterVersion = 1
		} else if command = drawElement(g, g.drawCreation, g.drawStreamCommand, g.drawStreamCommand, g.drawNetworkCommand, g.drawClusterCommand)(); command == nil {
			continue
		}
		command.TopologyVersion, command.ClusterVersion = g.staged.TopologyVersion(), min(command.ClusterVersion, maxClusterVersion)
		if command.Analyze(g.staged); g.staged.Stage(command) == nil {
			batch = append(batch, command)
		}
	}
	return batch
}

// decideCommand returns nil if request is refused or changes nothing.
func (g *commandGenerator) decideCommand(request admission.Request) *state.Command {
	decision, _ := admission.Decide(admission.Input{State: g.staged, Now: g.now, Options: admission.Options{DisableRateSearch: true}}, request)
	return decision.Command
}

func (g *commandGenerator) drawTime() time.Time {
	return g.now.Truncate(time.Hour).Add(time.Duration(drawElement(g, 1, 2, 3, 100)) * time.Hour)
}

func (g *commandGenerator) drawCreation() *state.Command {
	spec := api.StreamSpec{
		Source: drawElement(g, "studio-a", "east"), Receivers: []string{"west"}, RateMbps: drawElement(g, 2.0, 8, 20), AllowExposed: true,
		Input: fmt.Sprint("rtp://:", 5000+g.random.IntN(20)), Protection: drawElement(g, api.ProtectionShared, api.ProtectionHitless),
		Outputs:  map[string]api.URLList{"west": {fmt.Sprint("rtp://192.0.2.1:", 6000+g.random.IntN(20))}},
		Priority: g.random.IntN(3), Preemptible: true,
	}
	if g.random.IntN(2) == 0 {
		spec.StartAt = g.drawTime()
		spec.EndAt = spec.StartAt.Add(time.Hour)
	}
	if g.random.IntN(3) == 0 {
		spec.BackupSource, spec.BackupInput, spec.SourceMode = "studio-b", spec.Input, drawElement[api.SourceMode](g, "switch", "merge")
	}
	create := admission.CreateStream{ID: fmt.Sprint("s", g.random.IntN(16)), Spec: spec, Preempt: true, TakeOutputs: g.random.IntN(3) == 0}
	if !g.staged.HasClusterVersion(nodeapi.ClusterVersion4) || create.TakeOutputs || spec.Priority > 0 {
		return g.decideCommand(create)
	}
	return g.decideCommand(admission.ApplyLineup{Lineup: api.Lineup{Streams: []api.LineupStream{
		{ID: create.ID, StreamSpec: spec},
		{ID: "companion", StreamSpec: api.StreamSpec{Source: "east", Receivers: spec.Receivers, RateMbps: spec.RateMbps / 8, AllowExposed: true}},
	}}})
}

func (g *commandGenerator) drawStreamCommand() *state.Command {
	if len(g.staged.ListReservedStreams()) == 0 {
		return nil
	}
	stream := drawElement(g, g.staged.ListReservedStreams()...)
	if g.random.IntN(2) == 0 {
		return g.decideCommand(admission.UpdateStream{ID: stream.ID, Patch: drawElement(g, []api.StreamPatch{
			{RateMbps: new(drawElement(g, 1.0, 12))}, {AddReceivers: []string{drawElement(g, "east", "studio")}}, {RemoveReceivers: []string{"west"}},
			{SuspendReceivers: []string{"west"}}, {ResumeReceivers: []string{"west"}}, {EndAt: g.drawTime()}, {OpenEnded: true}, {LatencyMs: new(500.0)},
		}...)})
	}
	schedule, bypass := stream.Schedule, state.NewGeneration(state.Bypass, stream.Base().Plan, stream.Base().RateBps)
	schedule.Phase = drawElement(g, state.PhaseScheduled, state.PhaseStarted, state.PhaseStopping, state.PhasePreempted)
	changes := []state.StreamChange{
		{MarkDeleted: true}, {Delete: true}, {Confirm: true}, {Confirm: true, Retire: []uint32{stream.Generations[0].Number}},
		{Schedule: &schedule}, {ReplanRefusal: "no capacity"}, {Add: []state.Generation{bypass}},
	}
	change := drawElement(g, changes...)
	change.ID, change.Expected = stream.ID, stream.Version
	return &state.Command{Streams: []state.StreamChange{change}}
}

func (g *commandGenerator) drawTopology() api.Topology {
	network := g.staged.ExportTopology()
	network.Relays, network.Sites, network.Links = slices.Clone(network.Relays), slices.Clone(network.Sites), slices.Clone(network.Links)
	if g.random.IntN(3) == 0 {
		slices.Reverse(network.Relays)
		slices.Reverse(network.Links)
	}
	switch index := g.random.IntN(len(network.Links)); g.random.IntN(6) {
	case 1:
		network.Links = slices.Delete(network.Links, index, index+1)
	case 2:
		network.Links = append(network.Links, api.TopologyLink{A: network.Links[index].A, B: drawElement(g, network.Relays...).ID, CapacityMbps: 100, DelayMs: 1})
	case 3:
		site := &network.Sites[1+g.random.IntN(2)]
		site.Gateways = []api.TopologyNode{{ID: site.ID}, {ID: site.ID + "-b"}}
		for _, neighbor := range []string{site.ID, "r1"} {
			network.Links = append(network.Links, api.TopologyLink{A: site.ID + "-b", B: neighbor, CapacityMbps: 100, DelayMs: 1})
		}
	default:
		link := &network.Links[index]
		link.A, link.B, link.CapacityMbps, link.DelayMs = link.B, link.A, drawElement(g, 40.0, 100, 200), drawElement(g, 1.0, 5)
		link.RiskGroups, link.OverheadBytes = drawElement(g, nil, nil, []string{"duct"}), drawElement(g, 0, 38)
	}
	return network
}

func (g *commandGenerator) drawNetworkCommand() *state.Command {
	linkIndex := topology.LinkIndex(g.random.IntN(g.staged.Graph().LinkCount()))
	link, linkID := g.staged.Graph().Link(linkIndex), g.staged.Graph().LinkID(linkIndex)
	switch g.random.IntN(4) {
	case 0:
		return g.decideCommand(admission.ApplyTopology{Topology: g.drawTopology()})
	case 1:
		derating := state.Derating{Link: linkID, From: link.A, To: link.B, CapacityBps: drawElement[int64](g, 5e6, 50e6, 300e6)}
		return &state.Command{Derating: &state.DeratingChange{Link: linkID, Deratings: []state.Derating{derating}}}
	}
	startAt, arcs := g.drawTime(), linkIndex.Arcs()
	return drawElement(g, []*state.Command{
		{Drain: &state.Drain{Target: drawElement(g, linkID, "r4", "studio-b")}},
		{Drain: &state.Drain{Target: linkID, StartAt: startAt, EndAt: startAt.Add(time.Hour), IsPending: true}},
		{Undrain: linkID, UndrainStartAt: startAt},
		{Undrain: drawElement(g, append([]state.Drain{{Target: "r4"}}, g.staged.ListDrains()...)...).Target},
		{Derating: &state.DeratingChange{}},
		{LinkAlarms: &state.LinkAlarms{Overbooked: []string{linkID}}},
		{LinkAlarms: &state.LinkAlarms{Overbooked: []string{}}},
		{LinkTest: &api.LinkTest{Link: linkID, Warnings: drawElement(g, []string{}, []string{"loss"})}},
		{Degrades: &state.DegradeChange{Links: []string{linkID}, SheddingNodes: []string{link.A}}},
		{Outage: &state.OutageChange{Down: []string{linkID}, UncoveredArcs: map[uint32][]topology.ArcIndex{g.random.Uint32N(10): arcs[:]}}},
		{Outage: &state.OutageChange{}},
	}...)
}

func (g *commandGenerator) drawClusterCommand() *state.Command {
	name, revocations := fmt.Sprint("name-", g.random.IntN(5)), g.staged.GetRevocations()
	revocations.Nodes = slices.Compact(slices.Sorted(slices.Values(append([]string{name}, revocations.Nodes...))))
	return drawElement(g, []*state.Command{
		{ClusterVersion: g.random.Uint32N(nodeapi.MaxClusterVersion + 1)},
		{NodeKey: &state.NodeKey{NodeID: "r1", PublicKey: []byte(name)}},
		{CreateToken: &state.Token{Token: api.Token{TokenSpec: api.TokenSpec{Name: name, Role: api.RoleAdmin}}, Hash: state.HashSecret(name)}},
		{RevokeToken: name, Request: &state.RequestRecord{ID: name, DeletedStreams: []string{name}}},
		{RevokeNode: name},
		{Credentials: &state.CredentialChange{Revocations: &revocations}},
		{Credentials: &state.CredentialChange{Certificates: map[string]*state.CertificateRecord{name: drawElement(g, nil, &state.CertificateRecord{})}}},
		{Credentials: &state.CredentialChange{BeginRemoval: &state.ManagerRemoval{ID: name, NotBefore: g.now}}},
		{Credentials: &state.CredentialChange{CancelRemovals: true}},
		{SkipGenerationsTo: g.random.Uint32N(100), SkipVersionsTo: 2, SkipEventsTo: g.random.Uint64N(1000), Events: []api.Event{{Time: g.now, Message: name}}},
	}...)
}
