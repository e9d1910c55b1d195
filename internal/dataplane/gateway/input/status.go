package input

import (
	"fmt"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// dropWarningTime is how long a policer drop stays in the input's warning.
	dropWarningTime = 5 * time.Second
	// excessTolerancePercent absorbs the measuring error for a sender at exactly its rate.
	excessTolerancePercent = 2
	excessLogInterval      = 10 * time.Second
)

// Measure adds the status of the inputs to measurements.
func (p *Pipeline) Measure(now monotime.Time, measurements *nodeapi.Measurements) {
	if p.source != nil {
		measurements.Inputs[p.Info.Number] = p.source.measure(now)
	}
	if p.backup != nil {
		measurements.BackupInputs[p.Info.Number] = p.backup.measure(now)
	}
}

func (s *Source) measure(now monotime.Time) api.InputStatus {
	status := api.InputStatus{State: s.offered.GetState(now), OfferedBps: s.offered.SampleRate(now), PolicerDropCount: s.dropCount, DiscardCount: s.discardCount}
	status.MaxBurstMs, status.InputErrorCounts = math.Ceil(s.policer.maxDepth.Seconds()*1000), s.Recorder.errors
	if s.Input.IsOpen {
		s.Input.Handle.FillStatus(&status)
	} else if s.Input.OpenErr != nil {
		status.State, status.Error = api.EndpointFailed, s.Input.OpenErr.Error()
	}
	if s.health.FillStatus(now, &status); s.pipeline.selector != nil {
		s.pipeline.selector.fillStatus(now, s, &status)
	}
	status.HasFinished = status.State == api.EndpointWaiting && s.Recorder.HasFinished()
	status.LastFinish = s.transmission.lastFinish
	s.Recorder.FillStatus(now, &status)
	s.reportExcess(now, &status)
	status.TransportStream = s.SampleTransportStream(now)
	if connections := s.ListSRTConnections(); len(connections) > 0 {
		status.SRTConnection = &connections[0]
	}
	return status
}

// SampleTransportStream returns api.InputStatus.TransportStream.
func (s *Source) SampleTransportStream(now monotime.Time) *api.TransportStream {
	return s.health.SampleTransportStream(now)
}

// ListSRTConnections returns at most one connection.
func (s *Source) ListSRTConnections() []api.SRTConnection {
	return driver.ListSRTConnections(s.Input.Handle)
}

// reportExcess warns of a sender above its rate, if possible before its bucket is empty.
func (s *Source) reportExcess(now monotime.Time, status *api.InputStatus) {
	info := &s.pipeline.Info
	isDropping := s.dropCount > 0 && now.Sub(s.droppedAt) < dropWarningTime
	if !isDropping && s.offered.GetSustainedRate()*100 <= info.RateBps*(100+excessTolerancePercent) {
		return
	}
	status.ExcessBps = max(status.OfferedBps-info.RateBps, 0)
	if status.ExcessBps > 0 {
		status.Warning = fmt.Sprintf("sender exceeds its rate by %.2f Mbit/s (%.0f%%): it sends %.2f Mbit/s and rate_mbps is %g",
			float64(status.ExcessBps)/1e6, 100*float64(status.ExcessBps)/float64(info.RateBps), float64(status.OfferedBps)/1e6, float64(info.RateBps)/1e6)
	} else {
		status.Warning = fmt.Sprintf("sender exceeds its rate in bursts longer than burst_ms %d", info.Burst.Milliseconds())
	}
	if now.Sub(s.loggedAt) >= excessLogInterval {
		s.loggedAt = now
		s.pipeline.Logger.Warn("sender exceeds its rate", "rate_bps", info.RateBps, "offered_bps", status.OfferedBps,
			"excess_bps", status.ExcessBps, "policer_drop_count", s.dropCount)
	}
}

// inputRecorder is the part of a source that writes the delivery history.
type inputRecorder struct {
	recording.Input
	errors api.InputErrorCounts
	// sampledDiscardCount is the source's discardCount at the latest sample.
	sampledDiscardCount uint64
}

// GetRole returns the role that reports give the input.
func (s *Source) GetRole() string {
	if s == s.pipeline.backup {
		return "backup-input"
	}
	return "input"
}

func (s *Source) recordMessage(arrival monotime.Time, message []byte) {
	pauseLimit := s.health.GetPauseLimit()
	s.health.RequiresRTP = s.pipeline.findMergePoint() != nil
	result := s.health.Record(arrival, message)
	if result.HasProgramme {
		s.Recorder.RecordMessage(arrival, pauseLimit)
		s.recordDefect(&s.health, arrival)
	} else if s.Recorder.AssessPadding(arrival, pauseLimit) {
		s.Recorder.RecordPadding(arrival, s.health.DescribePadding(), s.isCovered(&s.health, arrival))
	}
	if errors := result.Errors; errors != (api.InputErrorCounts{}) {
		s.Recorder.errors.Add(errors)
		s.Recorder.RecordErrors(errors, s.health.DescribeError())
	}
}

// recordDefect takes the monitor of s, or that of the remote input which s is merged with.
func (s *Source) recordDefect(monitor *health.Monitor, arrival monotime.Time) {
	if monitor.HasDefect() {
		detail, since := monitor.DescribeDefect()
		s.Recorder.RecordDefect(since, arrival, detail, s.isCovered(monitor, arrival))
	}
}

// isCovered reports whether the receivers get another input's programme in place of the one that monitor follows.
func (s *Source) isCovered(monitor *health.Monitor, now monotime.Time) bool {
	merge := s.pipeline.findMergePoint()
	if merge == nil || merge.merger == nil {
		return s.pipeline.selector != nil && !s.pipeline.selector.isInUse(s)
	}
	other := merge.getHealth(primaryIndex)
	if other == monitor {
		other = merge.getHealth(backupIndex)
	}
	return other.IsIntact(now)
}

func (s *Source) sample(now monotime.Time) {
	var status api.InputStatus
	if s.Input.IsOpen {
		s.Input.Handle.FillStatus(&status)
	}
	selector, recorder := s.pipeline.selector, &s.Recorder
	recorder.IsRedundant = selector != nil && (selector.merge != nil || !selector.isInUse(s))
	recorder.Sample(now, status.Sender)
	if count := pipeline.TakeIncrease(&s.Input.SampledDropCount, status.SocketDropCount); count > 0 {
		recorder.RecordDrops(now, api.CauseInputErrors, count, "messages were lost in the socket buffer or by SRT")
	}
	if count := pipeline.TakeIncrease(&recorder.sampledDiscardCount, s.discardCount); count > 0 {
		recorder.RecordDrops(now, api.CauseNetworkLoss, count, "the source gateway was cut off or overloaded")
	}
}
