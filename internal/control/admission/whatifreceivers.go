package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// listCutOffSites returns, by stream id, the receiving sites that the stream reaches now and would not reach during outage.
func listCutOffSites(current *state.State, outage *coverage.Outage) map[string][]string {
	cutOff := map[string][]string{}
	for _, stream := range current.ListStreams() {
		if unreached := listUnreachedSites(current.Graph(), stream, outage); len(unreached) > 0 {
			cutOff[stream.ID] = subtractIDs(unreached, listUnreachedSites(current.Graph(), stream, current.Outage()))
		}
	}
	return cutOff
}

// listUnreachedSites returns the receiving sites of stream that no live source reaches during outage, at any of their gateways.
func listUnreachedSites(graph *topology.Graph, stream *state.Stream, outage *coverage.Outage) []string {
	base, routes := stream.Base().Plan, routing{stream.Generations, outage}
	origins := base.ListOrigins(graph)
	return slices.DeleteFunc(slices.Clone(stream.Spec.Receivers), func(siteID string) bool {
		return slices.ContainsFunc(graph.FindGateways(siteID), func(gateway topology.NodeIndex) bool {
			hasPath := func(origin topology.NodeIndex) bool { return routes.hasPath(origin, gateway) }
			return !outage.ContainsNode(gateway) && slices.ContainsFunc(origins, hasPath)
		})
	})
}

// predictReconnections makes the Reconciler's first decisions after outage on a copy of the state, and fills in their results.
func predictReconnections(in Input, outage *coverage.Outage, cutOff map[string][]string, prediction *api.WhatIf) error {
	initial, driver := in.State, newDriverOnCopy(in)
	change := &state.OutageChange{Down: outage.IDs(), UncoveredArcs: map[uint32][]topology.ArcIndex{}}
	for _, stream := range initial.ListReservedStreams() {
		change.UncoveredArcs[stream.Number] = stream.UncoveredArcs
	}
	if err := driver.commitRequest(CommandFunc(func(Input) *state.Command { return &state.Command{Outage: change} })); err != nil {
		return err
	}
	for _, stream := range listByUrgency(initial, false) {
		if len(cutOff[stream.ID]) > 0 && len(listCutOffReceivers(driver.State(), stream.Base().Plan, stream.Generations)) > 0 {
			if err := driver.commitRequest(ReplanStream{ID: stream.ID, IsCutOff: true}); err != nil {
				return err
			}
		}
	}
	prediction.Restored = []api.WhatIfReceivers{}
	prediction.Dark = []api.WhatIfReceivers{}
	prediction.PreemptedStreams = []string{}
	for _, stream := range driver.State().ListStreams() {
		var restored []string
		if stream.IsPreempted() && !initial.FindStream(stream.ID).IsPreempted() {
			prediction.PreemptedStreams = append(prediction.PreemptedStreams, stream.ID)
		} else if len(cutOff[stream.ID]) > 0 {
			restored = subtractIDs(cutOff[stream.ID], listUnreachedSites(initial.Graph(), stream, outage))
		}
		if len(restored) > 0 {
			prediction.Restored = append(prediction.Restored, api.WhatIfReceivers{Stream: stream.ID, Receivers: restored})
		}
		if dark := subtractIDs(cutOff[stream.ID], restored); len(dark) > 0 {
			prediction.Dark = append(prediction.Dark, api.WhatIfReceivers{Stream: stream.ID, Receivers: dark})
		}
	}
	return nil
}
