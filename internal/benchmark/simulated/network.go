// Package simulated runs relays and gateways for tests and benchmarks of the control plane. Each one is
// a real agent on a node without a forwarding engine, so the managers get their real load and no stream data flows.
package simulated

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// Network holds the running nodes and the states of their links. The zero value is ready to use, and it is safe for concurrent use.
type Network struct {
	// UpdateCount and ReportCount count the updates that all nodes have applied and the reports that they have built.
	UpdateCount, ReportCount atomic.Int64
	// StreamsChangedAt is when a node last got a new or changed stream.
	StreamsChangedAt atomic.Pointer[time.Time]

	// nodes maps the id of each running node to its *node.
	nodes sync.Map
	// cutLinks and degradedLinks have a [2]string of node ids for each direction of a link that is cut or degraded.
	cutLinks, degradedLinks sync.Map
	// measurements maps a node's id to its MeasureFunc.
	measurements sync.Map
}

// SetMeasurements makes the node id add the result of measure to its reports.
func (n *Network) SetMeasurements(id string, measure MeasureFunc) { n.measurements.Store(id, measure) }

// SetLinkState cuts or restores the links between the nodes a and b. Both report that at once.
func (n *Network) SetLinkState(a, b string, isUp bool) {
	for _, ends := range [][2]string{{a, b}, {b, a}} {
		if isUp {
			n.cutLinks.Delete(ends)
		} else {
			n.cutLinks.Store(ends, true)
		}
		n.signalChange(ends[0])
	}
}

// findNode returns nil unless the node id is running.
func (n *Network) findNode(id string) *node {
	value, _ := n.nodes.Load(id)
	running, _ := value.(*node)
	return running
}

func (n *Network) signalChange(id string) {
	if running := n.findNode(id); running != nil {
		running.signalChange()
	}
}

func (n *Network) isLinkUp(id, peerID string) bool {
	_, isCut := n.cutLinks.Load([2]string{id, peerID})
	peer := n.findNode(peerID)
	return !isCut && peer != nil && !peer.isStalled.Load()
}

// AssignAddresses returns topology with managerCount managers and an address for each node. It uses
// a random block of loopback addresses, so that no other socket takes a port before a manager binds it.
func AssignAddresses(ctx context.Context, topology api.Topology, managerCount int) (_ api.Topology, err error) {
	block := fmt.Sprintf("127.%d", 1+rand.IntN(254))
	addresses := make([]string, 1+2*managerCount)
	for index := range addresses {
		listener, listenErr := new(net.ListenConfig).Listen(ctx, "tcp", block+".0.1:0")
		if listenErr != nil {
			return topology, listenErr
		}
		defer func() { err = errors.Join(err, listener.Close()) }()
		addresses[index] = listener.Addr().String()
	}
	for number := 1; number <= managerCount; number++ {
		member := api.TopologyManager{ID: fmt.Sprintf("manager-%d", number), Address: addresses[2*number-1], RaftAddress: addresses[2*number]}
		topology.Managers = append(topology.Managers, member)
	}
	_, nodePort, _ := net.SplitHostPort(addresses[0])
	nodes := slices.Concat(topology.Relays, topology.Sites)
	for index := range nodes {
		nodes[index].Address = fmt.Sprintf("%s.%d.%d:%s", block, 1+index/250, 1+index%250, nodePort)
	}
	relayCount := len(topology.Relays)
	topology.Relays, topology.Sites = nodes[:relayCount:relayCount], nodes[relayCount:]
	return topology, nil
}
