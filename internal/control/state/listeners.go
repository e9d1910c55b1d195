package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// listener is an address that a stream binds at one site.
type listener struct {
	site     string
	endpoint *endpoint.Endpoint
}

// listenerSet is sorted by site.
type listenerSet []listener

func compareListenerSites(a, b listener) int { return strings.Compare(a.site, b.site) }

func collectListeners(graph *topology.Graph, spec api.StreamSpec) listenerSet {
	var listeners listenerSet
	for _, placed := range ListURLs(graph, spec) {
		if parsed, err := endpoint.Parse(placed.URL, placed.Direction); err == nil && parsed.IsListener() {
			listeners = append(listeners, listener{site: graph.NodeID(placed.Gateway), endpoint: &parsed})
		}
	}
	slices.SortStableFunc(listeners, compareListenerSites)
	return listeners
}

// CheckListeners returns an error if spec binds one address twice, or one that a stream other than streamID binds at the same time.
// It ignores deleted streams, for which there is ListOutputHolders.
func (s *State) CheckListeners(streamID string, spec api.StreamSpec) error {
	return s.checkListenerSet(streamID, &spec, collectListeners(s.graph, spec))
}

func (s *State) checkListenerSet(streamID string, spec *api.StreamSpec, listeners listenerSet) error {
	for offset, candidate := range listeners {
		if listeners[:offset].conflictsWith(candidate) {
			return fmt.Errorf("the stream listens twice on the address of %s at site %s", candidate.endpoint, candidate.site)
		}
	}
	for _, other := range s.streams {
		if len(listeners) == 0 || other.ID == streamID || other.IsDeleted || !AreConcurrent(spec, &other.Spec) {
			continue
		}
		for _, candidate := range listeners {
			if other.listeners.conflictsWith(candidate) {
				return fmt.Errorf("stream %s already listens on the address of %s at site %s", other.ID, candidate.endpoint, candidate.site)
			}
		}
	}
	return nil
}

func (l listenerSet) conflictsWith(candidate listener) bool {
	offset, _ := slices.BinarySearchFunc(l, candidate, compareListenerSites)
	for ; offset < len(l) && l[offset].site == candidate.site; offset++ {
		if l[offset].endpoint.ConflictsWith(*candidate.endpoint) {
			return true
		}
	}
	return false
}

// ListOutputHolders returns the deleted streams that still drain through an address that spec uses at the same site.
func (s *State) ListOutputHolders(spec api.StreamSpec) []*Stream {
	used := ListURLs(s.graph, spec)
	return slices.DeleteFunc(s.ListDeletedStreams(), func(deleted *Stream) bool {
		return !slices.ContainsFunc(ListOutputURLs(s.graph, deleted.Spec), func(output PlacedURL) bool { return slices.ContainsFunc(used, output.sharesAddress) })
	})
}

// sharesAddress reports whether placed, at the same gateway, binds the address that the output u binds or sends where it sends.
func (u PlacedURL) sharesAddress(placed PlacedURL) bool {
	if placed.Gateway != u.Gateway {
		return false
	}
	output, outputErr := endpoint.ParseOutput(u.URL)
	other, otherErr := endpoint.Parse(placed.URL, placed.Direction)
	hasSameDestination := !output.IsListener() && output.Port != 0 && output.Port == other.Port && output.Host == other.Host
	return outputErr == nil && otherErr == nil && (hasSameDestination || output.ConflictsWith(other))
}
