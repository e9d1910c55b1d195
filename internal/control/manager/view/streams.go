package view

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	gatewayDownError = "the gateway is down"
	// maxListedNodeCount bounds the ids in a warning.
	maxListedNodeCount = 8
)

// StreamFilter selects streams. An empty field matches every stream.
type StreamFilter struct {
	// Labels holds "key" and "key=value" selectors, which must all match.
	Labels []string
	// Site is the source or a receiver.
	Site string
	// State is an api.StreamState, or the api.EndpointState of the input.
	State string
}

// ListStreams returns the streams that match filter, in order of id. A summary
// omits the plans and the status of each receiver.
func (v View) ListStreams(filter StreamFilter, isSummary bool) []api.Stream {
	documents := []api.Stream{}
	for _, stream := range v.State.ListStreams() {
		switch {
		case !v.matchesFilter(stream, filter):
		case isSummary:
			documents = append(documents, v.addMeasurements(v.State.SummarizeStream(stream), stream))
		default:
			documents = append(documents, v.DescribeStream(stream))
		}
	}
	return documents
}

// DescribeStream returns the document of stream with its plan and its on-air status.
func (v View) DescribeStream(stream *state.Stream) api.Stream {
	document := v.State.DescribeStream(stream)
	document.ReceiverStatus = map[string]api.ReceiverStatus{}
	if !stream.IsActive {
		if pending := v.health.ListPendingNodes(stream); len(pending) > 0 {
			listed := strings.Join(pending[:min(len(pending), maxListedNodeCount)], ", ")
			document.Warnings = append(document.Warnings, fmt.Sprintf("nodes that have not confirmed the plan (%d): %s", len(pending), listed))
		}
	}
	return v.addMeasurements(document, stream)
}

// addMeasurements fills document.ReceiverStatus only if that map exists.
func (v View) addMeasurements(document api.Stream, stream *state.Stream) api.Stream {
	v.addInputStatuses(&document, stream)
	for _, site := range stream.Spec.Receivers {
		if v.addReceiverStatuses(document.ReceiverStatus, stream, site).State == api.EndpointOnAir {
			document.OnAirReceiverCount++
		}
	}
	return document
}

func (v View) addInputStatuses(document *api.Stream, stream *state.Stream) {
	getStatus := func(gateway topology.NodeIndex, statuses map[uint32]api.InputStatus) *api.InputStatus {
		switch status, isReported := statuses[stream.Number]; {
		case v.health.GetNodeHealth(gateway) == api.HealthDown:
			return &api.InputStatus{State: api.EndpointLost, Error: gatewayDownError}
		case isReported:
			if status.Warning != "" {
				document.Warnings = append(document.Warnings, status.Warning)
			}
			return &status
		}
		return nil
	}
	source, backup := v.State.Graph().ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	if document.InputStatus = getStatus(source, v.getMeasurements(source).Inputs); backup != topology.NoNode {
		document.BackupInputStatus = getStatus(backup, v.getMeasurements(backup).BackupInputs)
	}
	if document.HasDeadStandby() {
		document.Warnings = append(document.Warnings, "only one of the two inputs is on air, so the stream has no standby")
	}
}

// addReceiverStatuses stores the status of each gateway of site in statuses, which may be nil. The
// site itself gets that of a gateway that is on air, if possible the one that sends its outputs.
func (v View) addReceiverStatuses(statuses map[string]api.ReceiverStatus, stream *state.Stream, site string) (best api.ReceiverStatus) {
	graph := v.State.Graph()
	for _, gateway := range graph.FindGateways(site) {
		status, isReported := v.getMeasurements(gateway).Receivers[stream.Number]
		if v.health.GetNodeHealth(gateway) == api.HealthDown {
			status = api.ReceiverStatus{State: api.EndpointLost, Error: gatewayDownError, Path: "none"}
		} else if !isReported {
			continue
		}
		isBestStandby := slices.ContainsFunc(best.Outputs, func(output api.OutputStatus) bool { return output.IsStandby })
		if best.State != api.EndpointOnAir || (status.State == api.EndpointOnAir && isBestStandby) {
			best = status
		}
		if statuses != nil {
			statuses[graph.NodeID(gateway)], statuses[site] = status, best
		}
	}
	return best
}

func (v View) matchesFilter(stream *state.Stream, filter StreamFilter) bool {
	if !label.MatchAll(stream.Spec.Labels, filter.Labels) {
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
	var document api.Stream
	v.addInputStatuses(&document, stream)
	input := document.GetLiveInputStatus()
	return input != nil && input.State == api.EndpointState(filter.State)
}
