package admission

import (
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// siteEndpoint is an input or an output of a stream.
type siteEndpoint struct {
	endpoint.Placement
	site string
}

func (e siteEndpoint) describe() string {
	if e.Direction == endpoint.Input {
		return "input " + e.String()
	}
	return "output " + e.String() + " of " + e.site
}

func placeEndpoints(graph *topology.Graph, urls []state.PlacedURL) []siteEndpoint {
	placed := make([]siteEndpoint, 0, len(urls))
	for _, url := range urls {
		if parsed, err := endpoint.Parse(url.URL, url.Direction); err == nil {
			gateway := graph.Node(url.Gateway)
			placed = append(placed, siteEndpoint{endpoint.Placement{Endpoint: parsed, Gateway: endpoint.ParseNodeAddress(gateway.Address)}, gateway.ID})
		}
	}
	return placed
}

func listInputs(graph *topology.Graph, spec api.StreamSpec) []siteEndpoint {
	return placeEndpoints(graph, state.ListInputURLs(graph, spec))
}

func listOutputs(graph *topology.Graph, spec api.StreamSpec) []siteEndpoint {
	return placeEndpoints(graph, state.ListOutputURLs(graph, spec))
}

func subtractURLs(urls, removed []state.PlacedURL) []state.PlacedURL {
	isRemoved := make(map[state.PlacedURL]bool, len(removed))
	for _, url := range removed {
		isRemoved[url] = true
	}
	return slices.DeleteFunc(urls, func(url state.PlacedURL) bool { return isRemoved[url] })
}

// checkAddedEndpoints checks the URLs that the valid spec has and previous has not.
// The other URLs are on air, and must not block a change of their stream.
func (in Input) checkAddedEndpoints(id string, previous, spec api.StreamSpec) error {
	graph := in.State.Graph()
	added := slices.DeleteFunc(placeEndpoints(graph, subtractURLs(state.ListURLs(graph, spec), state.ListURLs(graph, previous))), func(placed siteEndpoint) bool {
		return placed.Scheme == endpoint.SchemeProbe && in.Options.AllowProbes
	})
	nodes := indexNodeAddresses(graph, added)
	for _, placed := range added {
		if placed.Scheme == endpoint.SchemeProbe {
			return newInvalidProblem("%s: must start with udp://, rtp:// or srt://; only an emulated workload has probes", placed.describe())
		}
		if err := placed.CheckUnambiguous(); err != nil {
			return newInvalidProblem("%s: %v", placed.describe(), err)
		}
		if placed.UsesOffload {
			if err := in.RequireClusterVersion(nodeapi.ClusterVersion4, "option offload"); err != nil {
				return err
			}
		}
		if nodeID := nodes.findOccupied(placed); nodeID != "" {
			return api.NewProblem(api.ProblemAddressInUse, "%s uses the address of node %s; choose another port", placed.describe(), nodeID)
		}
	}
	if err := checkSourcePorts(in.State, id, previous, spec, added); err != nil {
		return err
	}
	return in.hideLoop(checkNewLoop(in.State, id, previous, spec))
}

// checkNewLoop refuses spec if its outputs lead back to its inputs, unless those of previous do. New times can close a loop too.
func checkNewLoop(current *state.State, id string, previous, spec api.StreamSpec) error {
	findLoop := func(spec api.StreamSpec) []string {
		return loopSearch{current: current, inputs: listInputs(current.Graph(), spec), isVisited: map[string]bool{id: true}}.findLoop(spec)
	}
	if steps := findLoop(spec); steps != nil && findLoop(previous) == nil {
		return newInvalidProblem("messages would loop: %s", strings.Join(steps, ", whose "))
	}
	return nil
}

// checkMovedNodes refuses a topology that gives a node an address which an input or an output uses.
func checkMovedNodes(current *state.State, next *topology.Graph) error {
	moved := nodeAddressIndex{}
	for node := range topology.NodeIndex(next.NodeCount()) {
		if previous, found := current.Graph().FindNode(next.NodeID(node)); !found || current.Graph().Node(previous).Address != next.Node(node).Address {
			moved.addNode(next.NodeID(node), next.Node(node).Address)
		}
	}
	if len(moved) == 0 {
		return nil
	}
	for _, stream := range current.ListStreams() {
		for _, placed := range placeEndpoints(next, state.ListURLs(next, stream.Spec)) {
			if nodeID := moved.findOccupied(placed); nodeID != "" {
				return api.NewProblem(api.ProblemAddressInUse, "the address of node %s is in use by stream %s: %s", nodeID, stream.ID, placed.describe())
			}
		}
	}
	return nil
}

type addressedNode struct {
	id      string
	address endpoint.NodeAddress
}

// nodeAddressIndex holds relays and gateways by their port.
type nodeAddressIndex map[uint16][]addressedNode

// indexNodeAddresses returns the nodes that have the port or the source port of one of endpoints.
func indexNodeAddresses(graph *topology.Graph, endpoints []siteEndpoint) nodeAddressIndex {
	index := nodeAddressIndex{}
	for offset := range endpoints {
		for _, port := range [...]uint16{endpoints[offset].Port, uint16(endpoints[offset].Socket.LocalPort)} {
			if _, isIndexed := index[port]; isIndexed {
				continue
			}
			for _, node := range graph.ListNodesWithPort(port) {
				index.addNode(graph.NodeID(node), graph.Node(node).Address)
			}
		}
	}
	return index
}

func (i nodeAddressIndex) addNode(id, address string) {
	if address != "" {
		parsed := endpoint.ParseNodeAddress(address)
		i[parsed.GetPort()] = append(i[parsed.GetPort()], addressedNode{id, parsed})
	}
}

// findOccupied returns the id of a node whose address placed uses, or "".
func (i nodeAddressIndex) findOccupied(placed siteEndpoint) string {
	for _, node := range slices.Concat(i[placed.Port], i[uint16(placed.Socket.LocalPort)]) {
		if placed.Occupies(node.address) {
			return node.id
		}
	}
	return ""
}

// loopSearch follows the outputs of a stream through the streams that they feed, back to its inputs.
type loopSearch struct {
	current   *state.State
	inputs    []siteEndpoint
	isVisited map[string]bool
}

// findLoop describes each step from an output of spec to one of s.inputs. It returns nil if there is no such path.
func (s loopSearch) findLoop(spec api.StreamSpec) []string {
	outputs := listOutputs(s.current.Graph(), spec)
	if len(outputs) == 0 || len(s.inputs) == 0 {
		return nil
	}
	if output, found := findFeedingOutput(outputs, s.inputs); found {
		return []string{output.describe() + " feeds the stream's own input"}
	}
	var ports []uint16
	for _, output := range outputs {
		ports = append(ports, output.Port)
	}
	for _, other := range s.current.ListStreamsWithInputPort(ports) {
		if s.isVisited[other.ID] || !state.AreConcurrent(&spec, &other.Spec) {
			continue
		}
		if output, found := findFeedingOutput(outputs, listInputs(s.current.Graph(), other.Spec)); found {
			s.isVisited[other.ID] = true
			if steps := s.findLoop(other.Spec); steps != nil {
				return slices.Insert(steps, 0, output.describe()+" feeds stream "+other.ID)
			}
		}
	}
	return nil
}

func findFeedingOutput(outputs, inputs []siteEndpoint) (siteEndpoint, bool) {
	for _, input := range inputs {
		for index := range outputs {
			if output := &outputs[index]; output.Port == input.Port && output.Feeds(input.Placement) {
				return *output, true
			}
		}
	}
	return siteEndpoint{}, false
}
