// Package view builds the API's documents from a committed state and the nodes'
// latest reports. It does no I/O and reads no clock.
package view

import (
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// View is the cluster at one instant. It is immutable.
type View struct {
	State   *state.State
	health  *admission.Health
	now     time.Time
	monitor *admission.Monitor
	cache   *Cache
	// getNetwork returns the result of assessNetwork.
	getNetwork func() *networkConditions
}

// New returns the view of current, which must have a topology, without a Cache of earlier views.
func New(now time.Time, current *state.State, monitor *admission.Monitor) View {
	return new(Cache).NewView(now, current, monitor)
}

// NewView is New with the verdicts of the earlier calls, which must have had the same monitor.
func (c *Cache) NewView(now time.Time, current *state.State, monitor *admission.Monitor) View {
	health := monitor.AssessHealth(now, current)
	v := View{State: health.SelectFailedLinks(current), health: health, now: now, monitor: monitor, cache: c}
	v.getNetwork = sync.OnceValue(v.assessNetwork)
	return v
}

// DescribeDrain returns the progress of the drain of target that starts at startAt, or of the earliest if that is nil.
func (v View) DescribeDrain(target string, startAt *time.Time) (api.Drain, error) {
	return admission.DescribeDrain(v.State, v.health, target, startAt)
}

// BuildStatus returns the fields of the status that do not depend on the replica.
func (v View) BuildStatus() api.Status {
	graph := v.State.Graph()
	status := api.Status{AppliedIndex: v.State.Position().Index, TopologyVersion: v.State.TopologyVersion(), ClusterVersion: v.State.ClusterVersion()}
	streams := v.State.ListStreams()
	isExposed := convertInParallel(streams, func(stream *state.Stream) bool {
		return !stream.WaivesProtection() && len(v.State.ListExposedFailures(stream)) > 0
	})
	for index, stream := range streams {
		status.StreamCount++
		if !stream.IsActive {
			status.InstallingStreamCount++
		}
		if isExposed[index] {
			status.ExposedStreamCount++
		}
	}
	for _, stream := range v.State.ListDeletedStreams() {
		status.DrainingStreams = append(status.DrainingStreams, stream.ID)
	}
	status.Warnings = v.health.ListChurnWarnings()
	status.Drains = state.DescribeDrains(v.State.ListDrains())
	status.RecoveringStreamCount = len(v.health.ListRecoveringStreams(v.State))
	for node := range topology.NodeIndex(graph.NodeCount()) {
		if _, receivedAt := v.health.GetReport(node); v.hasRecentReport(node) {
			status.OldestReportAgeMs = max(status.OldestReportAgeMs, v.now.Sub(receivedAt).Milliseconds())
		}
		if graph.IsRelay(node) {
			status.Relays.Add(v.health.GetNodeHealth(node))
		} else {
			status.Gateways.Add(v.health.GetNodeHealth(node))
		}
	}
	for link := range topology.LinkIndex(graph.LinkCount()) {
		health, _ := v.health.GetLinkHealth(link)
		status.Links.Add(health)
		for _, warning := range v.health.ListLinkWarnings(v.State, link) {
			status.Warnings = append(status.Warnings, "link "+graph.LinkID(link)+": "+warning)
		}
	}
	return status
}

func (v View) hasRecentReport(node topology.NodeIndex) bool {
	_, receivedAt := v.health.GetReport(node)
	return v.now.Sub(receivedAt) < admission.ReportTimeout
}

// getMeasurements returns empty measurements for a node without a recent report. They never have Receivers.
func (v View) getMeasurements(node topology.NodeIndex) nodeapi.Measurements {
	if !v.hasRecentReport(node) {
		return nodeapi.Measurements{}
	}
	return v.health.GetMeasurements(node)
}
