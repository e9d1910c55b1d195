package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

// NewScopedHandler serves only the metrics of the streams and alarms that the result of restrict has.
func (r *Registry) NewScopedHandler(restrict func(view.View) view.Reader) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(scopedCollector{r.takeSample, restrict})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type scopedCollector struct {
	sampleCollector
	restrict func(view.View) view.Reader
}

func (c scopedCollector) Collect(metrics chan<- prometheus.Metric) {
	sample, gauges := c.sampleCollector(), gaugeWriter(metrics)
	gauges.writeLeadership(sample)
	if sample.Cluster != nil {
		gauges.writeCluster(c.restrict(*sample.Cluster), sample.Managers)
	}
}
