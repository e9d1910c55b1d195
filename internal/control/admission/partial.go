package admission

import (
	"errors"
	"os"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

var xStrip, xDrop, xGraft, xDefrag = os.Getenv("STRIP") != "", os.Getenv("DROP") != "", os.Getenv("GRAFT") != "", os.Getenv("DEFRAG") != ""

func findPartialPlan(reserved *ledger.Ledger, request planner.Request, options planner.Options) (*plan.Plan, error) {
	if xGraft {
		g := reserved.Graph()
		p := *request.Previous
		bad := func(n plan.Node, backup bool) bool {
			for n.Index != p.Source {
				parent := n.PrimaryParent
				if backup {
					parent = n.BackupParent
				}
				arc, ok := g.FindArc(parent, n.Index)
				if !ok {
					return true
				}
				for _, f := range request.Avoid {
					if g.DisablesArc(f, arc) {
						return true
					}
				}
				n, _ = request.Previous.FindNode(parent)
			}
			return false
		}
		p.Nodes = slices.DeleteFunc(slices.Clone(p.Nodes), func(n plan.Node) bool { return !g.IsRelay(n.Index) && (bad(n, false) || bad(n, true)) })
		request.Previous = &p
	}
	for i := 0; ; i++ {
		found, err := planner.FindPlan(reserved, request, options)
		refusal, isRefusal := errors.AsType[*planner.Refusal](err)
		if !isRefusal || refusal.Plan == nil {
			return found, err
		}
		if xStrip {
			others := reserved.Clone()
			others.Remove(request.Held)
			if p, ok := removeOverbookedDetours(others, refusal.Plan, plan.ComputeReservedBps(request.PayloadBps)); ok {
				return p, nil
			}
		}
		request.Receivers = subtractIDs(request.Receivers, refusal.Receivers)
		if !xDrop || i == 2 || len(request.Receivers) == 0 {
			return nil, err
		}
	}
}

// removeOverbookedDetours returns closest without the detours that do not fit beside others, and whether the rest fits.
func removeOverbookedDetours(others *ledger.Ledger, closest *plan.Plan, reservedBps int64) (*plan.Plan, bool) {
	graph, partial := others.Graph(), new(*closest)
	partial.Nodes = slices.Clone(closest.Nodes)
	for {
		shortfalls := others.Check(plan.ComputeReservations(graph, plan.Generation{Plan: partial, ReservedBps: reservedBps}))
		if len(shortfalls) == 0 {
			return partial, true
		}
		detours := partial.ListDetours(graph)
		offset := slices.IndexFunc(detours, func(detour plan.Detour) bool {
			node, _ := partial.FindNode(detour.Node)
			primaryArc, _ := graph.FindArc(node.PrimaryParent, node.Index)
			return slices.Contains(detour.Arcs, shortfalls[0].Arc) &&
				(graph.LinkFailure(primaryArc.Link()) == shortfalls[0].Failure || (graph.IsRelay(node.PrimaryParent) && graph.RelayFailure(node.PrimaryParent) == shortfalls[0].Failure))
		})
		if offset < 0 || partial.Hitless {
			return nil, false
		}
		partial.Nodes[slices.IndexFunc(partial.Nodes, func(node plan.Node) bool { return node.Index == detours[offset].Node })].DetourHops = 0
	}
}
