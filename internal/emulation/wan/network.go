package wan

import (
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Network is the emulated links that lead to one node, by the id of the sending
// peer. Its methods are safe for concurrent use.
type Network struct {
	seed  uint64
	mutex sync.Mutex
	links map[string]*Link
	// changedLinks passes the argument of SetLinks to the socket's goroutine.
	changedLinks atomic.Pointer[[]nodeapi.Link]
}

// NewNetwork returns a network whose links draw their faults from seed.
func NewNetwork(seed uint64) *Network {
	return &Network{seed: seed, links: map[string]*Link{}}
}

// SetLinks replaces the links of the socket from its next Read on. The caller must not modify them afterwards.
func (n *Network) SetLinks(links []nodeapi.Link) { n.changedLinks.Store(&links) }

// configureLink applies properties to the link from properties.Peer and returns
// that link. Only the goroutine that enqueues on the link may call it.
func (n *Network) configureLink(properties nodeapi.Link) *Link {
	link := n.getOrAddLink(properties.Peer)
	link.Configure(properties)
	return link
}

// SetConditions replaces the faults of the link from peer, also before it is configured.
func (n *Network) SetConditions(peer string, conditions Conditions) {
	n.getOrAddLink(peer).SetConditions(conditions)
}

// Counters returns the sum of the counters of all links.
func (n *Network) Counters() Counters {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var total Counters
	for _, link := range n.links {
		counters := link.Counters()
		total.QueueDropCount += counters.QueueDropCount
		total.FaultDropCount += counters.FaultDropCount
		total.MTUDropCount += counters.MTUDropCount
	}
	return total
}

func (n *Network) getOrAddLink(peer string) *Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[peer] == nil {
		n.links[peer] = NewLink(nodeapi.Link{Peer: peer}, n.seed+uint64(crc32.ChecksumIEEE([]byte(peer))))
	}
	return n.links[peer]
}
