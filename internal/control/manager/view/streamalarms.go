package view

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/idlist"
)

// listStreamAlarms returns the alarms that follow from the verdicts on a stream.
func (v View) listStreamAlarms(stream *state.Stream) (alarms []api.Alarm) {
	if stream.Phase == state.PhaseDeferred {
		return nil
	}
	if schedule := v.getSchedule(stream); schedule == verdict.Preempted || stream.IsPreempted() {
		severity := api.SeverityCritical
		if schedule == verdict.Unscheduled {
			severity = api.SeverityWarning
		}
		return []api.Alarm{{
			Kind: api.AlarmPreempted, Severity: severity, Stream: stream.ID, Cause: api.CausePreempted,
			Message: "stream " + stream.PreemptedBy + " has displaced it", Since: stream.PreemptAt,
		}}
	}
	if exposed := v.State.ListExposedFailureIDs(stream); len(exposed) > 0 && !stream.WaivesProtection() {
		alarms = append(alarms, api.Alarm{Kind: api.AlarmExposed, Message: "it has no backup for a failure of " + idlist.Format(exposed)})
	}
	if v.getSchedule(stream) != verdict.Unscheduled {
		s, delivered := v.judgeDelivery(stream)
		alarms = slices.Concat(alarms, s.listInputAlarms(), delivered.alarms)
	}
	for index := range alarms {
		alarms[index].Stream = stream.ID
	}
	return alarms
}

// getSeverity is critical only if content that is due does not reach the outputs intact.
func getSeverity(result verdict.Verdict) api.Severity {
	if result.IsErrored() {
		return api.SeverityCritical
	}
	return api.SeverityWarning
}

func (s *streamVerdict) listInputAlarms() (alarms []api.Alarm) {
	if result, source := s.sourceVerdict, &s.source; result.IsSourceFault {
		kind := api.AlarmInputLost
		if result.State == verdict.Impaired || result.Cause == api.CauseInputDefect {
			kind = api.AlarmKind(result.Cause)
		}
		alarms = append(alarms, api.Alarm{
			Kind: kind, Severity: getSeverity(result), Target: source.id, Cause: result.Cause, Message: source.name + ": " + source.detail, Since: source.since,
		})
	}
	for _, input := range s.inputs {
		addWarning := func(kind api.AlarmKind, isActive bool, message string) {
			if isActive {
				alarms = append(alarms, api.Alarm{Kind: kind, Target: input.id, Message: input.name + ": " + message})
			}
		}
		isCovered := len(s.inputs) > 1 && s.source.Flow == verdict.Flowing
		addWarning(api.AlarmStandbyLost, isCovered && input.Flow != verdict.Flowing && input.Flow != verdict.Unmeasured, input.detail)
		if status := input.status; status != nil {
			addWarning(api.AlarmStandbyLost, isCovered && s.source.Fault == "" && status.HealthCause == api.CauseInputLost, status.HealthDetail)
			addWarning(api.AlarmOverRate, status.ExcessBps > 0, status.Warning)
			addWarning(api.AlarmInputSkew, status.MergeError != "", status.MergeError)
		}
	}
	return alarms
}

// listReceiverAlarms omits the receivers whose cause arose at the source.
func (s *streamVerdict) listReceiverAlarms() (alarms []api.Alarm) {
	var down []*siteVerdict
	for index := range s.sites {
		site := &s.sites[index]
		ofSite := api.Alarm{Stream: s.stream.ID, Severity: getSeverity(site.Verdict), Target: site.id, Cause: site.Cause, Message: site.measured.detail, Since: site.measured.since}
		switch {
		case site.IsSourceFault, site.Cause == "", site.Cause == api.CauseSuspended, classifyOutputs(site.status.Outputs).isTaken:
		case site.Cause == api.CauseOutputFailed, site.Cause == api.CauseNoOutput:
			ofSite.Kind = api.AlarmKind(site.Cause)
			alarms = append(alarms, ofSite)
		default:
			down = append(down, site)
		}
	}
	alarms = alarm.MergeTargets(alarms)
	if len(down) == 0 {
		return alarms
	}
	slices.SortStableFunc(down, func(a, b *siteVerdict) int { return cmp.Compare(b.State, a.State) })
	worst := down[0]
	shared := api.Alarm{Kind: api.AlarmReceiversDown, Severity: getSeverity(worst.Verdict), Cause: worst.Cause, Since: worst.measured.since}
	for _, site := range down {
		shared.Sites = append(shared.Sites, site.id)
	}
	shared.Message = fmt.Sprintf("%d of %d receivers do not get it intact: %s; at %s, %s", len(down), len(s.stream.Spec.Receivers), idlist.Format(shared.Sites), worst.measured.id, worst.measured.detail)
	return append(alarms, shared)
}
