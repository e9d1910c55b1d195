package view

import (
	"iter"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Reader builds the documents that every token may read. View implements it for the whole cluster.
type Reader interface {
	IterateStreams(filter StreamFilter, isSummary bool) iter.Seq[api.Stream]
	SummarizeStreams() []api.Stream
	DescribeStream(stream *state.Stream) api.Stream
	AssessStream(stream *state.Stream) StreamAssessment
	AssessStreams() []StreamRow
	BuildSchedule(filter ScheduleFilter) Schedule
	BuildStatus() api.Status
	ListAlarms(managers Managers) []api.Alarm
	ListNodes() []api.Node
	ListLinksAt(t time.Time) []api.Link
}

// Restrict returns the reader for a token with limits, which may be nil.
func (v View) Restrict(limits *scope.Scope) Reader {
	if !limits.IsSelective() {
		return v
	}
	narrowed := v
	narrowed.cache = new(Cache)
	return scopedView{whole: v, narrowed: narrowed, scope: limits}
}

// scopedView judges each stream by the scope's receivers alone. Its methods take only streams that the scope sees.
type scopedView struct {
	// narrowed has its own cache, because a narrowed stream has the version of the whole one.
	whole, narrowed View
	scope           *scope.Scope
}

func (s scopedView) seesStream(stream *state.Stream) bool {
	return s.scope.SeesStream(stream.ID, &stream.Spec)
}

func (s scopedView) listStreams() []*state.Stream {
	return s.scope.SelectStreams(s.whole.State.ListStreams())
}

// narrowStream returns what the scope has of stream, and the view that may judge that.
func (s scopedView) narrowStream(stream *state.Stream) (View, *state.Stream) {
	narrowed := s.scope.NarrowStream(s.whole.State, stream)
	if len(narrowed.Spec.Receivers) == len(stream.Spec.Receivers) && len(narrowed.TakenSites) == len(stream.TakenSites) {
		return s.whole, narrowed
	}
	return s.narrowed, narrowed
}

func (s scopedView) DescribeStream(stream *state.Stream) api.Stream {
	v, narrowed := s.narrowStream(stream)
	return s.scope.RedactStream(v.State, stream, v.DescribeStream(narrowed))
}

func (s scopedView) summarizeStream(stream *state.Stream) api.Stream {
	v, narrowed := s.narrowStream(stream)
	return s.scope.RedactStream(v.State, stream, v.addMeasurements(v.State.SummarizeStream(narrowed), narrowed))
}

func (s scopedView) SummarizeStreams() []api.Stream {
	return convertInParallel(s.listStreams(), s.summarizeStream)
}

func (s scopedView) IterateStreams(filter StreamFilter, isSummary bool) iter.Seq[api.Stream] {
	filter.isVisible = s.seesStream
	if isSummary {
		return s.whole.iterateDocuments(filter, s.summarizeStream)
	}
	return s.whole.iterateDocuments(filter, s.DescribeStream)
}

func (s scopedView) AssessStream(stream *state.Stream) StreamAssessment {
	v, narrowed := s.narrowStream(stream)
	result := v.AssessStream(narrowed)
	result.Stream = s.scope.RedactStream(v.State, stream, result.Stream)
	result.Row = s.redactRow(stream, result.Row)
	for index, condition := range result.Inputs {
		result.Inputs[index] = s.redactCondition(stream, condition)
	}
	for id, condition := range result.Receivers {
		result.Receivers[id] = s.redactCondition(stream, condition)
	}
	return result
}

func (s scopedView) AssessStreams() []StreamRow {
	return sortRows(convertInParallel(s.listStreams(), func(stream *state.Stream) StreamRow {
		v, narrowed := s.narrowStream(stream)
		return s.redactRow(stream, v.assessStream(narrowed, nil))
	}))
}

func (s scopedView) redactRow(stream *state.Stream, row StreamRow) StreamRow {
	row.Source = s.scope.RedactElement(row.Source)
	row.Conditions = slices.Clone(row.Conditions)
	for index, condition := range row.Conditions {
		row.Conditions[index] = s.redactCondition(stream, condition)
	}
	return row
}

func (s scopedView) redactCondition(stream *state.Stream, condition Condition) Condition {
	condition.Reason = s.scope.RedactText(condition.Kind, condition.Reason, s.scope.HasSources(&stream.Spec))
	return condition
}

// BuildSchedule has no Steps, which are the load of the whole network.
func (s scopedView) BuildSchedule(filter ScheduleFilter) Schedule {
	return s.whole.buildBookingSchedule(filter)
}

func (s scopedView) BuildStatus() api.Status {
	current, graph := s.whole.State, s.whole.State.Graph()
	status := api.Status{AppliedIndex: current.Position().Index, TopologyVersion: current.TopologyVersion(), ClusterVersion: current.ClusterVersion()}
	for _, stream := range s.listStreams() {
		status.StreamCount++
		if !stream.IsActive {
			status.InstallingStreamCount++
		}
		if !stream.WaivesProtection() && s.scope.SeesExposure(current, stream) {
			status.ExposedStreamCount++
		}
	}
	for _, stream := range s.scope.SelectStreams(current.ListDeletedStreams()) {
		status.DrainingStreams = append(status.DrainingStreams, stream.ID)
	}
	for node := topology.NodeIndex(graph.RelayCount()); int(node) < graph.NodeCount(); node++ {
		if s.scope.HasSite(graph.NodeID(node)) {
			status.Gateways.Add(s.whole.health.GetNodeHealth(node))
		}
	}
	for link := range topology.LinkIndex(graph.LinkCount()) {
		if s.scope.HasLink(graph.Link(link)) {
			health, _ := s.whole.health.GetLinkHealth(link)
			status.Links.Add(health)
		}
	}
	return status
}

func (s scopedView) ListAlarms(Managers) []api.Alarm {
	alarms := alarm.Set{}
	alarms.Add(slices.Concat(convertInParallel(s.listStreams(), func(stream *state.Stream) []api.Alarm {
		v, narrowed := s.narrowStream(stream)
		return v.listStreamAlarms(narrowed)
	})...)...)
	for _, reported := range s.whole.listReportedAlarms() {
		stream := s.whole.State.FindStream(reported.Stream)
		if (stream == nil || s.seesStream(stream)) && s.scope.HasSite(reported.Target) && reported.Kind != api.AlarmInputLost {
			alarms.Add(reported)
		}
	}
	s.whole.addNodeAlarms(alarms)
	s.whole.addLinkAlarms(alarms)
	sorted := alarms.List()
	s.whole.fillStartTimes(sorted)
	visible := []api.Alarm{}
	for _, active := range sorted {
		if redacted, isVisible := s.scope.RedactAlarm(s.whole.State, active); isVisible {
			visible = append(visible, redacted)
		}
	}
	return visible
}

// ListNodes returns the scope's gateways. Only those of sites that the scope names have their load, which other streams share.
func (s scopedView) ListNodes() []api.Node {
	all := s.whole.ListNodes()
	streamCounts := make([]int, len(all))
	for _, stream := range s.listStreams() {
		for _, node := range stream.Base().Plan.Nodes {
			if stream.IsInTables() {
				streamCounts[node.Index]++
			}
		}
	}
	nodes := []api.Node{}
	for index, node := range all {
		if node.Role != api.NodeGateway || !s.scope.HasSite(node.ID) {
			continue
		}
		node.StreamCount = streamCounts[index]
		node.ShedStreams = s.scope.SelectStreamIDs(s.whole.State, node.ShedStreams)
		if s.scope.HasAllSites() {
			node.ReservedBps, node.MeasuredBps, node.PeakBps = 0, 0, 0
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// ListLinksAt returns the access links of the sites that the scope names.
func (s scopedView) ListLinksAt(t time.Time) []api.Link {
	links := []api.Link{}
	for _, link := range s.whole.ListLinksAt(t) {
		if s.scope.HasLink(link.TopologyLink) {
			link.Warnings = nil // They may name other streams.
			links = append(links, link)
		}
	}
	return links
}
