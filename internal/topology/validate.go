package topology

import (
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"

	"github.com/palomar-broadcast/treecast/api"
)

// Limits of a topology.
const (
	DefaultMTU = 1500
	MinMTU     = 1200
	MaxMTU     = 9000

	MaxRelayCount = 2_000
	MaxNodeCount  = 20_000
	MaxLinkCount  = 100_000

	minCapacityMbps = 0.001
	maxCapacityMbps = 100_000_000
	maxDelayMs      = 10_000
)

const (
	sectionManagers = "managers"
	sectionRelays   = "relays"
	sectionSites    = "sites"
	sectionLinks    = "links"
)

// idPattern keeps an id safe as a directory name, a URL path segment and one half of "a:b".
var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// entryError locates a validation error, so that Parse can add the line number.
type entryError struct {
	section string
	index   int
	cause   error
}

func (e *entryError) Error() string { return fmt.Sprintf("%s[%d]: %v", e.section, e.index, e.cause) }

// Validate returns the first error in topology. The error names the entry, the field and the value.
func Validate(topology api.Topology) error {
	if err := validateSize(topology); err != nil {
		return err
	}
	v := validator{sections: map[string]string{}, links: map[[2]string]bool{}}
	if err := validateSection(sectionManagers, topology.Managers, v.validateManager); err != nil {
		return err
	}
	if err := validateSection(sectionRelays, topology.Relays, v.validateNode); err != nil {
		return err
	}
	if err := validateSection(sectionSites, topology.Sites, v.validateNode); err != nil {
		return err
	}
	return validateSection(sectionLinks, topology.Links, v.validateLink)
}

func validateSize(topology api.Topology) error {
	switch nodeCount := len(topology.Relays) + len(topology.Sites); {
	case len(topology.Relays) == 0:
		return errors.New("relays is missing or empty, must list at least one relay")
	case len(topology.Links) == 0:
		return errors.New("links is missing or empty, must list at least one link")
	case len(topology.Relays) > MaxRelayCount:
		return fmt.Errorf("topology has %d relays, the limit is %d", len(topology.Relays), MaxRelayCount)
	case nodeCount > MaxNodeCount:
		return fmt.Errorf("topology has %d relays and sites, the limit is %d", nodeCount, MaxNodeCount)
	case len(topology.Links) > MaxLinkCount:
		return fmt.Errorf("topology has %d links, the limit is %d", len(topology.Links), MaxLinkCount)
	}
	return nil
}

func validateSection[Entry any](section string, entries []Entry, validateEntry func(string, Entry) error) error {
	for index, entry := range entries {
		if err := validateEntry(section, entry); err != nil {
			return &entryError{section: section, index: index, cause: err}
		}
	}
	return nil
}

// validator holds the ids and links seen so far.
type validator struct {
	sections map[string]string // by id
	links    map[[2]string]bool
}

func (v validator) registerID(section, id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("id is %q, must be 1 to 63 ASCII letters, digits, '.', '_' or '-' and start with a letter or digit", id)
	}
	if other, found := v.sections[id]; found {
		return fmt.Errorf("duplicate id %q, already used in %s", id, other)
	}
	v.sections[id] = section
	return nil
}

func (v validator) validateManager(section string, manager api.TopologyManager) error {
	if err := v.registerID(section, manager.ID); err != nil {
		return err
	}
	if err := validateAddress("address", manager.Address); err != nil {
		return err
	}
	return validateAddress("raft_address", manager.RaftAddress)
}

func (v validator) validateNode(section string, node api.TopologyNode) error {
	if err := v.registerID(section, node.ID); err != nil {
		return err
	}
	if node.Latitude != nil && !isInRange(*node.Latitude, -90, 90) {
		return fmt.Errorf("node %s: latitude is %v, must be from -90 to 90", node.ID, *node.Latitude)
	}
	if node.Longitude != nil && !isInRange(*node.Longitude, -180, 180) {
		return fmt.Errorf("node %s: longitude is %v, must be from -180 to 180", node.ID, *node.Longitude)
	}
	return validateAddress("address", node.Address)
}

func (v validator) validateLink(_ string, link api.TopologyLink) error {
	err := v.registerLinkEnds(link)
	if err == nil {
		err = validateLinkProperties(link)
	}
	if err != nil {
		return fmt.Errorf("link %s: %w", formatLinkID(link), err)
	}
	return nil
}

func (v validator) registerLinkEnds(link api.TopologyLink) error {
	ends := [2]string{min(link.A, link.B), max(link.A, link.B)}
	switch {
	case !v.isNode(link.A):
		return fmt.Errorf("a is the unknown id %q, must be a relay or site", link.A)
	case !v.isNode(link.B):
		return fmt.Errorf("b is the unknown id %q, must be a relay or site", link.B)
	case link.A == link.B:
		return fmt.Errorf("a and b are both %q, must differ", link.A)
	case v.sections[link.A] == sectionSites && v.sections[link.B] == sectionSites:
		return errors.New("a and b are both sites, at least one must be a relay")
	case v.links[ends]:
		return errors.New("duplicate link, one entry covers both directions")
	}
	v.links[ends] = true
	return nil
}

func (v validator) isNode(id string) bool {
	return v.sections[id] == sectionRelays || v.sections[id] == sectionSites
}

func validateLinkProperties(link api.TopologyLink) error {
	switch {
	case link.CapacityMbps <= 0:
		return fmt.Errorf("capacity_mbps is %v, must be positive", link.CapacityMbps)
	case !isInRange(link.CapacityMbps, minCapacityMbps, maxCapacityMbps):
		return fmt.Errorf("capacity_mbps is %v, must be from %v to %d", link.CapacityMbps, minCapacityMbps, maxCapacityMbps)
	case !isInRange(link.DelayMs, 0, maxDelayMs):
		return fmt.Errorf("delay_ms is %v, must be from 0 to %d", link.DelayMs, maxDelayMs)
	case link.MTU != 0 && (link.MTU < MinMTU || link.MTU > MaxMTU):
		return fmt.Errorf("mtu is %d, must be from %d to %d", link.MTU, MinMTU, MaxMTU)
	}
	return nil
}

// validateAddress accepts an empty address, because only real deployments have addresses.
func validateAddress(field, address string) error {
	if address == "" {
		return nil
	}
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 {
		return fmt.Errorf("%s is %q, must be host:port with a port from 1 to 65535", field, address)
	}
	return nil
}

func isInRange(value, low, high float64) bool {
	return !math.IsNaN(value) && value >= low && value <= high
}
