package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// PlacedURL is an input or an output at one gateway. An output of a site with a pair is at both.
type PlacedURL struct {
	Gateway   topology.NodeIndex
	URL       string
	Direction endpoint.Direction
	// OutputKey is the key of an output in api.StreamSpec.Outputs.
	OutputKey string
}

// ListInputURLs returns the input and the backup input of spec, if they have URLs.
func ListInputURLs(graph *topology.Graph, spec api.StreamSpec) []PlacedURL {
	source, backup := graph.ResolveSources(spec.Source, spec.BackupSource)
	return slices.DeleteFunc([]PlacedURL{{source, spec.Input, endpoint.Input, ""}, {backup, spec.BackupInput, endpoint.Input, ""}}, func(input PlacedURL) bool {
		return input.URL == "" || input.Gateway == topology.NoNode
	})
}

// ListOutputURLs returns the outputs of spec, in order of their keys.
func ListOutputURLs(graph *topology.Graph, spec api.StreamSpec) (outputs []PlacedURL) {
	for _, id := range slices.Sorted(maps.Keys(spec.Outputs)) {
		for _, gateway := range graph.FindGateways(id) {
			for _, url := range spec.Outputs[id] {
				outputs = append(outputs, PlacedURL{gateway, url, endpoint.Output, id})
			}
		}
	}
	return outputs
}

// HasOutputsOnlyAtPartner reports whether the other gateway of a pair has output URLs, and gateway has none.
func (s *Stream) HasOutputsOnlyAtPartner(graph *topology.Graph, gateway topology.NodeIndex) bool {
	partner, isPaired := graph.FindPartner(gateway)
	outputs := s.Spec.Outputs
	return isPaired && len(outputs[graph.NodeID(partner)]) > 0 && len(outputs[graph.NodeID(gateway)])+len(outputs[graph.Site(graph.NodeSite(gateway)).ID]) == 0
}

// ListURLs returns the inputs and then the outputs of spec.
func ListURLs(graph *topology.Graph, spec api.StreamSpec) []PlacedURL {
	return append(ListInputURLs(graph, spec), ListOutputURLs(graph, spec)...)
}

// checkGatewayNames refuses a topology in which the ids of spec no longer name the same gateways.
func checkGatewayNames(from, to *topology.Graph, spec api.StreamSpec) error {
	source, backup := from.ResolveSources(spec.Source, spec.BackupSource)
	nextSource, nextBackup := to.ResolveSources(spec.Source, spec.BackupSource)
	for _, ends := range [...][2]topology.NodeIndex{{source, nextSource}, {backup, nextBackup}} {
		if ends[0] != topology.NoNode && (ends[1] == topology.NoNode || from.NodeID(ends[0]) != to.NodeID(ends[1])) {
			return fmt.Errorf("its source or backup_source would no longer name gateway %s", from.NodeID(ends[0]))
		}
	}
	siteIDs := spec.Receivers
	for _, origin := range [...]topology.NodeIndex{source, backup} {
		if origin != topology.NoNode && from.HasPartner(origin) {
			siteIDs = append(slices.Clip(siteIDs), from.Site(from.NodeSite(origin)).ID)
		}
	}
	for _, id := range siteIDs {
		site, isSite := to.FindSite(id)
		for _, gateway := range from.FindGateways(id) {
			if next, found := to.FindNode(from.NodeID(gateway)); found && (!isSite || to.NodeSite(next) != site) {
				return fmt.Errorf("gateway %s would no longer be at site %s", from.NodeID(gateway), id)
			}
		}
	}
	return nil
}

// ListOmittedGateways returns the ids of the receivers' gateways that are in service but not in p, such as a newly added partner.
// A gateway that is both drained and down is not in service.
func (s *State) ListOmittedGateways(p *plan.Plan) (ids []string) {
	for _, receiver := range p.ListReceivers(s.graph) {
		partner, isPaired := s.graph.FindPartner(receiver)
		if !isPaired || p.IncludesNode(partner) || s.excluded.ContainsNode(partner) {
			continue
		}
		if !s.outage.ContainsNode(partner) || !s.IsElementDrained(s.graph.NodeFailure(partner)) {
			ids = append(ids, s.graph.NodeID(partner))
		}
	}
	return ids
}

