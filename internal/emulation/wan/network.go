package wan

import (
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Network is the emulated links that lead to one node, by that node's
// nodeapi.Link.Key. Its methods are safe for concurrent use.
type Network struct {
	seed  uint64
	mutex sync.Mutex
	links map[string]*Link
	// properties passes the argument of SetLinks to the sockets' goroutines.
	properties atomic.Pointer[[]nodeapi.Link]
	classifier atomic.Pointer[Classifier]
}

// Classifier returns the key of the link that a datagram belongs to, or "". Each socket calls it in Read.
// socketIndex is 0, or the number of a sibling.
type Classifier func(socketIndex int, datagram []byte) string

// SetClassifier lets the socket tell apart parallel links, which in an emulation have the same addresses.
func (n *Network) SetClassifier(classifier Classifier) { n.classifier.Store(&classifier) }

// NewNetwork returns a network whose links draw their faults from seed.
func NewNetwork(seed uint64) *Network {
	return &Network{seed: seed, links: map[string]*Link{}}
}

// SetLinks replaces the links of each socket from its next Read on. The caller must not modify them afterwards.
func (n *Network) SetLinks(links []nodeapi.Link) { n.properties.Store(&links) }

// openLink returns the link with key for a socket, which must call it only once for each key.
func (n *Network) openLink(socketIndex int, key string) *Link {
	link := n.getOrAddLink(key)
	if socketIndex == 0 {
		return link
	}
	return link.newSibling(n.computeSeed(key) + uint64(socketIndex))
}

func (n *Network) computeSeed(key string) uint64 {
	return n.seed + uint64(crc32.ChecksumIEEE([]byte(key)))
}

// SetConditions replaces the faults of a link, also before it is configured.
func (n *Network) SetConditions(key string, conditions Conditions) {
	n.getOrAddLink(key).SetConditions(conditions)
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

func (n *Network) getOrAddLink(key string) *Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[key] == nil {
		n.links[key] = NewLink(nodeapi.Link{}, n.computeSeed(key))
	}
	return n.links[key]
}
