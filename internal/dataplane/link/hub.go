package link

import (
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Hub lets the shards of a node share a link that has one lane. The first shard owns the session (hubowner.go). Each other
// shard has a proxy (proxy.go): a Session that copies the owner's state, and exchanges batches with it instead of datagrams.
// Its mutex is held only to pass pointers and that state.
type Hub struct {
	mutex sync.Mutex
	state ownerState
	// ports is indexed by shard. The first is unused.
	ports []hubPort
	wake  func(shardIndex int)
}

// NewHub returns a hub for shardCount shards. wake makes a shard run soon, and must not block.
func NewHub(shardCount int, wake func(shardIndex int)) *Hub {
	return &Hub{state: ownerState{liveness: liveness{reason: ReasonStarting}}, ports: make([]hubPort, shardCount), wake: wake}
}

// ownerState is the part of the owner's Session that the queries of a proxy read.
type ownerState struct {
	// serial counts the publications, and downCount the owner's transitions to Down, each of which voids all batches.
	serial, downCount uint64
	liveness          liveness
	helloTimers       helloTimers
	roundTrip         roundTripMonitor
	reorderWindow     time.Duration
	udpOverhead       int
	peerAck           wire.Ack
	hasPeerAck        bool
	peerDroppedAt     monotime.Time
}

// hubPort holds what passes between the owner and one proxy.
type hubPort struct {
	inbound, outbound []*batch
	inboundBytes      int
	// acknowledgedBytes is the sum of batch.packetBytes that has left the link's window since the latest Down.
	acknowledgedBytes int
	proxyState
}

// proxyState is the part of a proxy's Session that the owner's hellos tell the peer.
type proxyState struct {
	// serial counts the publications.
	serial                       uint64
	load                         wire.Load
	isOverloaded, isLate, isDrop bool
	blockedAt                    monotime.Time
	rejectedCounters             []uint64
}

// Item is frames or a stream packet that the owner of a Hub has received or is to send.
type Item struct {
	// Data is the frames, or the packet's sealed payload.
	Data     []byte
	IsPacket bool
	Header   wire.PacketHeader
	// DatagramHeader is the argument of RejectPayload for a received packet.
	DatagramHeader [wire.HeaderSize]byte
}

// batch holds copies of the items that a shard passes on in one iteration.
type batch struct {
	items []Item
	data  []byte
	// The remaining fields are for an outbound batch. packetBytes is the wire size of its packets.
	packetBytes int
	downCount   uint64
	claim       scheduler.Claim
}

var batchPool = sync.Pool{New: func() any { return &batch{} }}

// appendItem copies item.Data. It takes a new batch if *target is nil.
func appendItem(target **batch, item Item) {
	if *target == nil {
		*target, _ = batchPool.Get().(*batch)
	}
	b, start := *target, len((*target).data)
	b.data = append(b.data, item.Data...) // After a reallocation, earlier items keep the old array.
	item.Data = slices.Clip(b.data[start:])
	b.items = append(b.items, item)
}

func (b *batch) release() {
	b.claim.Release(0)
	clear(b.items)
	*b = batch{items: b.items[:0], data: b.data[:0]}
	batchPool.Put(b)
}

// releaseBatches returns an empty slice for reuse.
func releaseBatches(batches []*batch) []*batch {
	for _, b := range batches {
		b.release()
	}
	return batches[:0]
}

// stallTimer measures for how long another shard has not run while this one has.
type stallTimer struct {
	serial    uint64
	checkedAt monotime.Time
	stallTime time.Duration
}

// observe takes the serial of the other shard's latest publication.
func (t *stallTimer) observe(now monotime.Time, serial uint64) {
	t.stallTime += min(now.Sub(t.checkedAt), IdleHelloInterval) // A longer wait is this shard's own stall.
	t.checkedAt = now
	if serial != t.serial {
		t.serial = serial
		t.stallTime = 0
	}
}

func (t *stallTimer) isStalled() bool { return t.stallTime > plan.MaxLateness }
