package cluster

import "github.com/palomar-broadcast/treecast/api"

// Load is the work that a workload is expected to cause, in messages a second. It decides which nodes share a host.
type Load struct {
	// Nodes holds each node's work, and Links what two neighbours send each other, under either order of their ids.
	Nodes map[string]float64
	Links map[[2]string]float64
}

// AddLink adds messages from one node to another.
func (l Load) AddLink(from, to string, messageRate float64) {
	l.Nodes[from] += messageRate
	l.Nodes[to] += messageRate
	l.Links[[2]string{from, to}] += messageRate
	l.Links[[2]string{to, from}] += messageRate
}

// NewLoad returns the load of an idle network.
func NewLoad(network api.Topology) Load {
	// idleMessageRate costs as much as the hellos of a link.
	const idleMessageRate = 500
	load := Load{Nodes: map[string]float64{}, Links: map[[2]string]float64{}}
	for _, link := range network.Links {
		load.AddLink(link.A, link.B, idleMessageRate)
	}
	return load
}
