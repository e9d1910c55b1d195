package admission

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// siteEndpoint is an input or an output of a stream.
type siteEndpoint struct {
	endpoint.Placement
	site string
	url  string
}

func (e siteEndpoint) describe() string {
	if e.Direction == endpoint.Input {
		return "input " + e.String()
	}
	return "output " + e.String() + " of " + e.site
}

func (e siteEndpoint) isPartOf(spec api.StreamSpec) bool {
	if e.Direction == endpoint.Input {
		return e.url == spec.Input
	}
	return slices.Contains(spec.Outputs[e.site], e.url)
}

// placeEndpoints skips the empty URL of a native input.
func placeEndpoints(graph *topology.Graph, site string, direction endpoint.Direction, urls ...string) (placed []siteEndpoint) {
	var gateway endpoint.NodeAddress
	if node, found := graph.FindNode(site); found {
		gateway = endpoint.ParseNodeAddress(graph.Node(node).Address)
	}
	for _, url := range urls {
		if parsed, err := endpoint.Parse(url, direction); err == nil {
			placed = append(placed, siteEndpoint{endpoint.Placement{Endpoint: parsed, Gateway: gateway}, site, url})
		}
	}
	return placed
}

func listInputs(graph *topology.Graph, spec api.StreamSpec) []siteEndpoint {
	return placeEndpoints(graph, spec.Source, endpoint.Input, spec.Input)
}

func listOutputs(graph *topology.Graph, spec api.StreamSpec) (outputs []siteEndpoint) {
	for _, site := range slices.Sorted(maps.Keys(spec.Outputs)) {
		outputs = append(outputs, placeEndpoints(graph, site, endpoint.Output, spec.Outputs[site]...)...)
	}
	return outputs
}

func listEndpoints(graph *topology.Graph, spec api.StreamSpec) []siteEndpoint {
	return append(listInputs(graph, spec), listOutputs(graph, spec)...)
}

// checkAddedEndpoints checks the URLs that the valid spec has and previous has not.
// The other URLs are on air, and must not block a change of their stream.
func (in Input) checkAddedEndpoints(id string, previous, spec api.StreamSpec) error {
	added := slices.DeleteFunc(listEndpoints(in.State.Graph(), spec), func(placed siteEndpoint) bool {
		return placed.isPartOf(previous) || placed.Scheme == endpoint.SchemeProbe && in.Options.AllowProbes
	})
	if len(added) == 0 {
		return nil
	}
	nodes := indexNodeAddresses(in.State.Graph())
	for _, placed := range added {
		if placed.Scheme == endpoint.SchemeProbe {
			return newInvalidProblem("%s: must start with udp://, rtp:// or srt://; only an emulated workload has probes", placed.describe())
		}
		if err := placed.CheckUnambiguous(); err != nil {
			return newInvalidProblem("%s: %v", placed.describe(), err)
		}
		if nodeID := nodes.findOccupied(placed); nodeID != "" {
			return api.NewProblem(api.ProblemAddressInUse, "%s uses the address of node %s; choose another port", placed.describe(), nodeID)
		}
	}
	search := loopSearch{current: in.State, inputs: listInputs(in.State.Graph(), spec), isVisited: map[string]bool{id: true}}
	if steps := search.findLoop(spec); steps != nil {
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
		for _, placed := range listEndpoints(next, stream.Spec) {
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

func indexNodeAddresses(graph *topology.Graph) nodeAddressIndex {
	index := nodeAddressIndex{}
	for node := range topology.NodeIndex(graph.NodeCount()) {
		index.addNode(graph.NodeID(node), graph.Node(node).Address)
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
	var ports []string
	for _, output := range outputs {
		ports = append(ports, strconv.Itoa(int(output.Port)))
	}
	ports = subtractIDs(ports, nil)
	for _, other := range s.current.ListStreams() {
		// The test of the text saves parsing the input of nearly every stream.
		if !slices.ContainsFunc(ports, func(port string) bool { return strings.Contains(other.Spec.Input, port) }) || s.isVisited[other.ID] {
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
