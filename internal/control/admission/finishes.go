package admission

import (
	"maps"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// reportedFinish is the latest end of a stream's native transmissions, with the position of a table that has the stream.
type reportedFinish struct {
	finish    api.Finish
	installed nodeapi.Position
	// earlierCount is the number of ends that earlier processes of the gateway have reported, which finish.Count omits.
	earlierCount uint64
}

// mergeFinishes returns previous, which it does not modify, with the ends in report and without the streams that its node has left.
func mergeFinishes(previous map[uint32]reportedFinish, report *nodeapi.Report) map[uint32]reportedFinish {
	if len(report.Finishes) == 0 && (len(previous) == 0 || report.Measurements == nil) {
		return previous
	}
	merged := make(map[uint32]reportedFinish, len(previous)+len(report.Finishes))
	maps.Copy(merged, previous)
	if report.Measurements != nil {
		maps.DeleteFunc(merged, func(streamNumber uint32, reported reportedFinish) bool {
			_, hasInput := report.Measurements.Inputs[streamNumber]
			return !hasInput && report.Installed.Compare(reported.installed) > 0
		})
	}
	for streamNumber, finish := range report.Finishes {
		latest := merged[streamNumber]
		if finish.ID != latest.finish.ID && finish.Count <= latest.finish.Count {
			latest.earlierCount += latest.finish.Count
		}
		merged[streamNumber] = reportedFinish{finish, report.Installed, latest.earlierCount}
	}
	return merged
}

// GetLastFinish returns the latest end of a native transmission that any process of gateway has reported for the stream, or the zero value.
func (h *Health) GetLastFinish(gateway topology.NodeIndex, streamNumber uint32) api.Finish {
	if record := h.records[gateway]; record != nil {
		latest := record.finishes[streamNumber]
		latest.finish.Count += latest.earlierCount
		return latest.finish
	}
	return api.Finish{}
}
