package history

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// seesIncarnation reports whether the query's scope has the stream as it is now or, after its deletion,
// as it was last. Any site that has ever received it counts, because a report has only the scope's sites.
func (q Query) seesIncarnation(current *state.State, versions incarnation) bool {
	if !q.Scope.IsSelective() {
		return true
	}
	latest := versions.getLatestLive()
	spec := api.StreamSpec{Source: latest.SourceSite, Labels: latest.Labels}
	if stream := current.FindStream(latest.ID); stream != nil && stream.Number == latest.Number {
		spec = stream.Spec
		spec.Receivers = slices.Clone(spec.Receivers)
	}
	for _, v := range versions {
		spec.Receivers = append(spec.Receivers, v.SuspendedSites...)
		for _, node := range v.Hops {
			if node.Site != "" && q.Scope.HasSite(node.Site) {
				spec.Receivers = append(spec.Receivers, node.Site)
			}
		}
	}
	return q.Scope.SeesStream(latest.ID, &spec)
}
