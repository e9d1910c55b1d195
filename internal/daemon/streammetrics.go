package daemon

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxMeasuredEndpointCount bounds the inputs and receivers that have their own series. Each has four.
const maxMeasuredEndpointCount = 1000

func (m *monitor) writeStreamMetrics(metrics chan<- prometheus.Metric) {
	samples := sampleWriter{metrics: metrics}
	samples.writeGauge("node_history_pending_records", "History records that the managers have not confirmed.", float64(m.history.spool.CountRecords()))
	var totals []gateway.StreamTotals
	if m.history.gateway == nil || m.node.Execute(context.Background(), func(monotime.Time) { totals = m.history.gateway.ListStreamTotals() }) != nil {
		return
	}
	measuredCount := min(len(totals), maxMeasuredEndpointCount)
	samples.writeGauge("gateway_omitted_endpoints", "Inputs and receivers that have no series of their own.", float64(len(totals)-measuredCount))
	for _, endpoint := range totals[:measuredCount] {
		samples.labels = prometheus.Labels{"stream": endpoint.StreamID, "role": endpoint.Role}
		samples.writeFlag("gateway_stream_on_air", "Whether the stream's messages are flowing.", endpoint.IsOnAir)
		samples.writeCounter("gateway_stream_messages_total", "Messages that arrived.", float64(endpoint.MessageCount))
		samples.writeCounter("gateway_stream_lost_messages_total", "Messages that were lost in incidents.", float64(endpoint.LostCount))
		samples.writeCounter("gateway_stream_incidents_total", "Incidents that the gateway recorded.", float64(endpoint.IncidentCount))
	}
}
