package daemon

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
)

func TestMetricsHaveProgrammesPIDsAndSRTConnections(t *testing.T) {
	connection := api.SRTConnection{Peer: "192.0.2.1:9000", RoundTripMs: 40, RetransmissionCount: 7, DropCount: 2}
	totals := []gateway.StreamTotals{
		{StreamID: "news", Role: "input", TransportStream: &api.TransportStream{
			// An invalid PAT can list one number with two PMTs.
			Programmes: []api.Programme{{Number: 1, PMTPID: 32, RateBps: 800}, {Number: 1, PMTPID: 33}},
			PIDs:       []api.PIDStatus{{PID: 256, Content: api.ContentVideo, RateBps: 800}},
		}},
		{StreamID: "large", Role: "input", TransportStream: &api.TransportStream{PIDs: make([]api.PIDStatus, maxTransportSeriesCount)}},
		{StreamID: "news", Role: "receiver", SRTConnections: []api.SRTConnection{connection, connection}},
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		writeTransportMetrics(metrics, totals)
		writeSRTMetrics(metrics, totals)
	}))
	response := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	for _, expected := range []string{
		`treecast_gateway_programme_bytes_per_second{programme="1",role="input",stream="news"} 100`,
		`treecast_gateway_pid_bytes_per_second{content="video",pid="256",role="input",stream="news"} 100`,
		`treecast_gateway_omitted_pids 2000`,
		`treecast_gateway_srt_round_trip_seconds{peer="192.0.2.1:9000",role="receiver",stream="news"} 0.04`,
		`treecast_gateway_srt_retransmissions_total{peer="192.0.2.1:9000",role="receiver",stream="news"} 7`,
		`treecast_gateway_srt_drops_total{peer="192.0.2.1:9000#2",role="receiver",stream="news"} 2`,
	} {
		if !strings.Contains(response.Body.String(), expected+"\n") {
			t.Errorf("the metrics lack %s:\n%s", expected, response.Body)
		}
	}
}
