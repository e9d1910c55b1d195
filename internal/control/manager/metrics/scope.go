package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

// NewScopedHandler serves only the metrics of the streams and alarms that the result of restrict has.
func (r *Registry) NewScopedHandler(restrict func(view.View) view.Reader) http.Handler {
	return newHandler(prometheus.NewRegistry(), func(gauges gaugeWriter) {
		sample := r.takeSample()
		gauges.writeLeadership(sample)
		if sample.Cluster != nil {
			gauges.writeCluster(restrict(*sample.Cluster), sample.Managers)
		}
	})
}
