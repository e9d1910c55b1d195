package view

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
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
	if input, isReported := v.getInputStatus(stream); isReported {
		document.InputStatus = &input
		if input.Warning != "" {
			document.Warnings = append(document.Warnings, input.Warning)
		}
	}
	for _, site := range stream.Spec.Receivers {
		status, isReported := v.getReceiverStatus(stream, site)
		if isReported && document.ReceiverStatus != nil {
			document.ReceiverStatus[site] = status
		}
		if status.State == api.EndpointOnAir {
			document.OnAirReceiverCount++
		}
	}
	return document
}

func (v View) getInputStatus(stream *state.Stream) (api.InputStatus, bool) {
	source := stream.Base().Plan.Source
	if v.health.GetNodeHealth(source) == api.HealthDown {
		return api.InputStatus{State: api.EndpointLost, Error: gatewayDownError}, true
	}
	status, isReported := v.getMeasurements(source).Inputs[stream.Number]
	return status, isReported
}

func (v View) getReceiverStatus(stream *state.Stream, site string) (api.ReceiverStatus, bool) {
	receiver, _ := v.State.Graph().FindNode(site)
	if v.health.GetNodeHealth(receiver) == api.HealthDown {
		return api.ReceiverStatus{State: api.EndpointLost, Error: gatewayDownError, Path: "none"}, true
	}
	status, isReported := v.getMeasurements(receiver).Receivers[stream.Number]
	return status, isReported
}

func (v View) matchesFilter(stream *state.Stream, filter StreamFilter) bool {
	for _, selector := range filter.Labels {
		key, expected, hasValue := strings.Cut(selector, "=")
		if value, found := stream.Spec.Labels[key]; !found || (hasValue && value != expected) {
			return false
		}
	}
	if filter.Site != "" && filter.Site != stream.Spec.Source && !slices.Contains(stream.Spec.Receivers, filter.Site) {
		return false
	}
	switch api.StreamState(filter.State) {
	case "":
		return true
	case api.StreamActive:
		return stream.IsActive
	case api.StreamInstalling:
		return !stream.IsActive
	}
	input, _ := v.getInputStatus(stream)
	return input.State == api.EndpointState(filter.State)
}
