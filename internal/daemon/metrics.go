package daemon

import (
	"context"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

// newMetricsRoutes returns the handler of the plain HTTP monitoring address.
func (m *monitor) newMetricsRoutes() *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes := http.NewServeMux()
	routes.Handle("GET "+api.MetricsPath, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	m.addHealthRoutes(routes)
	return routes
}

// Describe implements prometheus.Collector. It describes nothing, because the links change.
func (m *monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. The topology and maxMeasuredEndpointCount bound the number of series.
func (m *monitor) Collect(metrics chan<- prometheus.Metric) {
	status, err := m.node.GetStatus(context.Background())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	samples := sampleWriter{metrics: metrics}
	samples.writeGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(m.getCertificateExpiry().Unix()))
	samples.writeFlag("node_manager_connected", "Whether the node watches a replica that has a leader.", m.agent.IsConnected())
	samples.writeGauge("node_installed_index", "Log index of the installed table.", float64(status.Installed.Index))
	samples.writeGauge("node_detoured_streams", "Streams that bypass a link that is down.", float64(status.DetouredStreamCount))
	samples.writeCounter("node_detours_total", "Detours started, on suspicion or on failure.", float64(status.Engine.DetourCount))
	samples.writeCounter("node_restoration_queries_total", "Queries for a starved stream, sent or passed on to a neighbour.", float64(status.Engine.QueryCount))
	samples.writeCounter("node_invalid_grants_total", "Grafts that were refused because the managers' current key has not signed their grant.", float64(status.Engine.InvalidGrantCount))
	samples.writeCounter("node_grafts_total", "Subscriptions outside a plan that were started to restore a stream.", float64(status.Engine.GraftCount))
	samples.writeCounter("node_loop_iterations_total", "Iterations of the event loop.", float64(status.Loop.IterationCount))
	samples.writeCounter("node_loop_busy_seconds_total", "Time in the busiest event loop. Its rate is the loop's utilization.", status.Loop.BusyTime.Seconds())
	samples.writeCounter("node_overload_seconds_total", "Time in which the node lacked CPU time and served only guarantees.", status.Engine.OverloadTime.Seconds())
	samples.writeGauge("node_loop_max_lateness_seconds", "Longest delay of a wake-up of the event loop.", status.Loop.MaxLateness.Seconds())
	for index, shard := range status.Shards {
		labelled := sampleWriter{metrics: metrics, labels: prometheus.Labels{"shard": strconv.Itoa(index)}}
		labelled.writeCounter("node_shard_busy_seconds_total", "Time in the event loop of one shard.", shard.BusyTime.Seconds())
	}
	writeDropMetrics(metrics, status)
	m.writeStreamMetrics(metrics)
	for _, link := range status.Links {
		writeLinkMetrics(metrics, link)
	}
}

func writeDropMetrics(metrics chan<- prometheus.Metric, status node.Status) {
	for reason, count := range map[string]uint64{
		"unknown-source":  status.Engine.UnknownSessionCount,
		"malformed":       status.Engine.MalformedCount,
		"unauthenticated": status.Engine.UnauthenticatedCount,
		"replayed":        status.Engine.ReplayedCount,
		"duplicate":       status.Engine.DuplicateCount,
		"control-queue":   status.Engine.ControlDropCount,
		"shard-queue":     status.Engine.ShardDropCount,
		"socket-overflow": status.Socket.OverflowCount,
		"host-queue":      status.Socket.QueueDropCount,
		"send-error":      status.Socket.SendDropCount,
	} {
		samples := sampleWriter{metrics: metrics, labels: prometheus.Labels{"reason": reason}}
		samples.writeCounter("node_dropped_datagrams_total", "Lower bound of the overlay datagrams that the node dropped.", float64(count))
	}
}

func writeLinkMetrics(metrics chan<- prometheus.Metric, link forwarding.LinkStatus) {
	samples := sampleWriter{metrics: metrics, labels: prometheus.Labels{"peer": nodeapi.FormatLinkKey(link.Peer, link.LinkID)}}
	samples.writeFlag("node_link_up", "Whether the link is up.", link.Up)
	samples.writeFlag("node_link_degraded", "Whether the traffic from the peer is degraded.", link.DegradeReason != "")
	samples.writeCounter("node_link_degrades_total", "Degrades of the traffic from the peer.", float64(link.DegradeCount))
	samples.writeGauge("node_link_round_trip_seconds", "Smoothed round-trip time.", link.RoundTrip.Seconds())
	samples.writeCounter("node_link_sent_bytes_total", "Bytes sent, with all headers.", float64(link.SentBytes))
	samples.writeCounter("node_link_received_bytes_total", "Authenticated bytes received, with all headers.", float64(link.ReceivedBytes))
	samples.writeCounter("node_link_resent_packets_total", "Packets sent as repairs.", float64(link.ResentCount))
	samples.writeCounter("node_link_failures_total", "Transitions from up to down.", float64(link.DownCount))
	samples.writeCounter("node_link_suspicions_total", "Transitions from up to suspected.", float64(link.SuspicionCount))
}

// sampleWriter emits samples that share their labels.
type sampleWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w sampleWriter) writeSample(valueType prometheus.ValueType, name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("treecast_"+name, help, nil, w.labels), valueType, value)
}

func (w sampleWriter) writeCounter(name, help string, value float64) {
	w.writeSample(prometheus.CounterValue, name, help, value)
}

func (w sampleWriter) writeGauge(name, help string, value float64) {
	w.writeSample(prometheus.GaugeValue, name, help, value)
}

func (w sampleWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}
