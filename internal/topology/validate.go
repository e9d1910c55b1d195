package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/label"
)

// Limits of a topology.
const (
	DefaultMTU = 1500
	MinMTU     = 1200
	MaxMTU     = 9000

	MaxRelayCount = 2_000
	MaxNodeCount  = 20_000
	MaxLinkCount  = 100_000

	MaxRiskGroupCount = 10_000
	// maxMembershipCount limits the risk groups of one node or link.
	maxMembershipCount = 64

	minCapacityMbps  = 0.001
	maxCapacityMbps  = 100_000_000
	maxDelayMs       = 10_000
	maxBurstBytes    = 1 << 30
	maxOverheadBytes = 256
	maxDSCP          = 63
)

const (
	sectionManagers   = "managers"
	sectionRelays     = "relays"
	sectionSites      = "sites"
	sectionLinks      = "links"
	sectionGateways   = "gateways"
	sectionRiskGroups = "risk_groups"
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
	v := &validator{sections: map[string]string{}, gatewaySites: map[string]string{}, hasDefaultID: map[[2]string]bool{}}
	if err := validateSection(sectionManagers, topology.Managers, v.validateManager); err != nil {
		return err
	}
	if err := validateSection(sectionRelays, topology.Relays, v.validateRelay); err != nil {
		return err
	}
	if err := validateSection(sectionSites, topology.Sites, v.validateSite); err != nil {
		return err
	}
	if err := validateSection(sectionLinks, topology.Links, v.validateLink); err != nil {
		return err
	}
	return validateSection(sectionSites, topology.Sites, v.validatePairLink)
}

func validateSize(topology api.Topology) error {
	switch nodeCount := len(ListNodes(topology)); {
	case len(topology.Relays) == 0:
		return errors.New("relays is missing or empty, must list at least one relay")
	case len(topology.Links) == 0:
		return errors.New("links is missing or empty, must list at least one link")
	case len(topology.Relays) > MaxRelayCount:
		return fmt.Errorf("topology has %d relays, the limit is %d", len(topology.Relays), MaxRelayCount)
	case nodeCount > MaxNodeCount:
		return fmt.Errorf("topology has %d relays and gateways, the limit is %d", nodeCount, MaxNodeCount)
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
	// gatewaySites maps the id of each gateway to that of its site.
	gatewaySites map[string]string
	// hasDefaultID has an entry for the sorted ends of each link.
	hasDefaultID   map[[2]string]bool
	riskGroupCount int
}

func (v *validator) registerID(section, id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("id is %q, must be 1 to 63 ASCII letters, digits, '.', '_' or '-' and start with a letter or digit", id)
	}
	if other, found := v.sections[id]; found {
		return fmt.Errorf("duplicate id %q, already used in %s", id, other)
	}
	v.sections[id] = section
	return nil
}

func (v *validator) validateManager(section string, manager api.TopologyManager) error {
	if err := v.registerID(section, manager.ID); err != nil {
		return err
	}
	if err := validateAddress("address", manager.Address); err != nil {
		return err
	}
	return validateAddress("raft_address", manager.RaftAddress)
}

func (v *validator) validateNode(section string, node api.TopologyNode) error {
	if err := v.registerID(section, node.ID); err != nil {
		return err
	}
	if node.Latitude != nil && !isInRange(*node.Latitude, -90, 90) {
		return fmt.Errorf("node %s: latitude is %v, must be from -90 to 90", node.ID, *node.Latitude)
	}
	if node.Longitude != nil && !isInRange(*node.Longitude, -180, 180) {
		return fmt.Errorf("node %s: longitude is %v, must be from -180 to 180", node.ID, *node.Longitude)
	}
	return cmp.Or(validateAddress("address", node.Address), validateThroughput(node), v.registerRiskGroups(node.RiskGroups))
}

func (v *validator) validateRelay(section string, relay api.TopologyNode) error {
	return cmp.Or(v.validateNode(section, relay), rejectSiteFields(relay))
}

func rejectSiteFields(node api.TopologyNode) error {
	if len(node.Labels) > 0 || len(node.Gateways) > 0 {
		return fmt.Errorf("node %s: only a site may have labels or gateways", node.ID)
	}
	return nil
}

func (v *validator) validateSite(section string, site api.TopologyNode) error {
	switch err := cmp.Or(v.validateNode(section, site), label.Validate(site.Labels)); {
	case err != nil:
		return err
	case site.Gateways == nil:
		v.gatewaySites[site.ID] = site.ID
	case len(site.Gateways) == 0 || len(site.Gateways) > 2:
		return fmt.Errorf("site %s: gateways has %d entries, must have 1 or 2", site.ID, len(site.Gateways))
	case site.Address != "":
		return fmt.Errorf("site %s: address is %q, but with gateways each gateway has its own", site.ID, site.Address)
	}
	for index, gateway := range site.Gateways {
		// One gateway may keep the site's id, so that a site can become a pair while it is on air.
		if gateway.ID == site.ID && v.gatewaySites[gateway.ID] == "" {
			delete(v.sections, site.ID)
		}
		if err := cmp.Or(v.validateNode(sectionGateways, gateway), rejectSiteFields(gateway)); err != nil {
			return fmt.Errorf("site %s: gateways[%d]: %w", site.ID, index, err)
		}
		v.gatewaySites[gateway.ID] = site.ID
	}
	return nil
}

func (v *validator) registerRiskGroups(names []string) error {
	if len(names) > maxMembershipCount {
		return fmt.Errorf("risk_groups has %d entries, must have at most %d", len(names), maxMembershipCount)
	}
	for _, name := range names {
		if v.sections[name] == sectionRiskGroups {
			continue
		}
		if err := v.registerID(sectionRiskGroups, name); err != nil {
			return fmt.Errorf("risk_groups: %w", err)
		}
		if v.riskGroupCount++; v.riskGroupCount > MaxRiskGroupCount {
			return fmt.Errorf("risk_groups: %q exceeds the limit of %d groups in a topology", name, MaxRiskGroupCount)
		}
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
