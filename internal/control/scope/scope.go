// Package scope decides what a scoped token may see and change, and removes everything else from the API's
// documents. It does no I/O and reads no clock.
//
// A token sees a stream that matches its stream selectors, or without those, one that its sites send or receive.
// It controls a stream that it sees if all of that stream's sites are its own and the priority is within its limit.
// Any other stream that it sees is shared: the token sees and edits only its own sites of that one.
package scope

import (
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Scope is the scope of one token on one topology. It is immutable.
// A nil *Scope is that of a token without limits, and every method accepts it.
type Scope struct {
	token  api.Token
	limits api.TokenScope
	graph  *topology.Graph
	// ownIDs holds the ids of the selected sites and of their gateways. It is nil if the scope has all sites.
	ownIDs map[string]bool
}

// New returns nil if token has no scope.
func New(token api.Token, graph *topology.Graph) *Scope {
	if token.Scope == nil {
		return nil
	}
	s := &Scope{token: token, limits: *token.Scope, graph: graph}
	if s.limits.Sites == nil {
		return s
	}
	s.ownIDs = map[string]bool{}
	for _, selector := range s.limits.Sites {
		for _, site := range selectSites(graph, selector) {
			s.ownIDs[graph.Site(site).ID] = true
			for _, gateway := range graph.Gateways(site) {
				s.ownIDs[graph.NodeID(gateway)] = true
			}
		}
	}
	return s
}

func isLabelSelector(selector string) bool { return strings.Contains(selector, "=") }

func selectSites(graph *topology.Graph, selector string) (sites []topology.SiteIndex) {
	if site, found := graph.FindSite(selector); found {
		return []topology.SiteIndex{site}
	}
	for site := topology.SiteIndex(0); isLabelSelector(selector) && int(site) < graph.SiteCount(); site++ {
		if matchesSite(graph.Site(site), selector) {
			sites = append(sites, site)
		}
	}
	return sites
}

func matchesSite(site api.TopologyNode, selector string) bool {
	return site.ID == selector || (isLabelSelector(selector) && label.MatchAll(site.Labels, []string{selector}))
}

func matchesStream(id string, labels map[string]string, selector string) bool {
	if isLabelSelector(selector) {
		return label.MatchAll(labels, []string{selector})
	}
	prefix, isPrefix := strings.CutSuffix(selector, "*")
	return id == selector || (isPrefix && strings.HasPrefix(id, prefix))
}

// IsSelective reports whether the scope hides anything.
func (s *Scope) IsSelective() bool { return s != nil && s.limits.IsSelective() }

// HasAllSites reports whether the scope has no site selectors.
func (s *Scope) HasAllSites() bool { return s == nil || s.ownIDs == nil }

// HasSite reports whether the site or gateway with the given id is within the scope.
func (s *Scope) HasSite(id string) bool { return s.HasAllSites() || s.ownIDs[id] }

// SeesStream reports whether the stream with the given id and specification is within the scope.
func (s *Scope) SeesStream(id string, spec *api.StreamSpec) bool {
	if s == nil || s.limits.Streams == nil {
		return s.hasEndpoint(spec)
	}
	return slices.ContainsFunc(s.limits.Streams, func(selector string) bool { return matchesStream(id, spec.Labels, selector) })
}

// hasEndpoint reports whether a site of the scope sends or receives the stream.
func (s *Scope) hasEndpoint(spec *api.StreamSpec) bool {
	return s.HasSite(spec.Source) || s.HasSite(spec.BackupSource) || slices.ContainsFunc(spec.Receivers, s.HasSite)
}

// HasSources reports whether the stream's source and any backup source are within the scope.
func (s *Scope) HasSources(spec *api.StreamSpec) bool {
	return s.HasSite(spec.Source) && (spec.BackupSource == "" || s.HasSite(spec.BackupSource))
}

// HasAllEndpoints reports whether every site that sends or receives the stream is within the scope.
func (s *Scope) HasAllEndpoints(stream *state.Definition) bool {
	return s.HasAllSites() || (s.HasSources(&stream.Spec) && !slices.ContainsFunc(stream.ListAllReceivers(), s.lacksSite))
}

func (s *Scope) lacksSite(id string) bool { return !s.HasSite(id) }

func (s *Scope) allowsPriority(priority int) bool {
	return s == nil || s.limits.MaxPriority == nil || priority <= *s.limits.MaxPriority
}

// ControlsStream reports whether the token may change any field of the stream, displace it and delete it.
func (s *Scope) ControlsStream(id string, stream *state.Definition) bool {
	return s.SeesStream(id, &stream.Spec) && s.HasAllEndpoints(stream) && s.allowsPriority(stream.Spec.Priority)
}

// MayEditSites reports whether the token may change what its own sites send to the stream and receive from it.
func (s *Scope) MayEditSites(id string, spec *api.StreamSpec) bool {
	return s.SeesStream(id, spec) && (!s.HasAllSites() || s.allowsPriority(spec.Priority))
}

// SelectSites returns those of ids that are within the scope.
func (s *Scope) SelectSites(ids []string) []string {
	selected := []string{}
	for _, id := range ids {
		if s.HasSite(id) {
			selected = append(selected, id)
		}
	}
	return selected
}

// HasLink reports whether link is an access link of a site that the scope names.
func (s *Scope) HasLink(link api.TopologyLink) bool {
	return !s.IsSelective() || s.ownIDs[link.A] || s.ownIDs[link.B]
}
