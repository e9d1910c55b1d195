package history

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// A link that is down for up to linkStartTime before or after a node's outage is part of that outage.
	linkStartTime = 5 * time.Second
	// maxRunAge is how old the latest uploaded run of a live node can be.
	maxRunAge = 7 * second
)

// BuildLinkHistory returns the downtime of link. Without query.From it starts at the first record of both nodes.
func BuildLinkHistory(ctx context.Context, store Store, link api.TopologyLink, query Query, nodeRiskGroups ...string) (api.LinkHistory, error) {
	window, nodeIDs := query.getWindow(store), []string{link.A, link.B}
	results, err := store.Scan(ctx, append(listLinkRanges(nodeIDs, window.start), runRange))
	if err != nil {
		return api.LinkHistory{}, err
	}
	drains, err := readDrainTimes(ctx, store, slices.Concat([]string{topology.FormatLinkID(link)}, nodeIDs, link.RiskGroups, nodeRiskGroups))
	if err != nil {
		return api.LinkHistory{}, err
	}
	absences, err := readLinkAbsences(ctx, store, link)
	if err != nil {
		return api.LinkHistory{}, err
	}
	nodes := newNetwork(results[len(nodeIDs)])
	nodes.addLinkRecords(nodeIDs, results)
	var faults []*record
	for index, id := range nodeIDs {
		if lastSeen := nodes[id].getLastSeen(); query.Now.UnixNano()-lastSeen < maxRunAge {
			window.end = min(window.end, lastSeen)
		}
		key := nodeapi.FormatLinkKey(id, topology.GetExplicitID(link))
		faults = append(faults, slices.DeleteFunc(nodes[id].neighborFaults[nodeIDs[1-index]], func(fault *record) bool { return fault.Link != key })...)
	}
	recorded := nodes[link.A].recorded.intersect(nodes[link.B].recorded)
	monitored := recorded.subtract(absences)
	if query.From.IsZero() && len(monitored) > 0 {
		window.start = max(window.start, monitored[0].start)
	}
	window.end = max(window.start, window.end)

	down, downReasons := nodes.mergeFaults(faults, nodeapi.RecordLinkDown)
	degraded, degradeReasons := nodes.mergeFaults(faults, nodeapi.RecordLinkDegraded)
	down, degraded = down.subtract(absences), degraded.subtract(absences)
	circuitDown := slices.DeleteFunc(down.intersect(recorded), func(part interval) bool {
		return part.getDuration() < linkStartTime && !recorded.contains(interval{part.start - int64(plan.MaxGap), min(part.end+1, window.end)})
	})
	report := api.LinkHistory{ID: topology.FormatLinkID(link), From: convertToTime(window.start), To: convertToTime(window.end), Outages: []api.LinkOutage{}}
	addOutages := func(cause api.OutageCause, periods intervalSet, reasons []incident) float64 {
		periods = periods.clip(window)
		for _, part := range periods {
			fault := findLatest(reasons, part.end)
			report.Outages = append(report.Outages, api.LinkOutage{
				StartAt: convertToTime(part.start), DurationMs: part.getDuration().Milliseconds(), Cause: cause,
				Reason: fault.detail, IsOngoing: fault.isOngoing && part.end == window.end,
			})
		}
		return roundToSeconds(periods.sumDurations())
	}
	nodeDown := down.subtract(circuitDown)
	addOutages(api.OutageNodeDown, nodeDown, downReasons)
	degraded = degraded.subtract(down)
	planned := selectPlannedOutages(circuitDown.union(degraded), drains)
	report.DownSeconds = addOutages(api.OutageCircuitDown, circuitDown.subtract(planned), downReasons)
	report.DegradedSeconds = addOutages(api.OutageDegraded, degraded.subtract(planned), degradeReasons)
	report.MaintenanceSeconds = addOutages(api.OutageMaintenance, circuitDown.intersect(planned), downReasons) +
		addOutages(api.OutageMaintenance, degraded.intersect(planned), degradeReasons)
	slices.SortFunc(report.Outages, func(a, b api.LinkOutage) int { return a.StartAt.Compare(b.StartAt) })

	// An outage that is attributed to a node shows nothing about the circuit.
	monitoredTime := monitored.subtract(nodeDown).clip(window).sumDurations()
	report.MonitoredSeconds, report.UnknownSeconds = roundToSeconds(monitoredTime), roundToSeconds(window.getDuration()-monitoredTime)
	if report.MonitoredSeconds > 0 {
		report.Availability = 1 - report.DownSeconds/report.MonitoredSeconds
	}
	return report, nil
}

// mergeFaults returns the union of the faults of one kind, and each one's reason in order of its start.
func (n network) mergeFaults(faults []*record, kind nodeapi.RecordKind) (intervalSet, []incident) {
	var reasons []incident
	for _, fault := range faults {
		if fault.Kind == kind {
			period, isOngoing := n.getPeriod(fault)
			reasons = append(reasons, incident{interval: period, detail: fault.Detail, isOngoing: isOngoing})
		}
	}
	sortIncidents(reasons)
	return collectPeriods(reasons, func(*incident) bool { return true }), reasons
}

// roundToSeconds keeps three decimal places.
func roundToSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
