package topology

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
)

func (v *validator) validateLink(_ string, link api.TopologyLink) error {
	err := cmp.Or(
		v.validateLinkEnd("a", link.A), v.validateLinkEnd("b", link.B), v.registerLink(link),
		validateCapacity("capacity_mbps", &link.CapacityMbps), validateCapacity("reverse_capacity_mbps", link.ReverseCapacityMbps),
		validateLinkProperties(link), validateAddress("a_address", link.AAddress), validateAddress("b_address", link.BAddress),
		v.registerRiskGroups(link.RiskGroups),
	)
	if err != nil {
		return fmt.Errorf("link %s: %w", FormatLinkID(link), err)
	}
	return nil
}

func (v *validator) validateLinkEnd(field, id string) error {
	switch {
	case v.sections[id] == sectionRelays || v.gatewaySites[id] != "":
		return nil
	case v.sections[id] == sectionSites:
		return fmt.Errorf("%s is the site %q, must be one of its gateways", field, id)
	}
	return fmt.Errorf("%s is the unknown id %q, must be a relay, a site or a gateway", field, id)
}

func (v *validator) registerLink(link api.TopologyLink) error {
	ends, id := sortEnds(link.A, link.B), GetExplicitID(link)
	switch siteA, siteB := v.gatewaySites[link.A], v.gatewaySites[link.B]; {
	case link.A == link.B:
		return fmt.Errorf("a and b are both %q, must differ", link.A)
	case siteA != "" && siteB != "" && siteA != siteB:
		return errors.New("a and b are both sites, at least one must be a relay")
	case siteA != "" && siteB != "" && link.BackupOnly:
		return errors.New("backup_only is true, but the link between the gateways of a pair is on every primary tree")
	case id == "" && v.hasDefaultID[ends]:
		return errors.New("duplicate link: one entry covers both directions, and a parallel circuit needs an id")
	}
	v.hasDefaultID[ends] = v.hasDefaultID[ends] || id == ""
	if id == "" {
		return nil
	}
	return v.registerID(sectionLinks, id)
}

func (v *validator) validatePairLink(_ string, site api.TopologyNode) error {
	if len(site.Gateways) < 2 {
		return nil
	}
	first, second := site.Gateways[0].ID, site.Gateways[1].ID
	if _, found := v.hasDefaultID[sortEnds(first, second)]; !found {
		return fmt.Errorf("site %s: links must have an entry between its gateways %s and %s", site.ID, first, second)
	}
	return nil
}

func sortEnds(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

// validateCapacity accepts nil, which selects a default.
func validateCapacity(field string, mbps *float64) error {
	switch {
	case mbps == nil:
	case *mbps <= 0:
		return fmt.Errorf("%s is %v, must be positive", field, *mbps)
	case !isInRange(*mbps, minCapacityMbps, maxCapacityMbps):
		return fmt.Errorf("%s is %v, must be from %v to %d", field, *mbps, minCapacityMbps, maxCapacityMbps)
	}
	return nil
}

func validateLinkProperties(link api.TopologyLink) error {
	switch packetBytes := cmp.Or(link.MTU, DefaultMTU) + link.OverheadBytes; {
	case !isInRange(link.DelayMs, 0, maxDelayMs):
		return fmt.Errorf("delay_ms is %v, must be from 0 to %d", link.DelayMs, maxDelayMs)
	case link.MTU != 0 && (link.MTU < MinMTU || link.MTU > MaxMTU):
		return fmt.Errorf("mtu is %d, must be from %d to %d", link.MTU, MinMTU, MaxMTU)
	case link.OverheadBytes < 0 || link.OverheadBytes > maxOverheadBytes:
		return fmt.Errorf("overhead_bytes is %d, must be from 0 to %d", link.OverheadBytes, maxOverheadBytes)
	case link.BurstBytes != 0 && (link.BurstBytes < 2*packetBytes || link.BurstBytes > maxBurstBytes):
		return fmt.Errorf("burst_bytes is %d, must be from %d, which is two packets, to %d", link.BurstBytes, 2*packetBytes, maxBurstBytes)
	case link.DSCP < 0 || link.DSCP > maxDSCP:
		return fmt.Errorf("dscp is %d, must be from 0 to %d", link.DSCP, maxDSCP)
	}
	return nil
}
