package view

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// CountBuilds returns how many managers, relays and gateways run each build, in order of version. It omits those without a report.
func (v View) CountBuilds(managerBuilds map[string]api.Build) []api.BuildCount {
	builds, counts := v.health.CollectBuilds(v.State, time.Time{}), map[api.Build]api.BuildCount{}
	maps.Copy(builds, managerBuilds)
	for id, build := range builds {
		count := counts[build]
		switch node, isNode := v.State.Graph().FindNode(id); {
		case !isNode:
			count.ManagerCount++
		case v.State.Graph().IsRelay(node):
			count.RelayCount++
		default:
			count.GatewayCount++
		}
		count.Build = build
		counts[build] = count
	}
	delete(counts, api.Build{})
	return slices.SortedFunc(maps.Values(counts), func(a, b api.BuildCount) int {
		return cmp.Or(cmp.Compare(a.MaxClusterVersion, b.MaxClusterVersion), cmp.Compare(a.Version, b.Version))
	})
}
