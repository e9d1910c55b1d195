package view

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// gatewayMeasurement is what the latest reports say about one stream at one gateway.
type gatewayMeasurement struct {
	verdict.Gateway
	id string
	// detail and since describe what is wrong, if anything is. since may be zero.
	detail string
	since  time.Time
}

// inputMeasurement is one of a stream's inputs. status is nil without a recent report.
type inputMeasurement struct {
	gatewayMeasurement
	name   string
	status *api.InputStatus
}

// receiverVerdict is the verdict on a receiving gateway, with the measurement that it rests on.
type receiverVerdict struct {
	verdict.Verdict
	measured gatewayMeasurement
	// status has no State without a recent report.
	status api.ReceiverStatus
}

// siteVerdict is the verdict on a receiver, which is that of one of its gateways.
type siteVerdict struct {
	receiverVerdict
	id string
	// nodes is parallel to gateways.
	gateways []receiverVerdict
	nodes    []topology.NodeIndex
}

// streamVerdict holds the verdicts on one stream. Its states, conditions, alarms and metrics are views of this.
type streamVerdict struct {
	stream   *state.Stream
	schedule verdict.Schedule
	// inputs has the primary input, and then any backup. source is the one on which the receivers depend.
	inputs []inputMeasurement
	source inputMeasurement
	// input is the verdict on a receiver that has exactly what source has.
	input verdict.Verdict
	sites []siteVerdict
	// omittedGateways, unless nil, is parallel to the receivers. sites lacks those for which it is not topology.NoNode.
	omittedGateways []topology.NodeIndex
	// sourceVerdict is the result of findSourceVerdict.
	sourceVerdict verdict.Verdict
}

var endpointFlows = map[api.EndpointState]verdict.Flow{
	api.EndpointWaiting: verdict.Idle, api.EndpointOnAir: verdict.Flowing, api.EndpointLost: verdict.Stopped, api.EndpointFailed: verdict.Stopped,
}

// sourcePrecedence selects the input that represents a stream: the one whose flow is listed first.
var sourcePrecedence = []verdict.Flow{verdict.Flowing, verdict.Unmeasured, verdict.Stopped, verdict.Down, verdict.Unreachable, verdict.Finished, verdict.Idle}

// judgeSites completes a result of judgeInputs.
func (v View) judgeSites(s *streamVerdict) {
	s.sites = make([]siteVerdict, len(s.stream.Spec.Receivers))
	for index, site := range s.stream.Spec.Receivers {
		s.sites[index] = v.judgeSite(s, site)
	}
	v.judgeTakenSites(s)
	s.sourceVerdict = s.findSourceVerdict()
}

// judgeTakenSites appends each on-demand site at which a gateway reports outputs for the stream. Only it knows when a take cuts.
func (v View) judgeTakenSites(s *streamVerdict) {
	hasOutputs := func(gateway topology.NodeIndex) bool {
		return len(v.health.GetReceiver(gateway, s.stream.Number).Outputs) > 0
	}
	for _, id := range s.stream.ListOnDemandSites() {
		if slices.ContainsFunc(v.State.Graph().FindGateways(id), hasOutputs) {
			s.sites = append(s.sites, v.judgeSite(s, id))
		}
	}
}

func (v View) getSchedule(stream *state.Stream) verdict.Schedule {
	hasPassed := func(t time.Time) bool { return !t.IsZero() && !v.now.Before(t) }
	switch spec := &stream.Spec; {
	case v.now.Before(spec.StartAt), hasPassed(spec.EndAt), stream.IsDeleted:
		return verdict.Unscheduled
	case stream.IsPreempted(), hasPassed(stream.PreemptAt):
		return verdict.Preempted
	case spec.StartAt.IsZero():
		return verdict.OnDemand
	}
	return verdict.Booked
}

// judgeInputs returns a streamVerdict without sites.
func (v View) judgeInputs(stream *state.Stream) *streamVerdict {
	result := &streamVerdict{stream: stream, schedule: v.getSchedule(stream)}
	primary, backup := v.State.Graph().ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	result.inputs = append(result.inputs, v.measureInput(stream, primary, "input", v.getMeasurements(primary).Inputs))
	if result.source = result.inputs[0]; backup != topology.NoNode {
		other := v.measureInput(stream, backup, "backup-input", v.getMeasurements(backup).BackupInputs)
		order := cmp.Compare(slices.Index(sourcePrecedence, other.Flow), slices.Index(sourcePrecedence, result.source.Flow))
		if result.inputs = append(result.inputs, other); order < 0 || (order == 0 && result.source.isStandby() && !other.isStandby()) {
			result.source = other
		}
	}
	if result.source.Flow == verdict.Flowing {
		v.addSourceFault(result)
	} else if result.source.Flow == verdict.Stopped && result.source.status.OfferedBps > 0 {
		result.source.Fault = api.CauseInputLost
	}
	ideal := verdict.Gateway{Flow: result.source.Flow, IsSettling: result.isSettling(v.now)}
	if ideal.Flow != verdict.Flowing && ideal.Flow != verdict.Unmeasured {
		ideal.Flow = verdict.Idle
	}
	result.input, _ = verdict.Judge(result.schedule, result.source.Gateway, ideal)
	return result
}

