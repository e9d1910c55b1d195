package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// DescribeStream returns the API document of stream, without passphrases and measurements.
func (s *State) DescribeStream(stream *Stream) api.Stream {
	document := s.SummarizeStream(stream)
	document.Plan, document.Gateways = stream.Newest().Plan.ToAPI(s.graph), s.listReceivingPairs(stream)
	if stream.Spec.MaxLatencyMs != nil {
		document.CoveredBurstMs = new(stream.computeCoveredBurstMs(s.graph))
	}
	if omitted := s.ListOmittedGateways(stream.Base().Plan); len(omitted) > 0 {
		document.Warnings = append(document.Warnings, "the plan does not yet include "+strings.Join(omitted, ", "))
	}
	if excess := stream.ComputeLatencyExcess(s.graph, stream.Newest()); excess > 0 {
		document.Warnings = append(document.Warnings, fmt.Sprintf(
			"latency_ms is %v, which is %v too short to hide the worst failover of the current plan",
			stream.LatencyMs(), excess.Round(100*time.Microsecond)))
	}
	return document
}

// SummarizeStream is DescribeStream without the plan and its timing.
func (s *State) SummarizeStream(stream *Stream) api.Stream {
	document := s.SummarizeWithoutURLs(stream)
	document.Input, document.BackupInput = endpoint.Redact(stream.Spec.Input), endpoint.Redact(stream.Spec.BackupInput)
	document.Outputs = redactOutputs(stream.Spec.Outputs)
	return document
}

// SummarizeWithoutURLs is SummarizeStream without the inputs and outputs, whose redaction takes time for each receiver.
func (s *State) SummarizeWithoutURLs(stream *Stream) api.Stream {
	exposed, warnings := s.ListExposedFailureIDs(stream), append(s.listWindowWarnings(stream), s.listDrainedGatewayWarnings(stream)...)
	s = s.SelectConditions(stream)
	document := api.Stream{
		ID: stream.ID, StreamSpec: stream.Spec, State: stream.GetState(), ExposedFailures: exposed, Warnings: warnings,
		ReservedBps: stream.Base().ReservedBps(), LatencyParts: stream.LatencyParts,
		Generation: stream.Newest().Number, BaseGeneration: stream.Base().Number,
		ETag: stream.FormatETag(), SuspendedReceivers: stream.SuspendedReceivers, PreemptedBy: stream.PreemptedBy, PreemptAt: stream.PreemptAt,
	}
	document.Input, document.BackupInput, document.Outputs = "", "", nil
	document.SuspendedSelectors = stream.SuspendedSelectors
	document.TakenSites = slices.Sorted(maps.Keys(stream.TakenSites))
	document.LatencyMs = new(stream.LatencyMs())
	if document.SourceMode == api.SourceModeMerge && document.MaxSkewMs == nil {
		document.MaxSkewMs = new(float64(api.DefaultMaxSkewMs))
	}
	// An update does not replace the plan of a pre-empted stream.
	if stream.Base().Plan.Hitless && stream.Newest().Plan.Hitless && !stream.IsPreempted() {
		document.Protection = api.ProtectionHitless // also where the planner chose it
	}
	if unreached := s.listCutOffReceivers(stream); len(unreached) > 0 {
		document.Warnings = append(document.Warnings, "failures have cut off "+strings.Join(unreached, ", "))
	}
	if err := stream.Base().Plan.CheckSourceSites(s.graph); err != nil {
		document.Warnings = append(document.Warnings, "the plan predates a pairing of its gateways; delete the stream and create it again: "+err.Error())
	}
	if link, found := stream.Base().Plan.FindBackupOnlyLink(s.graph); found {
		document.Warnings = append(document.Warnings, "the primary tree crosses the backup_only link "+s.graph.LinkID(link)+" until another path is in service and has capacity")
	}
	if s.MustRaiseReservation(stream) {
		missingBps := stream.Base().ComputeMissingBps()
		document.Warnings = append(document.Warnings, fmt.Sprintf("an earlier release reserved %d bit/s too little; the reservation rises once its links have that capacity", missingBps))
	}
	for _, generation := range stream.ListTargets() {
		document.Warnings = append(document.Warnings, s.CheckTiming(stream, generation).Warnings...)
	}
	if stream.ReplanRefusal != "" && s.unavailable.Intersects(stream.Newest().Plan) {
		document.Warnings = append(document.Warnings, "no plan avoids what is down or drained: "+stream.ReplanRefusal)
	} else if stream.ReplanRefusal != "" && stream.Base().IsExposed {
		document.Warnings = append(document.Warnings, "the last attempt at a better plan failed: "+stream.ReplanRefusal)
	}
	return document
}

func redactOutputs(outputs map[string]api.URLList) map[string]api.URLList {
	if len(outputs) == 0 {
		return outputs
	}
	redacted := make(map[string]api.URLList, len(outputs))
	for site, urls := range outputs {
		for _, url := range urls {
			redacted[site] = append(redacted[site], endpoint.Redact(url))
		}
	}
	return redacted
}
