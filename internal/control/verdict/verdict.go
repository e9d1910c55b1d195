// Package verdict decides whether a receiver is on air (I16).
//
// Judge compares what should be on air with what was measured. Package view calls it with the nodes' latest
// reports, for states, alarms and metrics. Package history calls it with their records, for availability and incidents.
package verdict

import (
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// SettleTime is how long the measurements of a source and a receiver may disagree because they were taken at different times.
const SettleTime = 2 * time.Second

// Schedule tells what should be on air at a receiver.
type Schedule uint8

// Values of Schedule.
const (
	// Unscheduled is the time outside the stream's period, or in which the site is not a receiver.
	Unscheduled Schedule = iota
	Suspended
	Preempted
	// OnDemand is a stream without a start. It is due from its sender's first message.
	OnDemand
	// Booked is due from its start, with or without a sender.
	Booked
)

// Flow tells whether a stream's messages pass through a gateway.
type Flow uint8

// Values of Flow.
const (
	Unmeasured Flow = iota
	// Idle has had no message yet.
	Idle
	// Finished follows a native sender's explicit end.
	Finished
	Flowing
	// Stopped has had messages and has none now, or is an input that cannot be opened.
	Stopped
	// Down is a gateway that does not run. Unreachable is one that runs, but all of whose links are down.
	Down
	Unreachable
)

// Gateway is the measurement of one stream at one gateway.
type Gateway struct {
	Flow Flow
	// Fault is what the gateway has found wrong with a stream that is Flowing. A Stopped
	// source has api.CauseInputLost while it passes on messages without a programme.
	Fault api.Cause
	// The remaining fields apply to a receiver. IsSourceFault tells that Fault arose at the source.
	IsSourceFault bool
	// IsStandby is set while the site's other gateway sends all outputs.
	IsStandby bool
	// IsUnused is set if only the site's other gateway has output URLs.
	IsUnused bool
	// IsSettling is set while the gateway has lacked messages that are due for less than SettleTime.
	IsSettling bool
}

// State classifies a Verdict.
type State uint8

// Values of State.
const (
	// NotDue means that nothing has to be on air.
	NotDue State = iota
	Unknown
	OnAir
	// Impaired delivers the stream, but not intact.
	Impaired
	OffAir
)

// Verdict is the condition of one receiver at one instant.
type Verdict struct {
	State State
	// Cause is set for Impaired and OffAir. For NotDue it is empty, or tells what would keep a message from the outputs.
	Cause api.Cause
	// IsSourceFault tells that Cause arose at the source, and so applies to every receiver.
	IsSourceFault bool
}

// IsErrored reports whether content that is due does not reach the outputs intact.
func (v Verdict) IsErrored() bool { return v.State == Impaired || v.State == OffAir }

// IsDelivering reports whether the outputs get the stream.
func (v Verdict) IsDelivering() bool { return v.State == OnAir || v.State == Impaired }

// Judge returns the verdict on a site, and the index of the one of its gateways that decides it.
func Judge(schedule Schedule, source Gateway, gateways ...Gateway) (result Verdict, decidingIndex int) {
	switch schedule {
	case Unscheduled:
		return Verdict{}, 0
	case Suspended:
		return Verdict{Cause: api.CauseSuspended}, 0
	case Preempted:
		return Verdict{State: OffAir, Cause: api.CausePreempted}, 0
	case OnDemand, Booked:
	}
	for index, gateway := range gateways {
		if next := judgeGateway(schedule, source, gateway); index == 0 || next.computePrecedence(gateway) > result.computePrecedence(gateways[decidingIndex]) {
			result, decidingIndex = next, index
		}
	}
	return result, decidingIndex
}

// computePrecedence ranks the verdicts of a pair. One gateway makes up for the other's
// death or network, but not for a fault of the source or of the other's outputs.
func (v Verdict) computePrecedence(gateway Gateway) int {
	switch {
	case gateway.IsUnused && !v.IsDelivering():
		return -2
	case v.IsErrored() && (v.IsSourceFault || v.Cause == api.CauseOutputFailed):
		return 5
	case v.State == OnAir:
		return 4
	case v.State == Impaired:
		return 3
	case v.State == Unknown, v.Cause == api.CauseNoOutput:
		return 2
	case v.Cause == "":
		return 1
	case v.State == OffAir:
		return 0
	}
	return -1
}

func judgeGateway(schedule Schedule, source, receiver Gateway) Verdict {
	switch receiver.Flow {
	case Unmeasured:
		return Verdict{State: Unknown}
	case Flowing:
		return judgeDelivery(source, receiver)
	default:
	}
	result := explainSilence(source, receiver)
	// A gateway that is down or unreachable, and an encoder that has stopped, need no second measurement to confirm them.
	isInferred := (receiver.Flow != Down && receiver.Flow != Unreachable) && (source.Flow == Flowing || source.Flow == Idle || source.Flow == Finished || source.Flow == Unmeasured)
	switch isSettling := isInferred && receiver.IsSettling; {
	case isSettling && receiver.Flow == Stopped:
		return Verdict{State: Unknown}
	case !isSettling && isDue(schedule, source, receiver):
		result.State = OffAir
	case isInferred:
		return Verdict{}
	}
	return result
}

// isDue reports whether a receiver that has no messages should have some.
func isDue(schedule Schedule, source, receiver Gateway) bool {
	switch {
	case source.Flow == Flowing, receiver.Flow == Stopped:
		return true
	case source.Flow == Finished, receiver.Flow == Finished:
		return false
	}
	// If neither end can tell, the stream may well have been flowing.
	return schedule == Booked || source.Flow == Stopped || (source.Flow != Idle && (receiver.Flow == Down || receiver.Flow == Unreachable))
}

// explainSilence returns the cause for which a receiver has no messages.
func explainSilence(source, receiver Gateway) Verdict {
	switch {
	case receiver.Flow == Down:
		return Verdict{Cause: api.CauseGatewayDown}
	case receiver.Flow == Unreachable, source.Flow == Flowing, source.Flow == Unmeasured:
		return Verdict{Cause: api.CauseNetworkLoss}
	case source.Flow == Down:
		return Verdict{Cause: api.CauseGatewayDown, IsSourceFault: true}
	case source.Flow == Unreachable:
		return Verdict{Cause: api.CauseNetworkLoss, IsSourceFault: true}
	}
	return Verdict{Cause: api.CauseInputLost, IsSourceFault: true}
}

// judgeDelivery returns the verdict on a gateway that gets the stream.
func judgeDelivery(source, receiver Gateway) Verdict {
	switch {
	case receiver.Fault == api.CauseNoOutput:
		return Verdict{Cause: api.CauseNoOutput}
	case receiver.Fault == api.CauseOutputFailed:
		return Verdict{State: OffAir, Cause: api.CauseOutputFailed}
	case receiver.IsStandby:
		return Verdict{State: Unknown}
	case receiver.Fault == api.CauseInputDefect:
		return Verdict{State: OffAir, Cause: api.CauseInputDefect, IsSourceFault: true}
	case source.Fault == api.CauseInputDefect, source.Flow == Stopped && source.Fault != "":
		return Verdict{State: OffAir, Cause: source.Fault, IsSourceFault: true}
	case receiver.Fault != "":
		return Verdict{State: Impaired, Cause: receiver.Fault, IsSourceFault: receiver.IsSourceFault}
	case source.Fault != "":
		return Verdict{State: Impaired, Cause: source.Fault, IsSourceFault: true}
	}
	return Verdict{State: OnAir}
}

// LacksSRTPeer reports whether output is an SRT output to which no decoder is connected.
func LacksSRTPeer(output api.OutputStatus) bool {
	return output.ConnectionCount == 0 && strings.HasPrefix(strings.ToLower(output.URL), endpoint.SchemeSRT)
}
