package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const bpsPerMbps = 1e6

// arc is one direction of a link.
type arc struct{ from, to string }

type arcLoad struct {
	primaryBps int64
	// spareBps is the further load under each failure.
	spareBps map[string]int64
}

// checkReservations recomputes each arc's reservations from the plans in each listing (P1).
func (c *checker) checkReservations() {
	capacities := map[arc]int64{}
	for _, link := range c.Topology.Links {
		capacityBps := int64(math.Round(link.CapacityMbps * bpsPerMbps))
		capacities[arc{link.A, link.B}], capacities[arc{link.B, link.A}] = capacityBps, capacityBps
	}
	reportedArcs, reportedStreams := map[arc]bool{}, map[string]bool{}
	for _, snapshot := range c.Snapshots {
		loads := map[arc]*arcLoad{}
		for _, stream := range snapshot.Streams {
			if err := addStreamLoad(loads, capacities, stream); err != nil && !reportedStreams[stream.ID] {
				reportedStreams[stream.ID] = true
				c.addViolation(Violation{Promise: "P1", Kind: InvalidPlan, Stream: stream.ID}, snapshot.End, "%v", err)
			}
		}
		for used, load := range loads {
			reportedArcs[used] = reportedArcs[used] || !c.checkArc(snapshot, used, load, capacities[used])
		}
	}
}

// checkArc reports whether the arc's load fits under its worst single failure.
func (c *checker) checkArc(snapshot history.Snapshot, used arc, load *arcLoad, capacityBps int64) bool {
	condition, reservedBps := "with no failure", load.primaryBps+plan.ComputeControlBps(capacityBps)
	if len(load.spareBps) > 0 {
		worst := slices.MaxFunc(slices.Sorted(maps.Keys(load.spareBps)), func(a, b string) int { return cmp.Compare(load.spareBps[a], load.spareBps[b]) })
		condition, reservedBps = "if "+worst+" fails", reservedBps+load.spareBps[worst]
	}
	if reservedBps > capacityBps {
		c.addViolation(Violation{Promise: "P1", Kind: Overbooked}, snapshot.End,
			"the link from %s to %s needs %d bit/s %s, and has %d", used.from, used.to, reservedBps, condition, capacityBps)
	}
	return reservedBps <= capacityBps
}

func addStreamLoad(loads map[arc]*arcLoad, capacities map[arc]int64, stream api.Stream) error {
	if float64(stream.ReservedBps) < stream.RateMbps*bpsPerMbps {
		return fmt.Errorf("reserved_bps is %d, below the rate of %v Mbit/s", stream.ReservedBps, stream.RateMbps)
	}
	for use := range listArcUses(stream) {
		if capacities[use.arc] == 0 {
			return fmt.Errorf("the plan sends from %q to %q, which no link joins", use.from, use.to)
		}
		if loads[use.arc] == nil {
			loads[use.arc] = &arcLoad{spareBps: map[string]int64{}}
		}
		if use.failure == "" {
			loads[use.arc].primaryBps += stream.ReservedBps
		} else {
			loads[use.arc].spareBps[use.failure] += stream.ReservedBps
		}
	}
	return nil
}

// arcUse means that an arc carries a stream under a failure, or always if failure is empty.
type arcUse struct {
	arc
	failure string
}

func listArcUses(stream api.Stream) map[arcUse]bool {
	uses := map[arcUse]bool{}
	for child, parent := range stream.Plan.Primary {
		uses[arcUse{arc: arc{parent, child}}] = true
	}
	if stream.Protection == api.ProtectionHitless {
		for child, parent := range stream.Plan.Backup {
			uses[arcUse{arc: arc{parent, child}}] = true
		}
		return uses
	}
	for child := range stream.Plan.Primary {
		arcs, failures := traceDetour(stream.Plan, child)
		for _, used := range arcs {
			for _, failure := range failures {
				if !uses[arcUse{arc: used}] {
					uses[arcUse{used, failure}] = true
				}
			}
		}
	}
	return uses
}

// traceDetour returns the arcs of a node's detour and the failures under which it
// carries the stream: the link from its parent, and the parent if the detour works without it.
func traceDetour(trees api.Plan, node string) (arcs []arc, failures []string) {
	parent, upstream, needsParent := trees.Primary[node], node, false
	for range min(trees.DetourHops[node], len(trees.Backup)+1) {
		arcs = append(arcs, arc{trees.Backup[upstream], upstream})
		upstream = trees.Backup[upstream]
		needsParent = needsParent || upstream == parent
	}
	for depth := 0; upstream != "" && depth < len(trees.Primary); depth++ {
		upstream = trees.Primary[upstream]
		needsParent = needsParent || upstream == parent
	}
	failures = []string{min(parent, node) + ":" + max(parent, node)}
	if !needsParent {
		failures = append(failures, parent)
	}
	return arcs, failures
}
