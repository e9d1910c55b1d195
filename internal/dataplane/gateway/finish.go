package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// finishReportTimeout is how long a sender's confirmation waits for managers that do not answer.
const finishReportTimeout = time.Second

// FinishReporter passes the ends of native transmissions to the leader, where they outlast a restart of this gateway. Its methods must not block.
type FinishReporter interface {
	AddFinish(streamNumber uint32, finish api.Finish)
	// IsPending reports whether the leader still lacks the stream's latest end.
	IsPending(streamNumber uint32) bool
}

// transmissionRecord is what a source knows of its native senders.
type transmissionRecord struct {
	// checksum covers the current sender's messages. It is nil without a native sender.
	checksum   *api.Checksum
	lastFinish api.Finish
	// reportDeadline is finishReportTimeout after lastFinish.
	reportDeadline monotime.Time
}

// recordFinish follows the last message of a native sender that has finished.
func (s *source) recordFinish() {
	record := &s.transmission
	if record.checksum == nil { // The stream has ended, or the input was replaced.
		return
	}
	record.lastFinish = api.Finish{ID: s.now.Sub(0).Microseconds(), Count: record.lastFinish.Count + 1, Checksum: *record.checksum}
	if reporter := s.env.options.Finishes; reporter != nil {
		reporter.AddFinish(s.pipeline.info.Number, record.lastFinish)
		record.reportDeadline = s.now.Add(finishReportTimeout)
	}
}

func (s *source) isFinishPending() bool {
	return s.now < s.transmission.reportDeadline && s.env.options.Finishes.IsPending(s.pipeline.info.Number)
}
