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
func (s *State) CheckListeners(streamID string, spec api.StreamSpec) error {
	return s.checkListenerSet(streamID, collectListeners(spec))
}

func (s *State) checkListenerSet(streamID string, listeners listenerSet) error {
	for offset, candidate := range listeners {
		if listeners[:offset].conflictsWith(candidate) {
			return fmt.Errorf("the stream listens twice on the address of %s at site %s", candidate.endpoint, candidate.site)
		}
		for _, other := range s.streams {
			if other.listeners.conflictsWith(candidate) && other.ID != streamID {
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
