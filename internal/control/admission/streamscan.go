package admission

import "github.com/palomar-broadcast/treecast/internal/control/state"

// streamScan holds the few streams that each step of the Reconciler must visit, so that an idle step visits no other (I18).
type streamScan struct {
	// source is the State.ListReservedStreams that was scanned. A state replaces that slice with each change of a stream.
	source []*state.Stream
	// unsettled holds the streams that are not deleted, and are installing or have a bypass.
	deleted, unsettled []*state.Stream
	// hasSchedules is set if time alone may change a stream.
	hasSchedules bool
}

// update scans the streams of current, unless they are those of the last call.
func (s *streamScan) update(current *state.State) {
	streams := current.ListReservedStreams()
	if len(streams) == len(s.source) && (len(streams) == 0 || &streams[0] == &s.source[0]) {
		return
	}
	*s = streamScan{source: streams}
	for _, stream := range streams {
		if stream.IsDeleted {
			s.deleted = append(s.deleted, stream)
		} else if !stream.IsActive || stream.Newest().Kind == state.Bypass {
			s.unsettled = append(s.unsettled, stream)
		}
		s.hasSchedules = s.hasSchedules || hasSchedule(stream)
	}
}

func hasSchedule(stream *state.Stream) bool {
	return !stream.IsDeleted && (stream.Phase != state.PhaseStarted || !stream.GetEndAt().IsZero() || len(stream.Takes)+len(stream.TakenSites) > 0)
}
