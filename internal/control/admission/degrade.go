package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// degrade describes one direction of a link that is up but does not deliver in time.
type degrade struct {
	arc    topology.ArcIndex
	reason string
}

// GetDegradeReason returns why a link that is up does not deliver in time, or "".
func (h *Health) GetDegradeReason(link topology.LinkIndex) string {
	return h.links[link].degrade.reason
}

// listDegradedIDs returns the links that are degraded. Where reports are missing, it follows the committed state.
func (h *Health) listDegradedIDs(committed []string) (ids []string) {
	for _, link := range slices.Sorted(slices.Values(slices.Concat(h.degradedLinks, h.unknownLinks))) {
		if id := h.graph.LinkID(link); h.links[link].degrade.reason != "" || slices.Contains(committed, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// recordDegrades commits which links are degraded and which nodes shed streams, so that each has one
// event at its start and one at its end, whichever manager leads. The nodes have already failed over.
type recordDegrades struct {
	health *Health
}

func (r recordDegrades) decide(in Input) (Decision, error) {
	graph, committed := r.health.graph, in.State.ListDegradedLinks()
	degraded, shedding := r.health.listDegradedIDs(committed), r.health.listSheddingIDs()
	if r.health.areDegradesRecorded(in.State) {
		return Decision{}, nil
	}
	command := &state.Command{Degrades: &state.DegradeChange{Links: degraded, SheddingNodes: shedding}, Events: r.health.describeShedding(in, shedding)}
	startedIDs := subtractIDs(degraded, committed)
	detoured := indexDetouredStreams(in.State, startedIDs...)
	for _, id := range startedIDs {
		link, _ := graph.FindLink(id)
		started := r.health.links[link].degrade
		ends := graph.Arc(started.arc)
		command.Events = append(command.Events, in.newEvent(api.EventLinkDegraded, id, "from %s to %s, reason %.40q; streams whose primary tree crosses it: %d",
			graph.NodeID(ends.From), graph.NodeID(ends.To), started.reason, len(detoured[id])))
	}
	for _, id := range subtractIDs(committed, degraded) {
		message := "no longer degraded"
		if link, found := graph.FindLink(id); found && r.health.links[link].state == api.HealthDown {
			message += ", but down"
		}
		command.Events = append(command.Events, in.newEvent(api.EventLinkDegradeEnded, id, "%s", message))
	}
	return Decision{Command: command}, nil
}

func (h *Health) areDegradesRecorded(current *state.State) bool {
	committed := current.ListDegradedLinks()
	return slices.Equal(h.listDegradedIDs(committed), committed) && slices.Equal(h.listSheddingIDs(), current.ListSheddingNodes())
}

// stepDegrades records several changes at once during churn, because each record reads every plan.
func (r *Reconciler) stepDegrades(now time.Time, applied *state.State, health *Health) []Request {
	if health.areDegradesRecorded(applied) || (health.churn.isActive() && now.Sub(r.degradesRecordedAt) < coverageInterval) {
		return nil
	}
	r.degradesRecordedAt = now
	return []Request{recordDegrades{health: health}}
}
