package view

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// maxOutputChangeCount bounds api.Output.Next.
const maxOutputChangeCount = 16

// OutputFilter selects outputs. Its zero value selects all.
type OutputFilter struct {
	// Sites holds ids and "KEY=VALUE" selectors, of which any may match.
	Sites []string
	// StreamID selects the outputs that a stream has, carries or will carry.
	StreamID string
}

// outputUse is one stream's URL for an address.
type outputUse struct {
	stream  *state.Stream
	url     string
	address endpoint.Endpoint
	rank    uint64
}

// outputSchedule holds the streams that have one address under one key of their outputs, at any time.
type outputSchedule struct {
	current *state.State
	site    string
	uses    []outputUse
}

// ListOutputs returns the outputs of the streams and sites that limits, which may be nil, sees.
func (v View) ListOutputs(limits *scope.Scope, filter OutputFilter) []api.Output {
	graph := v.State.Graph()
	usesByKey := map[string][]outputUse{}
	for _, stream := range v.State.ListStreams() {
		for key, urls := range stream.Spec.Outputs {
			for _, url := range urls {
				usesByKey[key] = append(usesByKey[key], outputUse{stream: stream, url: url, rank: stream.OutputIntervals[key][url].TakeRank})
			}
		}
	}
	selectors := slices.DeleteFunc(slices.Clone(filter.Sites), func(id string) bool { return !strings.Contains(id, "=") })
	outputs := []api.Output{}
	for _, key := range slices.Sorted(maps.Keys(usesByKey)) {
		gateways := graph.FindGateways(key)
		if gateways == nil || !limits.HasSite(key) {
			continue
		}
		site := graph.Site(graph.NodeSite(gateways[0])).ID
		if len(filter.Sites) > 0 && !slices.Contains(filter.Sites, site) && state.SelectSites(graph, []string{site}, selectors) == nil {
			continue
		}
		for _, uses := range groupByAddress(usesByKey[key]) {
			output, isVisible := outputSchedule{v.State, site, uses}.describeOutput(v.now, limits)
			if key != site {
				output.Gateway = key
			}
			if isVisible && filter.matchesStream(output) {
				outputs = append(outputs, output)
			}
		}
	}
	slices.SortStableFunc(outputs, func(a, b api.Output) int { return cmp.Compare(a.Site, b.Site) })
	return outputs
}

func (f OutputFilter) matchesStream(output api.Output) bool {
	return slices.Contains([]string{"", output.Stream, output.Carries}, f.StreamID) ||
		slices.ContainsFunc(output.Next, func(change api.OutputChange) bool { return change.Stream == f.StreamID })
}

func groupByAddress(uses []outputUse) (groups [][]outputUse) {
	for _, use := range uses {
		use.address, _ = endpoint.ParseOutput(use.url) // Admission has validated it.
		index := slices.IndexFunc(groups, func(group []outputUse) bool { return group[0].address.SharesAddress(use.address) })
		if index < 0 {
			groups = append(groups, []outputUse{use})
		} else {
			groups[index] = append(groups[index], use)
		}
	}
	return groups
}

func isScheduledAt(stream *state.Stream, at time.Time) bool {
	endAt := stream.GetEndAt()
	return !stream.IsDeleted && !stream.IsPreempted() && !stream.Spec.StartAt.After(at) && (endAt.IsZero() || endAt.After(at))
}

// findCarried returns the stream that the output carries at a time, or nil.
func (s outputSchedule) findCarried(at time.Time) *state.Stream {
	var owner *outputUse
	for index, use := range s.uses {
		if isScheduledAt(use.stream, at) && (owner == nil || use.rank > owner.rank) {
			owner = &s.uses[index]
		}
	}
	if owner == nil {
		return nil
	}
	for _, take := range owner.stream.ListSiteTakes(s.site) {
		isDue := take.Phase != state.TakeEnded && !take.StartAt.After(at) && (take.EndAt.IsZero() || take.EndAt.After(at))
		if taker := s.current.FindTaker(take); isDue && taker != nil && isScheduledAt(taker, at) {
			return taker
		}
	}
	return owner.stream
}

// listChangeTimes returns, in order, each time after now at which the result of findCarried may change.
func (s outputSchedule) listChangeTimes(now time.Time) (times []time.Time) {
	for _, use := range s.uses {
		times = append(times, use.stream.Spec.StartAt, use.stream.GetEndAt())
		for _, take := range use.stream.ListSiteTakes(s.site) {
			if taker := s.current.FindTaker(take); taker != nil {
				times = append(times, take.StartAt, take.EndAt, taker.Spec.StartAt, taker.GetEndAt())
			}
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return slices.DeleteFunc(times, func(at time.Time) bool { return !at.After(now) })
}

// describeOutput names the output after the earliest stream of the lowest rank that limits sees. It returns false if there is none.
func (s outputSchedule) describeOutput(now time.Time, limits *scope.Scope) (api.Output, bool) {
	visible := slices.DeleteFunc(slices.Clone(s.uses), func(use outputUse) bool { return !limits.SeesStream(use.stream.ID, &use.stream.Spec) })
	if len(visible) == 0 {
		return api.Output{}, false
	}
	first := slices.MinFunc(visible, func(a, b outputUse) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.stream.Spec.StartAt.Compare(b.stream.Spec.StartAt))
	})
	getID := func(stream *state.Stream) string {
		if stream == nil {
			return ""
		}
		return limits.RedactStreamID(s.current, stream.ID)
	}
	carried := s.findCarried(now)
	output := api.Output{Site: s.site, URL: endpoint.Redact(first.url), Stream: first.stream.ID, Carries: getID(carried)}
	output.IsSuspended = carried != nil && slices.Contains(carried.SuspendedReceivers, s.site)
	for _, at := range s.listChangeTimes(now) {
		if next := s.findCarried(at); next != carried && len(output.Next) < maxOutputChangeCount {
			output.Next = append(output.Next, api.OutputChange{At: at, Stream: getID(next)})
			carried = next
		}
	}
	return output, true
}
