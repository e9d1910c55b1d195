package metrics

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// maxMeasuredStreamCount bounds the streams that have their own series. Each has up to four, and one for each cause of a fault.
const maxMeasuredStreamCount = 5000

func (g gaugeWriter) writeStreams(streams []api.Stream) {
	stateCounts := map[api.StreamState]int{api.StreamScheduled: 0, api.StreamInstalling: 0, api.StreamActive: 0, api.StreamPreempted: 0}
	for _, stream := range streams {
		stateCounts[stream.State]++
	}
	for state, count := range stateCounts {
		g.write("streams", "Admitted streams.", float64(count), "state", string(state))
	}
	streams = slices.DeleteFunc(slices.Clone(streams), func(stream api.Stream) bool { return stream.State == api.StreamScheduled })
	measuredCount := min(len(streams), maxMeasuredStreamCount)
	g.write("streams_omitted", "Streams that have no series of their own.", float64(len(streams)-measuredCount))
	for _, stream := range streams[:measuredCount] {
		labels := []string{"stream", stream.ID}
		g.write("stream_receivers", "Receivers that are not suspended.", float64(len(stream.Receivers)-len(stream.SuspendedReceivers)), labels...)
		g.write("stream_receivers_on_air", "Receivers whose outputs get the stream.", float64(stream.OnAirReceiverCount), labels...)
		for cause, count := range stream.ErroredReceiverCounts {
			g.write("stream_receivers_errored", "Receivers that do not get the stream intact although it is due.", float64(count),
				"cause", string(cause), "stream", stream.ID)
		}
		if input := stream.GetLiveInputStatus(); input != nil {
			g.write("stream_input_bytes_per_second", "The sender's payload rate.", float64(input.OfferedBps)/8, labels...)
			g.write("stream_input_excess_bytes_per_second", "How far the sender is above the stream's rate.", float64(input.ExcessBps)/8, labels...)
		}
	}
}
