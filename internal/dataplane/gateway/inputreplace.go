package gateway

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// replacedInput is a source's previous input, which has freed its address and still passes on what it had received.
// The messages of the current input follow those, so they wait in an inputBacklog, or under backpressure if the input is native.
type replacedInput struct {
	handle BufferingInput
	// policer has the previous settings. The two inputs overlap in time, so they cannot share one.
	policer          policer
	sampledDropCount uint64
	// interruptsSender is set if an active sender must reconnect to the same port, which leaves a gap in its messages.
	interruptsSender bool
}

// replaceInput removes the source's input. It precedes a change of the policer's settings.
func (s *source) replaceInput(now monotime.Time, nextURL string) {
	if s.replaced != nil || s.backlog != nil {
		s.closeReplaced()
		s.flushBacklog()
		s.readBacklog(now)
	}
	s.discardHeld()
	s.endSender()
	// A held gateway does not know when the change took effect.
	if input := s.findBufferingInput(); input != nil && input.GetLatency() > 0 && s.pipeline.isOnAir() && !s.env.isHeld {
		input.StopReceiving()
		s.replaced = &replacedInput{handle: input, policer: s.policer, sampledDropCount: s.input.sampledDropCount}
		next, _ := endpoint.ParseInput(nextURL)
		s.replaced.interruptsSender = next.Port == s.input.address.Port && input.CountBuffered() > 0
		if next.Scheme != endpoint.SchemeNative {
			s.backlog = &inputBacklog{source: s, maxDelay: input.GetLatency()}
		}
		s.input.openEndpoint = openEndpoint[Input]{}
	}
	s.health.AllowFormatChange()
	s.input.remove()
	s.input = nil
}

// pollReplaced returns when to call it again.
func (s *source) pollReplaced(now monotime.Time) monotime.Time {
	replaced := s.replaced
	s.policer, replaced.policer = replaced.policer, s.policer
	pollAt := replaced.handle.Poll(now, s)
	s.policer, replaced.policer = replaced.policer, s.policer
	if replaced.handle.CountBuffered() == 0 {
		s.closeReplaced()
	}
	return min(pollAt, now.Add(pendingRetryInterval))
}

// closeReplaced counts what the replaced input has lost or still holds. It must precede
// the last read of the current input, whose waiting messages nothing would count.
func (s *source) closeReplaced() {
	replaced := s.replaced
	if s.replaced = nil; replaced == nil {
		return
	}
	s.health.AllowFormatChange()
	var status api.InputStatus
	replaced.handle.FillStatus(&status)
	s.countDiscards(takeIncrease(&replaced.sampledDropCount, status.SocketDropCount) + replaced.handle.CountBuffered())
	if replaced.handle.Close(); replaced.interruptsSender {
		s.signalLoss()
	}
}
