package daemon

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxMeasuredEndpointCount bounds the inputs and receivers that have their own series. Each has four.
	maxMeasuredEndpointCount = 1000
	// maxMeasuredConnectionCount does so for the SRT connections, which have three each.
	maxMeasuredConnectionCount = 1000
	// maxTransportSeriesCount bounds the series of programmes and PIDs.
	maxTransportSeriesCount = 2000
)

func (m *monitor) writeStreamMetrics(metrics chan<- prometheus.Metric) {
	samples := sampleWriter{metrics: metrics}
	samples.writeGauge("node_history_pending_records", "History records that the managers have not confirmed.", float64(m.history.spool.CountRecords()))
	var totals []gateway.StreamTotals
	if m.history.gateway == nil || m.node.Execute(context.Background(), func(now monotime.Time) { totals = m.history.gateway.ListStreamTotals(now) }) != nil {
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
	writeTransportMetrics(metrics, totals)
	writeSRTMetrics(metrics, totals)
}

func writeTransportMetrics(metrics chan<- prometheus.Metric, totals []gateway.StreamTotals) {
	samples := sampleWriter{metrics: metrics}
	var seriesCount, omittedCount int
	for _, input := range totals {
		stream := input.TransportStream
		if stream == nil {
			continue
		}
		omittedCount += stream.OmittedCount
		count := len(stream.Programmes) + len(stream.PIDs)
		if seriesCount+count > maxTransportSeriesCount {
			omittedCount += count
			continue
		}
		seriesCount += count
		// An invalid PAT may repeat a number, and a repeated series would fail the whole scrape.
		programmeRatesBps := map[uint16]int64{}
		for _, programme := range stream.Programmes {
			programmeRatesBps[programme.Number] += programme.RateBps
		}
		for number, rateBps := range programmeRatesBps {
			samples.labels = prometheus.Labels{"stream": input.StreamID, "role": input.Role, "programme": fmt.Sprint(number)}
			samples.writeGauge("gateway_programme_bytes_per_second", "Rate of a programme's elementary streams.", float64(rateBps)/8)
		}
		for _, pid := range stream.PIDs {
			samples.labels = prometheus.Labels{"stream": input.StreamID, "role": input.Role, "pid": fmt.Sprint(pid.PID), "content": string(pid.Content)}
			samples.writeGauge("gateway_pid_bytes_per_second", "Rate of a PID of an input.", float64(pid.RateBps)/8)
		}
	}
	samples.labels = nil
	samples.writeGauge("gateway_omitted_pids", "Programmes and PIDs that have no series of their own.", float64(omittedCount))
}

func writeSRTMetrics(metrics chan<- prometheus.Metric, totals []gateway.StreamTotals) {
	samples := sampleWriter{metrics: metrics}
	connectionCount := 0
	for _, endpoint := range totals {
		// Two outputs of one stream can call the same server.
		peerCounts := map[string]int{}
		for _, connection := range endpoint.SRTConnections {
			connectionCount++
			if connectionCount > maxMeasuredConnectionCount {
				continue
			}
			peerCounts[connection.Peer]++
			if count := peerCounts[connection.Peer]; count > 1 {
				connection.Peer += fmt.Sprintf("#%d", count)
			}
			samples.labels = prometheus.Labels{"stream": endpoint.StreamID, "role": endpoint.Role, "peer": connection.Peer}
			samples.writeGauge("gateway_srt_round_trip_seconds", "Smoothed round trip of an SRT connection.", connection.RoundTripMs/1000)
			samples.writeCounter("gateway_srt_retransmissions_total", "Packets that were sent again.", float64(connection.RetransmissionCount))
			samples.writeCounter("gateway_srt_drops_total", "Packets that SRT did not deliver.", float64(connection.DropCount))
		}
	}
	samples.labels = nil
	samples.writeGauge("gateway_omitted_srt_connections", "SRT connections that have no series of their own.",
		float64(max(connectionCount-maxMeasuredConnectionCount, 0)))
}
