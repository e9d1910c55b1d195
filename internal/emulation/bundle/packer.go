package bundle

import (
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Bundles are sent at the multiples of sendInterval on the host's clock, which bounds the packet rate between
// hosts. A busy event loop wakes at those times anyway. See journal/compressed-hosts.md.
const sendInterval = 2 * time.Millisecond

// packer holds the open bundle of each route of one socket. It is safe for concurrent use.
type packer struct {
	maxBundleSize int

	mutex  sync.Mutex
	sender udpbatch.Sender
	// bundles holds the open bundles, oldest first, and spareBuffers the buffers of those that have been sent.
	bundles      []openBundle
	spareBuffers [][]byte
}

type openBundle struct {
	route        udpbatch.Route
	deadline     monotime.Time
	data         []byte
	expandedSize int
}

// addRecord takes a record that fits a bundle, and whose datagrams have expandedSize bytes.
func (p *packer) addRecord(now monotime.Time, route udpbatch.Route, encoded []byte, expandedSize int) {
	route = convertToBundleRoute(route)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.findBundle(route)
	if index >= 0 && !p.hasRoom(&p.bundles[index], expandedSize, len(encoded)) {
		p.sendBundle(index)
		index = -1
	}
	if index < 0 {
		index = len(p.bundles)
		deadline := now.Add(sendInterval - now.ConvertToHostClock()%sendInterval)
		p.bundles = append(p.bundles, openBundle{route: route, deadline: deadline, data: p.takeBuffer()})
	}
	open := &p.bundles[index]
	open.data = append(open.data, encoded...)
	open.expandedSize += expandedSize
}

// sendDatagram sends a datagram as it is, behind the open bundle of its route.
func (p *packer) sendDatagram(route udpbatch.Route, datagram []byte) {
	route = convertToBundleRoute(route)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findBundle(route); index >= 0 {
		p.sendBundle(index)
	}
	copy(p.sender.Allocate(route, len(datagram)), datagram)
	p.sender.Flush()
}

// convertToBundleRoute gives all datagrams of a lane the same route.
func convertToBundleRoute(route udpbatch.Route) udpbatch.Route {
	route.MaySegment = false
	return route
}

// findBundle requires the mutex. It returns -1 if route has no open bundle.
func (p *packer) findBundle(route udpbatch.Route) int {
	return slices.IndexFunc(p.bundles, func(open openBundle) bool { return open.route == route })
}

func (p *packer) hasRoom(open *openBundle, expandedSize, encodedSize int) bool {
	return len(open.data)+encodedSize <= p.maxBundleSize && open.expandedSize+expandedSize <= maxExpandedSize
}

// takeBuffer returns a buffer that has room for a header.
func (p *packer) takeBuffer() []byte {
	if len(p.spareBuffers) == 0 {
		return make([]byte, headerSize, p.maxBundleSize)
	}
	buffer := p.spareBuffers[len(p.spareBuffers)-1]
	p.spareBuffers = p.spareBuffers[:len(p.spareBuffers)-1]
	return buffer[:headerSize]
}

// sendBundle requires the mutex.
func (p *packer) sendBundle(index int) {
	open := p.bundles[index]
	putHeader(open.data, open.route.Flow, monotime.Now().ConvertToHostClock())
	copy(p.sender.Allocate(open.route, len(open.data)), open.data)
	p.sender.Flush()
	p.spareBuffers = append(p.spareBuffers, open.data)
	p.bundles = slices.Delete(p.bundles, index, index+1)
}

// sendDueBundles sends the bundles whose deadline has passed.
func (p *packer) sendDueBundles() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.bundles) > 0 && p.bundles[0].deadline <= monotime.Now() {
		p.sendBundle(0)
	}
}

// getDeadline returns when to call sendDueBundles.
func (p *packer) getDeadline() monotime.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.bundles) == 0 {
		return monotime.Never
	}
	return p.bundles[0].deadline
}
