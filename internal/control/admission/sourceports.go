package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// checkSourcePorts refuses an added endpoint of stream id that its gateway cannot bind beside a concurrent one, because of either's source port.
// If the times have changed, it also compares the other endpoints with the streams that have become concurrent.
func checkSourcePorts(current *state.State, id string, previous, spec api.StreamSpec, added []siteEndpoint) error {
	checked := added
	if !previous.StartAt.Equal(spec.StartAt) || !previous.EndAt.Equal(spec.EndAt) {
		checked = slices.Concat(added, placeEndpoints(current.Graph(), state.ListURLs(current.Graph(), spec)))
	}
	for index, placed := range checked {
		isAdded := index < len(added)
		port := placed.Socket.LocalPort
		if placed.IsListener() {
			port = int(placed.Port)
		}
		if port == 0 {
			continue
		}
		graph := current.Graph()
		gateway, _ := graph.FindNode(placed.site)
		siteID := graph.Site(graph.NodeSite(gateway)).ID
		hasConflict := func(other *api.StreamSpec) bool {
			urls := slices.DeleteFunc(state.ListURLs(graph, *other), func(url state.PlacedURL) bool { return url.Gateway != gateway })
			return slices.ContainsFunc(placeEndpoints(graph, urls), func(e siteEndpoint) bool {
				return !e.Equal(placed.Endpoint) && e.ConflictsBySourcePort(placed.Endpoint)
			})
		}
		const format = "%s needs port %d, which stream %s also binds at that gateway; choose another source port"
		if isAdded && hasConflict(&spec) {
			return api.NewProblem(api.ProblemAddressInUse, format, placed.describe(), port, id)
		}
		for _, other := range current.ListStreamsWithPort(siteID, uint16(port)) {
			if other.ID != id && state.AreConcurrent(&spec, &other.Spec) && (isAdded || !state.AreConcurrent(&previous, &other.Spec)) && hasConflict(&other.Spec) {
				return api.NewProblem(api.ProblemAddressInUse, format, placed.describe(), port, other.ID)
			}
		}
	}
	return nil
}
