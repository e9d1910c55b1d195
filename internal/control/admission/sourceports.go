package admission

import (
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// checkSourcePorts refuses an added endpoint of stream id that its gateway cannot bind beside a concurrent one, because of either's source port.
func checkSourcePorts(current *state.State, id string, spec api.StreamSpec, added []siteEndpoint) error {
	for _, placed := range added {
		port := placed.Socket.LocalPort
		if placed.IsListener() {
			port = int(placed.Port)
		}
		if port == 0 {
			continue
		}
		portText, graph := strconv.Itoa(port), current.Graph()
		gateway, _ := graph.FindNode(placed.site)
		siteID := graph.Site(graph.NodeSite(gateway)).ID
		hasPort := func(url string) bool { return strings.Contains(url, portText) }
		hasConflict := func(other *api.StreamSpec) bool {
			// The test of the text saves parsing the URLs of nearly every stream.
			if !hasPort(other.Input) && !hasPort(other.BackupInput) && !slices.ContainsFunc(other.Outputs[siteID], hasPort) && !slices.ContainsFunc(other.Outputs[placed.site], hasPort) {
				return false
			}
			urls := slices.DeleteFunc(state.ListURLs(graph, *other), func(url state.PlacedURL) bool { return url.Gateway != gateway })
			return slices.ContainsFunc(placeEndpoints(graph, urls), func(e siteEndpoint) bool {
				return !e.Equal(placed.Endpoint) && e.ConflictsBySourcePort(placed.Endpoint)
			})
		}
		const format = "%s needs port %d, which stream %s also binds at that gateway; choose another source port"
		if hasConflict(&spec) {
			return api.NewProblem(api.ProblemAddressInUse, format, placed.describe(), port, id)
		}
		for _, other := range current.ListStreams() {
			if other.ID != id && state.AreConcurrent(&spec, &other.Spec) && hasConflict(&other.Spec) {
				return api.NewProblem(api.ProblemAddressInUse, format, placed.describe(), port, other.ID)
			}
		}
	}
	return nil
}
