package gateway

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// dropWarningTime is how long a policer drop stays in the input's warning.
	dropWarningTime = 5 * time.Second
	// excessTolerancePercent absorbs the measuring error for a sender at exactly its rate.
	excessTolerancePercent = 2
	excessLogInterval      = 10 * time.Second
)

func (s *source) measure(now monotime.Time) api.InputStatus {
	status := api.InputStatus{State: s.offered.getState(now), OfferedBps: s.offered.sampleRate(now), PolicerDropCount: s.dropCount, DiscardCount: s.discardCount}
	status.MaxBurstMs, status.InputErrorCounts = math.Ceil(s.policer.maxDepth.Seconds()*1000), s.recorder.errors
	if s.input.isOpen {
		s.input.handle.FillStatus(&status)
	} else if s.input.openErr != nil {
		status.State, status.Error = api.EndpointFailed, s.input.openErr.Error()
	}
	if s.health.FillStatus(now, &status); s.stream.selector != nil {
		s.stream.selector.fillStatus(now, s, &status)
	}
	status.HasFinished = status.State == api.EndpointWaiting && s.recorder.HasFinished()
	s.recorder.FillStatus(now, &status)
	s.reportExcess(now, &status)
	return status
}

// reportExcess warns of a sender above its rate, if possible before its bucket is empty.
func (s *source) reportExcess(now monotime.Time, status *api.InputStatus) {
	info := &s.stream.info
	isDropping := s.dropCount > 0 && now.Sub(s.droppedAt) < dropWarningTime
	if !isDropping && s.offered.getSustainedRate()*100 <= info.RateBps*(100+excessTolerancePercent) {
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
		s.stream.logger.Warn("sender exceeds its rate", "rate_bps", info.RateBps, "offered_bps", status.OfferedBps,
			"excess_bps", status.ExcessBps, "policer_drop_count", s.dropCount)
	}
}

func (r *receiver) measure(now monotime.Time) api.ReceiverStatus {
	forwarded := r.stream.forwarder.Status()
	status := api.ReceiverStatus{
		State: r.delivered.getState(now), RateBps: r.delivered.sampleRate(now),
		Path: forwarded.Path, RepairCount: forwarded.RepairCount,
		MaxGapMs: float64(r.maxGap.Microseconds()) / 1000, LateCount: r.playout.Counters().LateCount,
		LowestCleanLatencyMs: math.Ceil(r.playout.Counters().MaxTransitTime.Seconds() * 1000),
	}
	failure := r.unpackErr
	var outputDropCount uint64
	for _, output := range r.listOutputs() {
		failure = cmp.Or(failure, output.openErr)
		outputStatus := measureOutput(output)
		outputStatus.Error, output.unreportedError = cmp.Or(outputStatus.Error, output.unreportedError), ""
		outputDropCount += outputStatus.DropCount
		outputStatus.IsStandby = r.site != nil && !r.site.isSending && slices.Contains(r.site.outputs, output)
		if !slices.Contains(r.directOutputs, output) {
			outputStatus.DropCount += r.playout.Counters().DropCount
		}
		// Every receiver has a native output. It is listed only when it has been used.
		if outputStatus != (api.OutputStatus{URL: endpoint.SchemeNative}) {
			status.Outputs = append(status.Outputs, outputStatus)
		}
	}
	if failure != nil {
		status.State, status.Error = api.EndpointFailed, failure.Error()
	}
	r.recorder.FillStatus(now, &status)
	// Outputs only count their drops, so a run of those ends with a measurement that has none.
	r.outputDrops.record(outputDropCount > r.outputDropCount)
	r.outputDropCount = outputDropCount
	status.DiscontinuityCount = r.eventCount + r.playoutDrops.count + r.outputDrops.count
	if status.DiscontinuityCount > r.loggedDiscontinuityCount {
		r.loggedDiscontinuityCount = status.DiscontinuityCount
		r.stream.logger.Warn("stream had a discontinuity", "discontinuity_count", status.DiscontinuityCount)
	}
	return status
}

func measureOutput(output *binding[Output]) api.OutputStatus {
	status := api.OutputStatus{URL: output.getRedactedURL(), TakenBy: output.getTakerID()}
	if output.isOpen {
		output.handle.FillStatus(&status)
	} else if output.openErr != nil {
		status.Error = output.openErr.Error()
	}
	status.DropCount += output.dropCount
	return status
}

// runCounter counts the runs of consecutive drops. Each run is one discontinuity.
type runCounter struct {
	count      uint64
	isDropping bool
}

func (c *runCounter) record(isDropped bool) {
	if isDropped && !c.isDropping {
		c.count++
	}
	c.isDropping = isDropped
}
