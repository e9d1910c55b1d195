package coverage

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// PairProtection tells how the heartbeats of a gateway pair survive one further failure during an outage.
// They always have the pair's link and the path of topology.Graph.FindRelayPath.
type PairProtection struct {
	// Bypasses holds the further paths that they need, from the site's first gateway.
	Bypasses []topology.RelayPath
	// Exposed holds the failures that no path avoids. Both gateways would then act.
	Exposed []topology.FailureIndex
	// TakeoverTime is plan.ComputePairTakeoverTime with the Bypasses.
	TakeoverTime time.Duration
}

// GetPairProtections returns the pairs that need a bypass, are exposed, or take over too late. Callers must not modify the result.
func (o *Outage) GetPairProtections() map[topology.SiteIndex]PairProtection {
	o.pairsOnce.Do(func() { o.pairProtections = o.protectPairs() })
	return o.pairProtections
}

func (o *Outage) protectPairs() map[topology.SiteIndex]PairProtection {
	protections := map[topology.SiteIndex]PairProtection{}
	for site := range topology.SiteIndex(o.graph.SiteCount()) {
		if len(o.graph.Gateways(site)) < 2 {
			continue
		}
		protection := o.protectPair(site)
		protection.TakeoverTime = plan.ComputePairTakeoverTime(o.graph, site, protection.Bypasses...)
		if len(protection.Bypasses)+len(protection.Exposed) > 0 || protection.TakeoverTime > plan.MaxGap {
			protections[site] = protection
		}
	}
	return protections
}

// protectPair adds a path around each failure that cuts all the paths before it.
func (o *Outage) protectPair(site topology.SiteIndex) (protection PairProtection) {
	paths := o.listLivePaths(site)
	addBypass := func(failure topology.FailureIndex) bool {
		path := o.graph.SearchRelayPath(site, func(arc topology.ArcIndex) bool { return o.keepsArc(failure, arc) })
		if len(path.Arcs) > 0 {
			paths, protection.Bypasses = append(paths, path.Arcs), append(protection.Bypasses, path)
		}
		return len(path.Arcs) > 0
	}
	if len(paths) == 0 && !addBypass(topology.NoFailure) {
		if gateways := o.graph.Gateways(site); o.keepsBothHomes(topology.NoFailure, site) {
			pairArc, _ := o.graph.FindArc(gateways[0], gateways[1])
			protection.Exposed = []topology.FailureIndex{o.graph.LinkFailure(pairArc.Link())}
		}
		return protection
	}
	for _, arc := range paths[0] {
		for _, failure := range o.graph.UpstreamFailures(arc) {
			keepsPath := func(path []topology.ArcIndex) bool { return o.keepsPath(failure, path) }
			if !slices.ContainsFunc(paths, keepsPath) && o.keepsBothHomes(failure, site) && !addBypass(failure) {
				protection.Exposed = append(protection.Exposed, failure)
			}
		}
	}
	return protection
}

func (o *Outage) listLivePaths(site topology.SiteIndex) (paths [][]topology.ArcIndex) {
	first := o.graph.Gateways(site)[0]
	for _, neighbor := range o.graph.Neighbors(first) {
		if o.graph.IsPairArc(neighbor.Arc) {
			paths = append(paths, []topology.ArcIndex{neighbor.Arc})
		}
	}
	return slices.DeleteFunc(append(paths, o.graph.FindRelayPath(site).Arcs), func(path []topology.ArcIndex) bool {
		return len(path) == 0 || !o.keepsPath(topology.NoFailure, path)
	})
}

func (o *Outage) keepsArc(failure topology.FailureIndex, arc topology.ArcIndex) bool {
	return !o.BlocksArc(arc) && !o.graph.DisablesArc(failure, arc)
}

func (o *Outage) keepsPath(failure topology.FailureIndex, path []topology.ArcIndex) bool {
	return !slices.ContainsFunc(path, func(arc topology.ArcIndex) bool { return !o.keepsArc(failure, arc) })
}

// keepsBothHomes reports whether each gateway of site still has a relay. One that has none stops acting, and needs no heartbeats.
func (o *Outage) keepsBothHomes(failure topology.FailureIndex, site topology.SiteIndex) bool {
	isHome := func(neighbor topology.Neighbor) bool {
		return o.graph.IsRelay(neighbor.Node) && o.keepsArc(failure, neighbor.Arc)
	}
	gateways := o.graph.Gateways(site)
	return slices.ContainsFunc(o.graph.Neighbors(gateways[0]), isHome) && slices.ContainsFunc(o.graph.Neighbors(gateways[1]), isHome)
}