func (i inputMeasurement) isStandby() bool { return i.status != nil && i.status.IsStandby }

// isSettling reports whether the source has begun to send, or was due to, so recently that a receiver may not have reported that.
func (s *streamVerdict) isSettling(now time.Time) bool {
	if s.source.Flow == verdict.Flowing {
		return isRecent(s.source.status.OnAirMs)
	}
	return now.Sub(s.stream.Spec.StartAt) < verdict.SettleTime
}

// isRecent is false for zero, which a gateway of an earlier release reports.
func isRecent(ageMs int64) bool { return ageMs > 0 && ageMs < verdict.SettleTime.Milliseconds() }

// measureNode returns a measurement that is verdict.Unmeasured unless the gateway is down or unreachable.
func (v View) measureNode(gateway topology.NodeIndex) gatewayMeasurement {
	measured := gatewayMeasurement{id: v.State.Graph().NodeID(gateway)}
	if v.isUnreachable(gateway) {
		measured.Flow, measured.detail = verdict.Unreachable, "the gateway "+v.describeUnreachable(gateway)
	} else if v.health.GetNodeHealth(gateway) == api.HealthDown {
		measured.Flow, measured.detail = verdict.Down, "the gateway is down"
	}
	return measured
}

// subtractAge returns the time at which something began that gateway has reported as ageMs old, or the zero Time.
func (v View) subtractAge(gateway topology.NodeIndex, ageMs int64) time.Time {
	if _, receivedAt := v.health.GetReport(gateway); ageMs > 0 {
		return receivedAt.Add(-time.Duration(ageMs) * time.Millisecond).UTC().Truncate(time.Millisecond)
	}
	return time.Time{}
}

func (v View) measureInput(stream *state.Stream, gateway topology.NodeIndex, name string, statuses map[uint32]api.InputStatus) inputMeasurement {
	input := inputMeasurement{gatewayMeasurement: v.measureNode(gateway), name: name}
	if input.Flow != verdict.Unmeasured {
		input.status = &api.InputStatus{State: api.EndpointLost, Error: input.detail}
	} else if status, isReported := statuses[stream.Number]; isReported {
		switch input.status, input.Flow = &status, endpointFlows[status.State]; {
		case input.Flow == verdict.Idle && status.HasFinished:
			input.Flow, input.detail = verdict.Finished, "the sender has finished"
		case input.Flow == verdict.Idle:
			input.detail, input.since = "the encoder has not started", stream.Spec.StartAt
		case input.Flow == verdict.Stopped:
			input.detail = cmp.Or(status.Error, status.HealthDetail, "the encoder has stopped sending")
		}
	}
	if input.status != nil {
		input.status.LastFinish = cmp.Or(v.health.GetLastFinish(gateway, stream.Number), input.status.LastFinish)
	}
	return input
}

// addSourceFault sets the fault that reaches the receivers from a source that is flowing.
func (v View) addSourceFault(s *streamVerdict) {
	source := &s.source
	for _, fault := range v.listInputFaults(s.stream) {
		// With two inputs, a silence that is still reported is that of the one which the stream has left.
		if fault.Severity == api.SeverityCritical && (fault.Kind != api.AlarmInputLost || len(s.inputs) == 1) {
			source.Fault, source.id, source.detail = fault.Cause, fault.Target, strings.TrimPrefix(fault.Message, source.name+": ")
			return
		}
	}
	isMerging := s.stream.Spec.SourceMode == api.SourceModeMerge && !slices.ContainsFunc(s.inputs, func(input inputMeasurement) bool { return input.Flow != verdict.Flowing })
	// A defect that the input had as a standby has reached no receiver.
	if source.status.Health == api.InputHealthDegraded && source.status.HealthCause != api.CauseInputDefect && len(s.inputs) > 1 && !isMerging {
		source.Fault, source.detail = source.status.HealthCause, source.status.HealthDetail
	}
}