// listReceivingPairs returns api.Stream.Gateways.
func (s *State) listReceivingPairs(stream *Stream) (pairs map[string][]string) {
	for _, id := range stream.ListAllReceivers() {
		if gateways := s.graph.FindGateways(id); len(gateways) > 1 {
			if pairs == nil {
				pairs = map[string][]string{}
			}
			pairs[id] = []string{s.graph.NodeID(gateways[0]), s.graph.NodeID(gateways[1])}
		}
	}
	return pairs
}

// addInputs completes the entry of a gateway at the site of one of the stream's sources.
func (s *State) addInputs(entry *nodeapi.Stream, stream *Stream, gateway topology.NodeIndex) {
	base := stream.Base()
	source, backup := s.graph.ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	if !slices.Contains(base.Plan.ListOrigins(s.graph), gateway) {
		return
	}
	if gateway != backup || source == backup {
		entry.Input = &nodeapi.Input{URL: stream.Spec.Input, Revision: stream.InputRevision}
	}
	if gateway == backup {
		entry.BackupInput = &nodeapi.Input{URL: stream.Spec.BackupInput, Revision: stream.BackupInputRevision}
	}
	if backup != topology.NoNode {
		entry.Selection = &nodeapi.SourceSelection{Mode: stream.Spec.SourceMode, Revision: stream.SelectionRevision, SelectsBackup: stream.SelectsBackup}
		if maxSkewMs := stream.Spec.MaxSkewMs; maxSkewMs != nil {
			entry.Selection.MaxSkew = max(ConvertMsToDuration(*maxSkewMs), 1) // zero would mean the default
		}
		if source != backup {
			entry.Selection.ReplayDelay = s.computeReplayDelay(stream)
		}
	}
	if base.Plan.RemoteBackup != nil {
		entry.Partner = s.buildRemotePartner(stream, gateway)
	}
	if !base.Plan.HasBackupSource {
		return
	}
	if entry.Partner = s.buildPartner(gateway); stream.Spec.SourceMode == api.SourceModeMerge {
		// The contribution flows only while the stream does not, so the two share one reservation.
		pairArc, _ := base.Plan.FindSourcePairArc(s.graph)
		route := nodeapi.Route{Generation: 1, ReservedBps: base.ReservedBps()}
		if gateway == source {
			route.PrimaryParent = s.graph.LinkKey(pairArc)
		} else {
			route.PrimaryChildren = []string{s.graph.LinkKey(pairArc.Reverse())}
		}
		entry.ContributionRoutes = []nodeapi.Route{route}
	}
}

// addOutputURLs completes the entry of a receiving gateway. Without its partner in the plan, it sends the site's outputs alone.
func (s *State) addOutputURLs(entry *nodeapi.Stream, stream *Stream, gateway topology.NodeIndex) {
	gatewayID, siteID := s.graph.NodeID(gateway), s.graph.Site(s.graph.NodeSite(gateway)).ID
	if gatewayID != siteID {
		entry.Output.URLs = stream.Spec.Outputs[gatewayID]
	}
	partner, _ := s.graph.FindPartner(gateway)
	switch _, hasPartner := stream.Base().Plan.FindNode(partner); {
	case len(stream.Spec.Outputs[siteID]) == 0:
	case hasPartner:
		entry.Output.SiteURLs, entry.Partner = stream.Spec.Outputs[siteID], s.buildPartner(gateway)
	default:
		entry.Output.URLs = slices.Concat(entry.Output.URLs, []string(stream.Spec.Outputs[siteID]))
	}
}

// listDrainedGateways returns the ids of the gateways that must hand their leases over.
func (s *State) listDrainedGateways() (ids []string) {
	for _, drain := range s.metadata.Drains {
		failure, _ := s.graph.FindFailure(drain.Target)
		for _, element := range s.graph.Elements(failure) {
			if s.graph.IsGatewayFailure(element) && !drain.IsPending {
				ids = append(ids, s.graph.FailureID(element))
			}
		}
	}
	return ids
}
