package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const bpsPerMbps = 1e6

// arc is one direction of a link. A default link id has its ends in ascending order.
type arc struct{ link, from, to string }

func newArc(linkID, from, to string) arc {
	if linkID == "" || strings.Contains(linkID, ":") {
		linkID = min(from, to) + ":" + max(from, to)
	}
	return arc{linkID, from, to}
}

func getPrimaryArc(trees api.Plan, node string) arc {
	return newArc(trees.PrimaryLinks[node], trees.Primary[node], node)
}

func getBackupArc(trees api.Plan, node string) arc {
	return newArc(trees.BackupLinks[node], trees.Backup[node], node)
}

// inventory is the checker's own view of a topology. It shares no logic with admission, on purpose.
type inventory struct {
	capacities map[arc]int64
	// failures holds, for the id of each node and link, that id and its risk groups.
	failures map[string][]string
}

func newInventory(network api.Topology) inventory {
	known := inventory{capacities: map[arc]int64{}, failures: map[string][]string{}}
	for _, node := range topology.ListNodes(network) {
		known.failures[node.ID] = append([]string{node.ID}, node.RiskGroups...)
	}
	for _, link := range network.Links {
		for _, direction := range workload.ListArcs(link) {
			added := newArc(direction.LinkID, direction.From, direction.To)
			known.capacities[added] = int64(math.Round(direction.CapacityMbps * bpsPerMbps))
			known.failures[added.link] = append([]string{added.link}, link.RiskGroups...)
		}
	}
	return known
}

type arcLoad struct {
	primaryBps int64
	// spareBps is the further load under each failure.
	spareBps map[string]int64
}

// checkReservations recomputes each arc's reservations from the plans in each listing (P1).
func (c *checker) checkReservations() {
	known := newInventory(c.Topology)
	reportedArcs, reportedStreams := map[arc]bool{}, map[string]bool{}
	for _, snapshot := range c.Snapshots {
		for _, concurrent := range listConcurrentSets(snapshot.Streams) {
			loads := map[arc]*arcLoad{}
			for _, stream := range concurrent {
				if err := known.addStreamLoad(loads, stream); err != nil && !reportedStreams[stream.ID] {
					reportedStreams[stream.ID] = true
					c.addViolation(Violation{Promise: "P1", Kind: InvalidPlan, Stream: stream.ID}, snapshot.End, "%v", err)
				}
			}
			for used, load := range loads {
				reportedArcs[used] = reportedArcs[used] || !c.checkArc(snapshot, used, load, known.capacities[used])
			}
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
			"link %s from %s to %s needs %d bit/s %s, and has %d", used.link, used.from, used.to, reservedBps, condition, capacityBps)
	}
	return reservedBps <= capacityBps
}

func (i inventory) addStreamLoad(loads map[arc]*arcLoad, stream api.Stream) error {
	if float64(stream.ReservedBps) < stream.RateMbps*bpsPerMbps {
		return fmt.Errorf("reserved_bps is %d, below the rate of %v Mbit/s", stream.ReservedBps, stream.RateMbps)
	}
	for use := range i.listArcUses(stream) {
		if i.capacities[use.arc] == 0 {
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

func (i inventory) listArcUses(stream api.Stream) map[arcUse]bool {
	uses := map[arcUse]bool{}
	for child := range stream.Plan.Primary {
		uses[arcUse{arc: getPrimaryArc(stream.Plan, child)}] = true
	}
	if stream.Protection == api.ProtectionHitless {
		for child := range stream.Plan.Backup {
			uses[arcUse{arc: getBackupArc(stream.Plan, child)}] = true
		}
		return uses
	}
	for child := range stream.Plan.Primary {
		arcs, failures := i.traceDetour(stream.Plan, child)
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

// traceDetour returns the arcs of a node's detour and the failures under which it carries the stream:
// those of its parent or the link from it that leave the node, the detour and the path to its origin intact.
func (i inventory) traceDetour(trees api.Plan, node string) (arcs []arc, failures []string) {
	upstream := node
	for range min(trees.DetourHops[node], len(trees.Backup)+1) {
		arcs, upstream = append(arcs, getBackupArc(trees, upstream)), trees.Backup[upstream]
	}
	needed := slices.Clone(arcs)
	for depth := 0; trees.Primary[upstream] != "" && depth < len(trees.Primary); depth++ {
		needed, upstream = append(needed, getPrimaryArc(trees, upstream)), trees.Primary[upstream]
	}
	listCauses := func(used arc) []string { return slices.Concat(i.failures[used.link], i.failures[used.from]) }
	fatal := slices.Clone(i.failures[node])
	for _, used := range needed {
		fatal = append(fatal, listCauses(used)...)
	}
	return arcs, slices.DeleteFunc(listCauses(getPrimaryArc(trees, node)), func(failure string) bool { return slices.Contains(fatal, failure) })
}
