package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-broadcast/treecast/api"
)

// maxMeasuredStreamCount bounds the streams that have their own series. Each has up to four.
const maxMeasuredStreamCount = 5000

func (g gaugeWriter) writeStreams(streams []api.Stream) {
	streams = slices.DeleteFunc(slices.Clone(streams), func(stream api.Stream) bool { return stream.State == api.StreamScheduled })
	measuredCount := min(len(streams), maxMeasuredStreamCount)
	g.write("streams_omitted", "Streams that have no series of their own.", float64(len(streams)-measuredCount), nil)
	for _, stream := range streams[:measuredCount] {
		labels := prometheus.Labels{"stream": stream.ID}
		g.write("stream_receivers", "Receivers that are not suspended.", float64(len(stream.Receivers)-len(stream.SuspendedReceivers)), labels)
		g.write("stream_receivers_on_air", "Receivers that report that they get the stream.", float64(stream.OnAirReceiverCount), labels)
		if input := stream.GetLiveInputStatus(); input != nil {
			g.write("stream_input_bytes_per_second", "The sender's payload rate.", float64(input.OfferedBps)/8, labels)
			g.write("stream_input_excess_bytes_per_second", "How far the sender is above the stream's rate.", float64(input.ExcessBps)/8, labels)
		}
	}
}
