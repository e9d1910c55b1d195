package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// listener is an address that a stream binds at one site.
type listener struct {
	site     string
	endpoint *endpoint.Endpoint
}

// listenerSet is sorted by site.
type listenerSet []listener

func compareListenerSites(a, b listener) int { return strings.Compare(a.site, b.site) }

func collectListeners(spec api.StreamSpec) listenerSet {
	var listeners listenerSet
	addListener := func(site, url string, direction endpoint.Direction) {
		if parsed, err := endpoint.Parse(url, direction); err == nil && parsed.IsListener() {
			listeners = append(listeners, listener{site: site, endpoint: &parsed})
		}
	}
	if spec.Input != "" {
		addListener(spec.Source, spec.Input, endpoint.Input)
	}
	for site, urls := range spec.Outputs {
		for _, url := range urls {
			addListener(site, url, endpoint.Output)
		}
	}
	slices.SortStableFunc(listeners, compareListenerSites)
	return listeners
}

// CheckListeners returns an error if spec binds one address twice, or one that a stream other than streamID binds.
// It ignores deleted streams, for which there is ListOutputHolders.
func (s *State) CheckListeners(streamID string, spec api.StreamSpec) error {
	return s.checkListenerSet(streamID, collectListeners(spec))
}

func (s *State) checkListenerSet(streamID string, listeners listenerSet) error {
	for offset, candidate := range listeners {
		if listeners[:offset].conflictsWith(candidate) {
			return fmt.Errorf("the stream listens twice on the address of %s at site %s", candidate.endpoint, candidate.site)
		}
		for _, other := range s.streams {
			if other.listeners.conflictsWith(candidate) && other.ID != streamID && !other.IsDeleted {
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
	return slices.DeleteFunc(s.ListDeletedStreams(), func(deleted *Stream) bool {
		for site, urls := range deleted.Spec.Outputs {
			if slices.ContainsFunc(urls, func(url string) bool { return usesOutputAddress(spec, site, url) }) {
				return false
			}
		}
		return true
	})
}

// usesOutputAddress reports whether spec, at site, binds the address that outputURL binds or sends where it sends.
func usesOutputAddress(spec api.StreamSpec, site, outputURL string) bool {
	sharesAddress := func(url string, direction endpoint.Direction) bool {
		output, outputErr := endpoint.ParseOutput(outputURL)
		other, otherErr := endpoint.Parse(url, direction)
		hasSameDestination := !output.IsListener() && output.Port != 0 && output.Port == other.Port && output.Host == other.Host
		return outputErr == nil && otherErr == nil && (hasSameDestination || output.ConflictsWith(other))
	}
	return (site == spec.Source && sharesAddress(spec.Input, endpoint.Input)) ||
		slices.ContainsFunc(spec.Outputs[site], func(url string) bool { return sharesAddress(url, endpoint.Output) })
}
