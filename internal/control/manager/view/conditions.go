package view

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
)

// describeInput returns the condition of the input that the stream uses.
func (s *streamVerdict) describeInput() Condition {
	result, source := s.sourceVerdict, &s.source
	switch severity := Severity(getSeverity(result)); {
	case result.State == verdict.Unknown:
		return badgeUnknown.withReason("the source has no recent report")
	case source.status != nil && source.status.ExcessBps > 0 && (result.State == verdict.OnAir || result.Cause == api.CauseOverRate):
		return Badge{string(api.CauseOverRate), severity}.withReason(source.status.Warning)
	case result.State == verdict.OnAir:
		return badgeOnAir.withReason("")
	case result.State == verdict.Impaired, result.Cause == api.CauseInputDefect:
		return Badge{string(result.Cause), severity}.withReason(source.detail)
	case result.Cause == "":
		return badgeWaiting.withReason("")
	case source.status != nil && source.status.State == api.EndpointFailed:
		return Badge{"input-failed", severity}.withReason(source.detail)
	default:
		return Badge{"input-lost", severity}.withReason(source.detail)
	}
}

// describeInputs returns the condition of each input. A fault of the one that the stream does not use is only a warning.
func (s *streamVerdict) describeInputs() (conditions []Condition) {
	for _, input := range s.inputs {
		condition := s.describeInput()
		switch {
		case input.name == s.source.name:
		case input.Flow == verdict.Unmeasured:
			condition = badgeUnknown.withReason("its gateway has no recent report")
		case input.Flow != verdict.Flowing && (s.source.Flow == verdict.Flowing || s.source.Flow == verdict.Unmeasured):
			condition = badgeStandbyLost.withReason(input.detail)
		case input.Flow != verdict.Flowing:
			condition.Reason = input.detail
		case input.status.HealthCause != "":
			condition = Badge{string(input.status.HealthCause), SeverityWarning}.withReason(input.status.HealthDetail)
		case input.status.ExcessBps > 0:
			condition = Badge{string(api.CauseOverRate), SeverityWarning}.withReason(input.status.Warning)
		default:
			condition = badgeOnAir.withReason("")
		}
		if condition.Badge == badgeOnAir {
			condition.Badge = badgeReceiving
		}
		conditions = append(conditions, condition)
	}
	return conditions
}

// describeReceivers returns the condition of each site and of each gateway, by id.
func (s *streamVerdict) describeReceivers() map[string]Condition {
	conditions := map[string]Condition{}
	for _, site := range s.sites {
		for _, gateway := range site.gateways {
			conditions[gateway.measured.id] = s.describeReceiver(&gateway)
		}
		conditions[site.id] = s.describeReceiver(&site.receiverVerdict)
	}
	return conditions
}

// describeReceiver returns the condition of a site or of one of its gateways.
func (s *streamVerdict) describeReceiver(receiver *receiverVerdict) Condition {
	outputs, measured := classifyOutputs(receiver.status.Outputs), &receiver.measured
	badge := Badge{string(receiver.Cause), Severity(getSeverity(receiver.Verdict))}
	switch {
	case receiver.Cause == api.CauseSuspended:
		return badgeSuspended.withReason("")
	case receiver.State == verdict.Unknown && measured.Flow == verdict.Flowing:
		return badgeStandby.withReason("")
	case receiver.State == verdict.Unknown && measured.Flow == verdict.Unmeasured:
		return badgeUnknown.withReason("no recent report")
	case receiver.State == verdict.Unknown:
		badge = badgeUnknown
	case receiver.State == verdict.OnAir && outputs.hasIdleListener:
		return badgeNotConnected.withReason("an SRT output has no peer")
	case receiver.State == verdict.OnAir:
		return badgeOnAir.withReason("")
	case receiver.State == verdict.NotDue && (receiver.Cause == "" || receiver.IsSourceFault):
		return badgeWaiting.withReason("")
	case outputs.isTaken:
		return badgeTaken.withReason(outputs.detail)
	case measured.Flow == verdict.Unreachable:
		badge.Kind = "unreachable"
	case measured.Flow == verdict.Idle, measured.Flow == verdict.Stopped:
		badge.Kind = "lost"
	}
	return badge.withReason(s.findOrigin(receiver).detail)
}

// describeSelection returns the conditions of a switched stream that is not on its primary input, or not on the selected one.
func (s *streamVerdict) describeSelection() (conditions []Condition) {
	if s.stream.Spec.SourceMode != api.SourceModeSwitch || s.source.Flow != verdict.Flowing {
		return nil
	}
	if s.source.name != s.inputs[0].name {
		conditions = append(conditions, badgeBackupInput.withReason("the backup input at "+s.source.id+" is on air"))
	}
	for _, input := range s.inputs {
		if input.status != nil && input.status.IsSwitchPending {
			conditions = append(conditions, badgeSwitchPending.withReason("the selected input has no signal yet"))
		}
	}
	return conditions
}
