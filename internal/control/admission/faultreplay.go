package admission

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// loadLinkFaults returns the faults that earlier leaders have recorded in the event log.
// A follower calls it for each read of its own state, so an event costs only its own element.
func loadLinkFaults(current *state.State) *linkFaults {
	faults := &linkFaults{
		impairments: faultHistory{}, outages: faultHistory{}, degrades: faultHistory{}, circuitDegrades: faultHistory{},
		churn: churnTracker{links: faultHistory{}, nodes: faultHistory{}},
	}
	var lastEventAt time.Time
	for event := range current.IterateEvents() {
		switch event.Kind {
		case api.EventNodeDown, api.EventNodeUp:
			faults.churn.nodes.replayEvent(event, event.Kind == api.EventNodeDown, churnStableTime)
			lastEventAt = event.Time
		case api.EventLinkDown, api.EventLinkUp, api.EventLinkDegraded, api.EventLinkDegradeEnded:
			if link, found := current.Graph().FindLink(event.Subject); found && !hasDrainedEndpoint(current, link) {
				faults.replayLinkEvent(event)
				lastEventAt = event.Time
			}
		}
	}
	for _, id := range current.Outage().IDs() {
		history := faults.churn.nodes
		if _, isLink := current.Graph().FindLink(id); isLink {
			history = faults.churn.links
		}
		if !history[id].isActive { // The log has dropped the start of this outage.
			history.observeFault(lastEventAt.Add(-churnStableTime), id, true)
		}
	}
	for _, history := range [...]faultHistory{faults.churn.links, faults.churn.nodes} {
		history.recordFaults(lastEventAt, history.listIDs(func(r faultRecord) bool { return r.isActive }), churnStableTime)
	}
	faults.churn.assessChurn(lastEventAt, current.Graph())
	return faults
}

func (f *linkFaults) replayLinkEvent(event *api.Event) {
	if event.Kind == api.EventLinkDown || event.Kind == api.EventLinkUp {
		f.outages.replayEvent(event, event.Kind == api.EventLinkDown, linkStableTime)
		f.churn.links.replayEvent(event, event.Kind == api.EventLinkDown, churnStableTime)
	} else {
		f.degrades.replayEvent(event, event.Kind == api.EventLinkDegraded, linkStableTime)
	}
	f.impairments.replayEvent(event, f.outages[event.Subject].isActive || f.degrades[event.Subject].isActive, linkStableTime)
}

// replayEvent notes whether the subject of event has a fault from the time of event on.
func (h faultHistory) replayEvent(event *api.Event, isActive bool, stableTime time.Duration) {
	record, found := h[event.Subject]
	if found && !record.isActive && event.Time.Sub(record.getLatest().lastSeenAt) >= stableTime {
		delete(h, event.Subject)
	}
	if isActive || record.isActive {
		h.observeFault(event.Time, event.Subject, isActive)
		h[event.Subject].getLatest().isStall = event.Message == stallRecoveryMessage
	}
}
