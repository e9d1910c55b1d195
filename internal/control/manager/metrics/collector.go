package metrics

import (
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

func (g gaugeWriter) writeSample(sample Sample) {
	g.writeLeadership(sample)
	g.write("manager_term", "Raft term.", float64(sample.Term))
	g.write("manager_applied_index", "Log index of the last applied command.", float64(sample.AppliedIndex))
	g.write("manager_watches", "Open watches of relays and gateways.", float64(sample.WatchCount))
	g.write("certificate_expiry_timestamp_seconds", "Expiry of this node's certificate.", float64(sample.CertificateExpiry.Unix()))
	if sample.Cluster != nil {
		g.writeCluster(sample.Cluster, sample.Managers)
	}
}

func (g gaugeWriter) writeLeadership(sample Sample) {
	g.writeFlag("manager_has_leader", "1 if this replica has caught up and is in contact with a leader.", sample.HasLeader)
	g.writeFlag("manager_is_leader", "1 if this replica is the leader.", sample.Cluster != nil)
}

func (g gaugeWriter) writeCluster(cluster view.Reader, managers view.Managers) {
	g.writeStatus(cluster.BuildStatus())
	streams := cluster.SummarizeStreams()
	g.writeAlarms(cluster.ListAlarms(managers))
	g.writeInputs(streams)
	g.writeStreams(streams)
	g.writeLinks(cluster.ListLinksAt(time.Time{}))
}

// gaugeWriter holds the families by name.
type gaugeWriter map[string]*dto.MetricFamily

// write adds a series. labels holds names and values in turn, in order of name.
func (g gaugeWriter) write(name, help string, value float64, labels ...string) {
	family := g[name]
	if family == nil {
		family = &dto.MetricFamily{Name: new("treecast_" + name), Help: new(help), Type: dto.MetricType_GAUGE.Enum()}
		g[name] = family
	}
	series := &dto.Metric{Gauge: &dto.Gauge{Value: &value}}
	for index := 0; index < len(labels); index += 2 {
		series.Label = append(series.Label, &dto.LabelPair{Name: &labels[index], Value: &labels[index+1]})
	}
	family.Metric = append(family.Metric, series)
}

func (g gaugeWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	g.write(name, help, value)
}

func (g gaugeWriter) writeStatus(status api.Status) {
	g.write("streams_exposed", "Streams in which one more failure would cut off a receiver.", float64(status.ExposedStreamCount))
	for state, count := range indexByHealth(status.Links) {
		g.write("links", "Links by health.", float64(count), "state", string(state))
	}
	for role, counts := range map[api.NodeRole]api.HealthCounts{api.NodeRelay: status.Relays, api.NodeGateway: status.Gateways} {
		for state, count := range indexByHealth(counts) {
			g.write("nodes", "Relays and gateways by health.", float64(count), "role", string(role), "state", string(state))
		}
	}
}

// maxTargetCount bounds the series of one stream's alarms of one kind and severity, whose targets may be all its receivers.
const maxTargetCount = 4

// writeAlarms replaces more than maxTargetCount such alarms by one series without a target.
func (g gaugeWriter) writeAlarms(alarms []api.Alarm) {
	type group struct {
		kind     api.AlarmKind
		severity api.Severity
		stream   string
	}
	targets := map[group][]string{}
	for _, alarm := range alarms {
		key := group{alarm.Kind, alarm.Severity, alarm.Stream}
		targets[key] = append(targets[key], alarm.Target)
	}
	for key, ids := range targets {
		if key.stream != "" && len(ids) > maxTargetCount {
			ids = []string{""}
		}
		for _, id := range ids {
			g.write("alarm", "1 for each active alarm.", 1, "kind", string(key.kind), "severity", string(key.severity), "stream", key.stream, "target", id)
		}
	}
}

func indexByHealth(counts api.HealthCounts) map[api.Health]int {
	return map[api.Health]int{api.HealthUp: counts.Up, api.HealthDown: counts.Down, api.HealthUnknown: counts.Unknown}
}

func (g gaugeWriter) writeInputs(streams []api.Stream) {
	inputCounts := map[api.EndpointState]int{api.EndpointWaiting: 0, api.EndpointOnAir: 0, api.EndpointLost: 0, api.EndpointFailed: 0}
	overRateCount, deadStandbyCount := 0, 0
	for _, stream := range streams {
		if stream.HasDeadStandby() {
			deadStandbyCount++
		}
		input := stream.GetLiveInputStatus()
		if input == nil {
			continue
		}
		if _, isKnownState := inputCounts[input.State]; isKnownState {
			inputCounts[input.State]++
		}
		if input.ExcessBps > 0 {
			overRateCount++
		}
	}
	for state, count := range inputCounts {
		g.write("stream_inputs", "Streams by the state of their input.", float64(count), "state", string(state))
	}
	g.write("streams_without_standby", "Streams of whose two inputs only one is on air.", float64(deadStandbyCount))
	g.write("streams_over_rate", "Streams whose sender exceeds the admitted rate.", float64(overRateCount))
}

func (g gaugeWriter) writeLinks(links []api.Link) {
	for _, link := range links {
		var reservedRatio, measuredRatio float64
		for _, arc := range []api.Arc{link.AToB, link.BToA} {
			reservedRatio = max(reservedRatio, 1-float64(arc.FreeBps)/float64(max(arc.UsableBps, 1)))
			measuredRatio = max(measuredRatio, float64(arc.MeasuredBps)/float64(arc.CapacityBps))
		}
		labels := []string{"link", link.ID}
		g.write("link_reserved_ratio", "Reservations and control share over usable capacity, in the fuller direction.", reservedRatio, labels...)
		g.write("link_measured_ratio", "Measured rate over capacity, in the busier direction.", measuredRatio, labels...)
	}
}