func (v View) judgeSite(s *streamVerdict, id string) siteVerdict {
	site, schedule := siteVerdict{id: id, nodes: v.State.Graph().FindGateways(id)}, s.schedule
	if schedule != verdict.Unscheduled && slices.Contains(s.stream.SuspendedReceivers, id) {
		schedule = verdict.Suspended
	}
	measurements := make([]verdict.Gateway, 0, 2)
	for _, node := range site.nodes {
		var gateway receiverVerdict
		gateway.measured, gateway.status = v.measureReceiver(s, node)
		gateway.measured.IsUnused = s.stream.HasOutputsOnlyAtPartner(v.State.Graph(), node)
		gateway.Verdict, _ = verdict.Judge(schedule, s.source.Gateway, gateway.measured.Gateway)
		site.gateways, measurements = append(site.gateways, gateway), append(measurements, gateway.measured.Gateway)
	}
	if _, index := verdict.Judge(schedule, s.source.Gateway, measurements...); len(site.gateways) > 0 {
		site.receiverVerdict = site.gateways[index]
	}
	return site
}

func (v View) measureReceiver(s *streamVerdict, gateway topology.NodeIndex) (gatewayMeasurement, api.ReceiverStatus) {
	measured := v.measureNode(gateway)
	if measured.Flow != verdict.Unmeasured {
		return measured, api.ReceiverStatus{State: api.EndpointLost, Error: measured.detail, Path: "none"}
	}
	var status api.ReceiverStatus
	if v.hasRecentReport(gateway) {
		status = v.health.GetReceiver(gateway, s.stream.Number)
	}
	measured.Flow, measured.since = endpointFlows[status.State], v.subtractAge(gateway, status.FaultMs)
	outputs := classifyOutputs(status.Outputs)
	switch measured.IsStandby = outputs.isStandby; {
	case status.State == api.EndpointFailed:
		measured.Flow, measured.Fault, measured.detail = verdict.Flowing, api.CauseOutputFailed, status.Error
	case measured.Flow != verdict.Flowing:
		isInstalling := measured.Flow == verdict.Idle && !s.stream.IsActive && status.FaultMs == 0
		measured.IsSettling, measured.detail = s.isSettling(v.now) || isRecent(status.FaultMs) || isInstalling, "no messages arrive"
	case outputs.fault != "":
		measured.Fault, measured.detail = outputs.fault, outputs.detail
	case status.Cause != api.CauseNoOutput:
		measured.Fault, measured.detail = status.Cause, status.CauseDetail
	}
	return measured, status
}

// outputSummary describes all outputs of one gateway.
type outputSummary struct {
	// fault is api.CauseOutputFailed or api.CauseNoOutput, or empty.
	fault  api.Cause
	detail string
	// isStandby and isTaken explain why no output sends. hasIdleListener is set for an SRT output without a peer beside one that sends.
	isStandby, isTaken, hasIdleListener bool
}

func classifyOutputs(outputs []api.OutputStatus) outputSummary {
	var isSending, hasStandby bool
	var idleURL, takenBy string
	for _, output := range outputs {
		switch isUnconnected := output.ConnectionCount == 0; {
		case output.IsTakerSilent:
			return outputSummary{fault: api.CauseOutputFailed, detail: api.DescribeSilentTaker(output.TakenBy)}
		case output.TakenBy != "":
			takenBy = output.TakenBy
		case output.Error != "":
			return outputSummary{fault: api.CauseOutputFailed, detail: output.URL + ": " + output.Error}
		case output.IsStandby:
			hasStandby = true
		case verdict.LacksSRTPeer(output):
			idleURL = output.URL
		case !isUnconnected || output.URL != endpoint.SchemeNative:
			isSending = true
		}
	}
	switch {
	case isSending:
		return outputSummary{hasIdleListener: idleURL != ""}
	case idleURL != "":
		return outputSummary{fault: api.CauseOutputFailed, detail: "no decoder is connected to " + idleURL}
	case hasStandby:
		return outputSummary{isStandby: true}
	case takenBy != "":
		return outputSummary{fault: api.CauseNoOutput, detail: "stream " + takenBy + " has taken its outputs", isTaken: true}
	}
	return outputSummary{fault: api.CauseNoOutput, detail: "no output and no native receiver"}
}

// findOrigin returns the measurement of the gateway at which the cause of receiver's verdict arose.
func (s *streamVerdict) findOrigin(receiver *receiverVerdict) *gatewayMeasurement {
	if receiver.IsSourceFault {
		return &s.source.gatewayMeasurement
	}
	return &receiver.measured
}

// findSourceVerdict returns what the source does to the receivers. Only they can tell that a source which is down had been sending.
func (s *streamVerdict) findSourceVerdict() verdict.Verdict {
	for index := range s.sites {
		if site := &s.sites[index]; site.IsSourceFault && site.IsErrored() {
			return site.Verdict
		}
	}
	return s.input
}
