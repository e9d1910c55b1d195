package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// dropWarningTime is how long a policer drop stays in the input's warning.
	dropWarningTime = 5 * time.Second
	// excessTolerancePercent absorbs the measuring error for a sender at exactly its rate.
	excessTolerancePercent = 2
	excessLogInterval      = 10 * time.Second
)

// source moves one stream's messages from its input to the engine. It implements Ingress.
type source struct {
	stream    *stream
	forwarder *forwarding.Stream
	input     *binding[Input]
	policer   policer
	packer    *framing.Packer
	// now is the time of the current step.
	now monotime.Time

	offered             meter
	dropCount           uint64
	droppedAt, loggedAt monotime.Time
}

func newSource(owner *stream, mtu int) *source {
	return &source{stream: owner, forwarder: owner.forwarder, input: newInputBinding(""), packer: framing.NewPacker(owner.forwarder, mtu, owner.info.RateBps)}
}

func (s *source) configure(now monotime.Time, entry *nodeapi.Input) {
	s.policer.configure(s.stream.info.RateBps, s.stream.info.Burst)
	s.packer.SetRate(s.stream.info.RateBps)
	if s.input.url != entry.URL {
		s.pollInput(now) // takes what the old input has already received
		s.input.close()
		s.input = newInputBinding(entry.URL)
	}
}

// prefetchSources loads the state of the sources that step next, one level of pointers in each call.
func prefetchSources(next []*source) {
	const levelCount = 3
	if len(next) < levelCount {
		return
	}
	prefetch.Value(next[2])
	prefetch.Bytes(next[1].input, 1)
	prefetch.Value(next[1].packer)
	next[1].forwarder.Prefetch()
	prefetch.Referent(next[0].input.handle, endpointPrefetchSize)
	next[0].forwarder.PrefetchPublish()
}

func (s *source) step(now monotime.Time) monotime.Time {
	retryAt := s.input.ensureOpen(now, s.stream)
	pollAt := s.pollInput(now)
	return min(retryAt, pollAt, s.packer.Flush(now))
}

func (s *source) pollInput(now monotime.Time) monotime.Time {
	if !s.input.isOpen {
		return monotime.Never
	}
	s.now = now
	return s.input.handle.Poll(now, s)
}

// Offer implements Ingress.
func (s *source) Offer(arrival monotime.Time, message []byte) bool {
	// The kernel stamps datagrams with the wall clock, which can step.
	arrival = max(arrival, s.offered.lastMessageAt)
	s.offered.record(arrival, len(message))
	if !s.stream.gateway.options.DisablePolicer && !s.policer.admit(arrival, len(message)) {
		s.dropCount++
		s.droppedAt = arrival
		return false
	}
	s.packer.Append(s.now, framing.NewTimestamp(arrival), message)
	return true
}

// ComputeAdmissionTime implements Ingress.
func (s *source) ComputeAdmissionTime(size int) monotime.Time {
	return s.policer.computeAdmissionTime(size)
}

// EndTransmission implements Ingress.
func (s *source) EndTransmission(isComplete bool) {
	s.offered.isActive = s.offered.isActive && !isComplete
	s.packer.AppendEnd(s.now, isComplete)
}

func (s *source) measure(now monotime.Time) api.InputStatus {
	status := api.InputStatus{State: s.offered.getState(now), OfferedBps: s.offered.sampleRate(now), PolicerDropCount: s.dropCount}
	if s.input.isOpen {
		s.input.handle.FillStatus(&status)
	} else if s.input.openErr != nil {
		status.State, status.Error = api.EndpointFailed, s.input.openErr.Error()
	}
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
