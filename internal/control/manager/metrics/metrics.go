// Package metrics exports a manager's Prometheus metrics. The topology and
// maxMeasuredStreamCount bound the number of series.
package metrics

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

// Sample is a replica's state at the time of a scrape.
type Sample struct {
	HasLeader          bool
	Term, AppliedIndex uint64
	WatchCount         int
	CertificateExpiry  time.Time
	// Cluster is nil except on the leader, because only the leader has the nodes' reports.
	Cluster  *view.View
	Managers view.Managers
}

// Registry holds the metrics of one manager. As an http.Handler it serves them.
type Registry struct {
	http.Handler
	takeSample       func() Sample
	requestCounts    *prometheus.CounterVec
	requestDurations *prometheus.HistogramVec
}

// NewRegistry returns a Registry that calls takeSample on each scrape.
func NewRegistry(takeSample func() Sample) *Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return &Registry{
		Handler:    newHandler(registry, func(gauges gaugeWriter) { gauges.writeSample(takeSample()) }),
		takeSample: takeSample,
		requestCounts: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "treecast_manager_requests_total", Help: "API requests that this replica answered or forwarded.",
		}, []string{"operation", "code"}),
		requestDurations: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
			Name: "treecast_manager_request_duration_seconds", Help: "Time to answer an API request.",
		}, []string{"operation"}),
	}
}

// newHandler serves the metrics of registry and of writeGauges. The gauges are built as the protocol's messages,
// because a prometheus.Collector would describe, check and sort each of their thousands of series.
func newHandler(registry *prometheus.Registry, writeGauges func(gaugeWriter)) http.Handler {
	gatherFamilies := func() ([]*dto.MetricFamily, error) {
		gauges := gaugeWriter{}
		writeGauges(gauges)
		families, err := registry.Gather()
		families = slices.AppendSeq(families, maps.Values(gauges))
		slices.SortFunc(families, func(a, b *dto.MetricFamily) int { return strings.Compare(a.GetName(), b.GetName()) })
		return families, err
	}
	return promhttp.HandlerFor(prometheus.GathererFunc(gatherFamilies), promhttp.HandlerOpts{})
}

// InstrumentHandler counts and times the requests of one API operation.
func (r *Registry) InstrumentHandler(operation string, next http.Handler) http.Handler {
	labels := prometheus.Labels{"operation": operation}
	next = promhttp.InstrumentHandlerCounter(r.requestCounts.MustCurryWith(labels), next)
	return promhttp.InstrumentHandlerDuration(r.requestDurations.MustCurryWith(labels), next)
}
