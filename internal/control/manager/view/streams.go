package view

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxListedNodeCount bounds the sites of a condition in a StreamPage.
const maxListedNodeCount = 8

// StreamFilter selects streams. An empty field matches every stream.
type StreamFilter struct {
	// Labels holds "key" and "key=value" selectors, which must all match.
	Labels []string
	// Site is the source or a receiver.
	Site string
	// State is an api.StreamState, or the api.EndpointState of the input.
	State string
	// From and To select the streams that are on air at some time between them.
	From, To time.Time
	// After and Limit select at most Limit of the other fields' matches whose ids follow After.
	After string
	Limit int

	// isVisible, unless nil, selects the streams of a token's scope.
	isVisible func(*state.Stream) bool
}

// IterateStreams yields the streams that match filter, in order of id, and holds only a few of their documents
// at a time. A summary omits the plans, the PIDs and the status of each receiver.
func (v View) IterateStreams(filter StreamFilter, isSummary bool) iter.Seq[api.Stream] {
	describeStream := v.DescribeStream
	if isSummary {
		describeStream = func(stream *state.Stream) api.Stream {
			summary := v.addMeasurements(v.State.SummarizeStream(stream), stream)
			for _, input := range [...]*api.InputStatus{summary.InputStatus, summary.BackupInputStatus} {
				if input != nil {
					input.TransportStream = nil
				}
			}
			return summary
		}
	}
	return v.iterateDocuments(filter, describeStream)
}

func (v View) iterateDocuments(filter StreamFilter, describeStream func(*state.Stream) api.Stream) iter.Seq[api.Stream] {
	const streamsPerChunk = 32
	return func(yield func(api.Stream) bool) {
		for chunk := range slices.Chunk(v.selectStreams(filter), streamsPerChunk) {
			for _, stream := range convertInParallel(chunk, describeStream) {
				if !yield(stream) {
					return
				}
			}
		}
	}
}

func (v View) selectStreams(filter StreamFilter) (matches []*state.Stream) {
	for _, stream := range v.State.ListStreams() {
		if filter.Limit > 0 && len(matches) == filter.Limit {
			break
		}
		if stream.ID > filter.After && filter.overlapsPeriod(&stream.Spec) && v.matchesFilter(stream, filter) {
			matches = append(matches, stream)
		}
	}
	return matches
}

func (f StreamFilter) overlapsPeriod(spec *api.StreamSpec) bool {
	return (f.To.IsZero() || spec.StartAt.Before(f.To)) && (spec.EndAt.IsZero() || spec.EndAt.After(f.From))
}

// SummarizeStreams returns the summary of every stream without its URLs, in order of id.
func (v View) SummarizeStreams() []api.Stream {
	return convertInParallel(v.State.ListStreams(), func(stream *state.Stream) api.Stream {
		return v.addMeasurements(v.State.SummarizeWithoutURLs(stream), stream)
	})
}

// DescribeStream returns the document of stream with its plan and its on-air status.
func (v View) DescribeStream(stream *state.Stream) api.Stream {
	document := v.State.DescribeStream(stream)
	document.ReceiverStatus = map[string]api.ReceiverStatus{}
	if !stream.IsActive {
		if pending := v.health.ListPendingNodes(stream); len(pending) > 0 {
			document.Warnings = append(document.Warnings, fmt.Sprintf("nodes that have not confirmed the plan (%d): %s", len(pending), idlist.Format(pending)))
		}
	}
	return v.addMeasurements(document, stream)
}

