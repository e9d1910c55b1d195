package admission_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestRandomLineupsAreAllOrNothing(t *testing.T) {
	signer, outcomeCounts := newSigner(t), map[string]int{}
	for seed := range *requestSeedCount + 1 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 3)), signer, true}
			for range 150 {
				g.runRandomStep()
				if g.random.IntN(15) == 0 {
					g.checkRequest(g.drawBackupOnlyChange())
				}
				previous := g.Clone()
				outcomeCounts[g.checkLineup(g.drawLineupRequest())]++
				g.checkUnprotectedStreams()
				g.readEveryView()
				g.checkSnapshotLedger()
				g.checkTableDiffs(previous)
				if decision, err := admission.Decide(g.newInput(), admission.ApplyLineup{Lineup: g.exportLineup()}); err != nil || decision.Command != nil {
					t.Fatalf("the export %s gives the command %s and the error %v", formatJSON(g.exportLineup()), formatJSON(decision.Command), err)
				}
			}
		})
	}
	if t.Log(outcomeCounts); min(outcomeCounts["applied"], outcomeCounts[string(api.ProblemRefused)]) == 0 {
		t.Error("the runs lack an applied or a refused lineup")
	}
}

func (g requestGenerator) drawLineupRequest() admission.LineupRequest {
	selectors := []string{drawElement(g.random, "event", "event=0", "event=1")}
	switch g.random.IntN(6) {
	case 0:
		return admission.UpdateStreams{Selectors: selectors, Patch: g.drawPatch()}
	case 1:
		return admission.UpdateStreams{Selectors: selectors, Extension: drawElement(g.random, time.Minute, time.Hour)}
	}
	entries := slices.DeleteFunc(g.exportLineup().Streams, func(api.LineupStream) bool { return g.random.IntN(4) == 0 })
	for range g.random.IntN(3) {
		entry := api.LineupStream{ID: fmt.Sprint("s", g.random.IntN(16)), StreamSpec: g.drawSpec()}
		entry.Labels = map[string]string{"event": fmt.Sprint(g.random.IntN(2))}
		entry.Protection = drawElement(g.random, api.ProtectionShared, api.ProtectionNone)
		if stored := g.FindStream(entry.ID); stored != nil {
			entry.Source, entry.Mode = stored.Spec.Source, stored.Spec.Mode
		}
		entries = append(slices.DeleteFunc(entries, func(other api.LineupStream) bool { return other.ID == entry.ID }), entry)
	}
	if len(entries) > 1 {
		first, second := &entries[0], &entries[1+g.random.IntN(len(entries)-1)]
		drawElement(g.random,
			func() { first.Input, second.Input = second.Input, first.Input },
			func() { first.RateMbps, second.RateMbps = second.RateMbps, first.RateMbps },
			func() { first.EndAt, second.EndAt = second.EndAt, first.EndAt },
			func() { first.ID += "x" },
		)()
	}
	return admission.ApplyLineup{Lineup: api.Lineup{Streams: entries}, PruneSelectors: drawElement(g.random, nil, selectors)}
}

func (g requestGenerator) drawBackupOnlyChange() admission.Request {
	network := g.ExportTopology()
	network.Links = slices.Clone(network.Links)
	marked := g.random.IntN(len(network.Links))
	for index := range network.Links {
		network.Links[index].BackupOnly = index == marked
	}
	return admission.ApplyTopology{Topology: network}
}

// checkUnprotectedStreams requires that a stream with the protection none has no spare capacity and no alarm, once its change is installed.
func (c *cluster) checkUnprotectedStreams() {
	alarms := view.New(c.now, c.State, c.monitor).ListAlarms(view.Managers{})
	for _, stream := range c.ListStreams() {
		if !stream.WaivesProtection() || !stream.IsActive {
			continue
		}
		hasSpare := slices.ContainsFunc(stream.ComputeReservations(c.Graph()), func(r plan.ArcReservation) bool { return len(r.Spare) > 0 })
		if hasSpare || slices.ContainsFunc(alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmExposed && alarm.Stream == stream.ID }) {
			c.t.Fatalf("stream %s has spare capacity or an alarm among %s", formatJSON(stream), formatJSON(alarms))
		}
	}
}

// checkLineup requires that only the last command of request changes a specification, and that the dry run has the same outcome.
func (c *cluster) checkLineup(request admission.LineupRequest) (outcome string) {
	description := fmt.Sprintf("%T %s", request, formatJSON(request))
	_, err := admission.DryRun(c.newInput(), request)
	preview := c.requireProblem(err)
	hasMoved := false
	for next := admission.Request(request); ; {
		staged, exported := c.Clone(), formatJSON(c.exportLineup())
		decision, err := admission.Execute(c.newInput(), next)
		if problem := c.requireProblem(err); err != nil && (hasMoved || (outcome == "" && problem.Type != preview.Type)) {
			c.t.Fatalf("%s returned %v after the dry run %q; it has moved a stream: %v", description, err, preview.Detail, hasMoved)
		} else if err != nil {
			return string(problem.Type)
		}
		if decision.Retry == nil {
			c.checkLastCommand(request, staged, decision.Command, description)
			return map[bool]string{false: "applied", true: "prepared"}[hasMoved]
		}
		if !bytes.Equal(exported, formatJSON(c.exportLineup())) {
			c.t.Fatalf("%s changed a specification before its last command", description)
		}
		outcome, next = "prepared", decision.Retry
		hasMoved = hasMoved || decision.Command != nil
		c.confirmStreams(decision.Await)
	}
}

// checkLastCommand requires that the leader stages command with the result that the replicas have, and that nothing remains to apply.
func (c *cluster) checkLastCommand(request admission.LineupRequest, before *state.State, command *state.Command, description string) {
	if command == nil {
		return
	}
	replica := before.Clone()
	must.Get(0, replica.Apply(state.PendingPosition, must.Get(state.DecodeCommands(must.Get(state.EncodeCommands([]*state.Command{command}))))...))
	if err := before.Stage(command); err != nil || must.Get(before.ComputeHash()) != must.Get(replica.ComputeHash()) {
		c.t.Fatalf("%s: Stage returned %v, or another state than that of a replica", description, err)
	}
	if _, isApply := request.(admission.ApplyLineup); isApply {
		if decision, err := admission.Decide(c.newInput(), request); err != nil || decision.Command != nil {
			c.t.Fatalf("a repetition of %s gives the command %s and the error %v", description, formatJSON(decision.Command), err)
		}
	}
}
