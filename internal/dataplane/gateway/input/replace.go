package input

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// replacedInput is a source's previous input, which has freed its address and still passes on what it had received.
// The messages of the current input follow those, so they wait in an inputBacklog, or under backpressure if the input is native.
type replacedInput struct {
	handle driver.BufferingInput
	// policer has the previous settings. The two inputs overlap in time, so they cannot share one.
	policer          policer
	sampledDropCount uint64
	// interruptsSender is set if an active sender must reconnect to the same port, which leaves a gap in its messages.
	interruptsSender bool
}

// replaceInput removes the source's input. It precedes a change of the policer's settings.
func (s *Source) replaceInput(now monotime.Time, nextURL string) {
	if s.replaced != nil || s.backlog != nil {
		s.closeReplaced()
		s.flushBacklog()
		s.readBacklog(now)
	}
	next, _ := endpoint.ParseInput(nextURL)
	if !next.SharesAddress(s.Input.Address) || !s.canKeepSocket(s.Input, next) {
		s.discardHeld()
	}
	s.endSender()
	// A held gateway does not know when the change took effect.
	if input := s.findBufferingInput(); input != nil && input.GetLatency() > 0 && s.pipeline.IsOnAir() && !s.env.IsHeld {
		input.StopReceiving()
		s.replaced = &replacedInput{handle: input, policer: s.policer, sampledDropCount: s.Input.SampledDropCount}
		s.replaced.interruptsSender = next.Port == s.Input.Address.Port && input.CountBuffered() > 0
		if next.Scheme != endpoint.SchemeNative {
			s.backlog = &inputBacklog{Source: s, maxDelay: input.GetLatency()}
		}
		s.Input.Endpoint = schedule.Endpoint[driver.Input, *inputPoller]{}
	} else if nextURL != s.Input.URL && s.offered.GetState(now) == api.EndpointOnAir && s.mustBindAgain(next) {
		s.signalLoss() // What arrives before the next socket is bound is lost uncounted.
	}
	s.health.AllowFormatChange()
	s.Input.Remove()
	s.Input = nil
}

// mustBindAgain reports whether next has the address of the current input, and needs another socket.
func (s *Source) mustBindAgain(next endpoint.Endpoint) bool {
	current := s.Input.Address
	if next.SharesAddress(current) {
		return !s.canKeepSocket(s.Input, next)
	}
	return next.IP.IsMulticast() && next.IP == current.IP && next.Port == current.Port
}

// canKeepSocket is false on a held gateway, whose socket may hold the messages of another stream that has had the address meanwhile.
func (s *Source) canKeepSocket(replaced *inputBinding, next endpoint.Endpoint) bool {
	return !s.env.IsHeld && replaced.FindAdopter(next) != nil
}

// keepSocket is handOverInput for two consecutive URLs of s.
func (s *Source) keepSocket(replaced, next *inputBinding) bool {
	if !s.canKeepSocket(replaced, next.Address) {
		return false
	}
	next.SampledDropCount = replaced.SampledDropCount
	return true
}

// pollReplaced returns when to call it again.
func (s *Source) pollReplaced(now monotime.Time) monotime.Time {
	replaced := s.replaced
	s.policer, replaced.policer = replaced.policer, s.policer
	pollAt := replaced.handle.Poll(now, s)
	s.policer, replaced.policer = replaced.policer, s.policer
	if replaced.handle.CountBuffered() == 0 {
		s.closeReplaced()
	}
	return min(pollAt, now.Add(schedule.PendingRetryInterval))
}

// closeReplaced counts what the replaced input has lost or still holds. It must precede
// the last read of the current input, whose waiting messages nothing would count.
func (s *Source) closeReplaced() {
	replaced := s.replaced
	if s.replaced = nil; replaced == nil {
		return
	}
	s.health.AllowFormatChange()
	var status api.InputStatus
	replaced.handle.FillStatus(&status)
	s.countDiscards(pipeline.TakeIncrease(&replaced.sampledDropCount, status.SocketDropCount) + replaced.handle.CountBuffered())
	if replaced.handle.Close(); replaced.interruptsSender {
		s.signalLoss()
	}
}