// addMeasurements fills document.ReceiverStatus only if that map exists.
func (v View) addMeasurements(document api.Stream, stream *state.Stream) api.Stream {
	verdicts, delivered := v.judgeDelivery(stream)
	verdicts.addInputStatuses(&document)
	if document.ReceiverStatus != nil {
		v.judgeSites(verdicts)
		delivered = v.summarizeSites(verdicts) // The cache may be newer than the statuses.
	}
	document.OnAirReceiverCount, document.ErroredReceiverCounts = delivered.onAirCount, delivered.erroredCounts
	for _, site := range verdicts.sites {
		status := verdicts.buildReceiverStatus(site.selectReportedGateway())
		for _, gateway := range site.gateways {
			if gateway.status.State != "" {
				document.ReceiverStatus[gateway.measured.id] = verdicts.buildReceiverStatus(&gateway)
			}
		}
		if status.State != "" {
			document.ReceiverStatus[site.id] = status
		}
	}
	return document
}

func (s *streamVerdict) addInputStatuses(document *api.Stream) {
	for _, input := range s.inputs {
		if input.status != nil && input.status.Warning != "" {
			document.Warnings = append(document.Warnings, input.status.Warning)
		}
	}
	if document.InputStatus = s.inputs[0].status; len(s.inputs) > 1 {
		document.BackupInputStatus = s.inputs[1].status
	}
	if document.HasDeadStandby() {
		document.Warnings = append(document.Warnings, "only one of the two inputs is on air, so the stream has no standby")
	}
}

// selectReportedGateway returns the gateway whose measurements stand for the site. Among equal verdicts, that is the one that sends the site's outputs.
func (s *siteVerdict) selectReportedGateway() *receiverVerdict {
	hasStandbyOutput := func(gateway *receiverVerdict) bool {
		return slices.ContainsFunc(gateway.status.Outputs, func(output api.OutputStatus) bool { return output.IsStandby })
	}
	for index := range s.gateways {
		if other := &s.gateways[index]; hasStandbyOutput(&s.receiverVerdict) && other.Verdict == s.Verdict && len(other.status.Outputs) > 0 && !hasStandbyOutput(other) {
			return other
		}
	}
	return &s.receiverVerdict
}

// buildReceiverStatus joins a gateway's status, which says only that messages reach it, with the verdict.
func (s *streamVerdict) buildReceiverStatus(receiver *receiverVerdict) api.ReceiverStatus {
	status := receiver.status
	if status.Cause, status.CauseDetail = receiver.Cause, ""; receiver.Cause == "" || receiver.Cause == api.CauseSuspended || receiver.Cause == api.CausePreempted {
		status.FaultMs = 0
	} else {
		status.CauseDetail = endpoint.RedactStreamIDs(s.findOrigin(receiver).detail)
	}
	switch {
	case status.State == "":
	case receiver.Cause == api.CauseSuspended, classifyOutputs(status.Outputs).isTaken:
		status.State = api.EndpointWaiting
	// A stream without any output is for native receivers, which connect when they see it on air.
	case receiver.Cause == api.CauseOutputFailed, receiver.Cause == api.CauseNoOutput && len(s.stream.Spec.Outputs) > 0:
		status.State, status.Error = api.EndpointFailed, cmp.Or(status.Error, status.CauseDetail)
	case receiver.State == verdict.OffAir:
		status.State = api.EndpointLost
	}
	return status
}

func (v View) matchesFilter(stream *state.Stream, filter StreamFilter) bool {
	if !label.MatchAll(stream.Spec.Labels, filter.Labels) || (filter.isVisible != nil && !filter.isVisible(stream)) {
		return false
	}
	isInPlan := func(gateway topology.NodeIndex) bool {
		_, found := stream.Base().Plan.FindNode(gateway)
		return found
	}
	if filter.Site != "" && !slices.ContainsFunc(v.State.Graph().FindGateways(filter.Site), isInPlan) {
		return false
	}
	switch api.StreamState(filter.State) {
	case "":
		return true
	case api.StreamScheduled, api.StreamInstalling, api.StreamActive, api.StreamPreempted:
		return stream.GetState() == api.StreamState(filter.State)
	}
	input := v.judgeInputs(stream).source.status
	return input != nil && input.State == api.EndpointState(filter.State)
}
