package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// finishReportTimeout is how long a sender's confirmation waits for managers that do not answer.
const finishReportTimeout = time.Second

// transmissionRecord is what a source knows of its native senders.
type transmissionRecord struct {
	// checksum covers the current sender's messages. It is nil without a native sender.
	checksum   *api.Checksum
	lastFinish api.Finish
	// reportDeadline is finishReportTimeout after lastFinish.
	reportDeadline monotime.Time
}

// recordFinish follows the last message of a native sender that has finished.
func (s *Source) recordFinish() {
	record := &s.transmission
	if record.checksum == nil { // The stream has ended, or the input was replaced.
		return
	}
	record.lastFinish = api.Finish{ID: s.now.Sub(0).Microseconds(), Count: record.lastFinish.Count + 1, Checksum: *record.checksum}
	if reporter := s.env.Options.Finishes; reporter != nil {
		reporter.AddFinish(s.pipeline.Info.Number, record.lastFinish)
		record.reportDeadline = s.now.Add(finishReportTimeout)
	}
}

func (s *Source) isFinishPending() bool {
	return s.now < s.transmission.reportDeadline && s.env.Options.Finishes.IsPending(s.pipeline.Info.Number)
}
