// Package wan emulates wide-area links at their receiving end: an optional policer, a finite
// tail-drop queue that drains at the link's capacity, then delay and faults.
//
// A link counts wire bytes and knows nothing of streams, so an overbooked link
// shows as queue drops. A Link does no I/O and reads no clock, so it also runs in
// virtual time. Network.Listen puts links in front of a real socket.
package wan

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// The queue holds maxQueueDelay at the link's capacity, and at least minQueueBytes.
	maxQueueDelay = 50 * time.Millisecond
	minQueueBytes = 64 << 10
	// ReorderDelay is the extra delay of a reordered datagram.
	ReorderDelay     = 5 * time.Millisecond
	corruptionOffset = 200
	// maxLaneLag is how far one lane's offers may fall behind another's without losing datagrams to their queue.
	maxLaneLag = 4 * time.Second
)

// Conditions are the faults of one direction of a link. The zero value is a healthy link.
type Conditions struct {
	// Cut drops every datagram that enters the link.
	Cut         bool    `json:"cut,omitempty"`
	LossPercent float64 `json:"loss_percent,omitempty"`
	// Jitter is the upper bound of a random extra delay. It keeps datagrams in order.
	Jitter time.Duration `json:"jitter_ns,omitempty"`
	// ReorderPercent is the share of datagrams that later ones overtake.
	ReorderPercent   float64 `json:"reorder_percent,omitempty"`
	DuplicatePercent float64 `json:"duplicate_percent,omitempty"`
	// CorruptPercent is the share of datagrams above corruptionOffset bytes that have that byte inverted.
	CorruptPercent float64 `json:"corrupt_percent,omitempty"`
	// MTU, if positive, silently drops larger IP packets that the link's own MTU allows.
	MTU int `json:"mtu,omitempty"`
	// CapacityPercent, if positive, is the share of its declared capacity that the link delivers.
	CapacityPercent float64 `json:"capacity_percent,omitempty"`
}

// Counters counts dropped datagrams by cause.
type Counters struct {
	// QueueDropCount counts the drops by the queue or the policer: the sender exceeded the capacity or the burst size.
	QueueDropCount uint64 `json:"queue_drop_count"`
	// FaultDropCount counts the drops by a cut, by random loss or by a reduced capacity.
	FaultDropCount uint64 `json:"fault_drop_count"`
	MTUDropCount   uint64 `json:"mtu_drop_count"`
}

// Link is one direction of an emulated link. SetConditions and Counters are safe
// for concurrent use; one goroutine calls the other methods.
type Link struct {
	nanosecondsPerByte                          float64
	queueLimit, delay                           time.Duration
	mtu, udpOverhead, overheadBytes, burstBytes int

	random *rand.Rand
	// lastDueAt is the delivery time of the newest datagram that was not reordered.
	lastDueAt monotime.Time
	inFlight  delayQueue
	*circuit
}

// circuit is the state that a Link shares with its siblings.
type circuit struct {
	// mutex guards the next three fields.
	mutex          sync.Mutex
	queue, policer backlog
	// hasFaultBacklog is set from a reduction of the capacity until the queue has drained after it.
	hasFaultBacklog bool

	conditions                                   atomic.Pointer[Conditions]
	queueDropCount, faultDropCount, mtuDropCount atomic.Uint64
}

// NewLink returns a healthy link with the given properties.
// The seed determines which datagrams its faults hit.
func NewLink(properties nodeapi.Link, seed uint64) *Link {
	link := &Link{circuit: &circuit{}, random: rand.New(rand.NewPCG(seed, 0))}
	link.Configure(properties)
	link.SetConditions(Conditions{})
	return link
}

// allowLateOffers lets datagrams be offered up to maxLaneLag after later ones.
func (l *Link) allowLateOffers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.historySpan = maxLaneLag
	l.policer.historySpan = maxLaneLag
}

// newSibling returns a Link for another goroutine, which must configure it.
// The two have the same queue, policer, faults and counters.
func (l *Link) newSibling(seed uint64) *Link {
	l.allowLateOffers()
	return &Link{circuit: l.circuit, random: rand.New(rand.NewPCG(seed, 0))}
}

// Configure sets the capacity, delay, MTU, burst size and overhead for the datagrams that enter from now on.
func (l *Link) Configure(properties nodeapi.Link) {
	l.nanosecondsPerByte = 8 * float64(time.Second) / float64(max(properties.CapacityBps, 1))
	l.queueLimit = max(maxQueueDelay, l.getTransmissionTime(minQueueBytes))
	l.delay, l.mtu = properties.Delay, properties.MTU
	address, _ := netip.ParseAddrPort(properties.Address) // A link without an address carries IPv4.
	l.udpOverhead, l.overheadBytes, l.burstBytes = wire.GetUDPOverhead(address.Addr()), properties.OverheadBytes, properties.BurstBytes
}

// SetConditions replaces the link's faults.
func (l *Link) SetConditions(conditions Conditions) { l.conditions.Store(&conditions) }

// Counters returns the link's counters.
func (l *Link) Counters() Counters {
	return Counters{
		QueueDropCount: l.queueDropCount.Load(),
		FaultDropCount: l.faultDropCount.Load(),
		MTUDropCount:   l.mtuDropCount.Load(),
	}
}

// Enqueue copies a datagram that entered the link at sentAt, unless the link drops it.
func (l *Link) Enqueue(sentAt monotime.Time, datagram []byte) { l.Offer(0, sentAt, datagram) }

// Offer is Enqueue, except for a datagram that Dequeue(now) would return at once.
// It then saves the copy and returns true, and the caller delivers the datagram.
func (l *Link) Offer(now, sentAt monotime.Time, datagram []byte) (isDue bool) {
	conditions := l.conditions.Load()
	transmittedAt, isTransmitted := l.transmit(sentAt, len(datagram)+l.udpOverhead, conditions)
	if !isTransmitted {
		return false
	}
	if len(datagram) > corruptionOffset && l.drawEvent(conditions.CorruptPercent) {
		datagram = bytes.Clone(datagram)
		datagram[corruptionOffset] ^= 0xff
	}
	dueAt := l.drawDeliveryTime(transmittedAt, conditions)
	if isDue = dueAt < now && dueAt < l.inFlight.getDeadline(); !isDue {
		l.inFlight.push(dueAt, datagram)
	}
	if l.drawEvent(conditions.DuplicatePercent) {
		l.inFlight.push(dueAt, datagram)
	}
	return isDue
}

// OfferBatch is Offer for size bytes of datagrams that all have segmentSize bytes but the last. If the link has no fault
// and no policer, and all of them are due, it returns true and when the first was due. Otherwise it has no effect.
func (l *Link) OfferBatch(now, sentAt monotime.Time, size, segmentSize int) (firstDueAt monotime.Time, isDue bool) {
	startedAt, endedAt, isDue := l.transmitBatch(sentAt, size, segmentSize, min(now, l.inFlight.getDeadline()))
	if !isDue {
		return 0, false
	}
	firstDueAt = max(l.lastDueAt, startedAt.Add(l.getDatagramTime(segmentSize)+l.delay))
	l.lastDueAt = max(l.lastDueAt, endedAt.Add(l.delay))
	return firstDueAt, true
}

// enqueueBatch is Enqueue for each segmentSize bytes of data, if the link has no fault and no policer,
// and room for all. Otherwise it has no effect, and returns false.
func (l *Link) enqueueBatch(sentAt monotime.Time, data []byte, segmentSize int) bool {
	transmittedAt, _, isTransmitted := l.transmitBatch(sentAt, len(data), segmentSize, monotime.Never)
	if !isTransmitted {
		return false
	}
	for datagram := range slices.Chunk(data, segmentSize) {
		transmittedAt = transmittedAt.Add(l.getDatagramTime(len(datagram)))
		l.lastDueAt = max(l.lastDueAt, transmittedAt.Add(l.delay))
		l.inFlight.push(l.lastDueAt, datagram)
	}
	return true
}

// transmitBatch passes a batch through the queue, but only if it needs no other treatment and is due before dueLimit.
func (l *Link) transmitBatch(
	sentAt monotime.Time, size, segmentSize int, dueLimit monotime.Time,
) (startedAt, endedAt monotime.Time, isTransmitted bool) {
	if *l.conditions.Load() != (Conditions{}) || l.burstBytes > 0 || size == 0 || segmentSize+l.udpOverhead > l.mtu {
		return 0, 0, false
	}
	fullCount := (size - 1) / segmentSize
	work := time.Duration(fullCount)*l.getDatagramTime(segmentSize) + l.getDatagramTime(size-fullCount*segmentSize)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	endedAt, fits := l.queue.predictArrival(sentAt, work, l.queueLimit)
	if !fits || l.hasFaultBacklog || max(l.lastDueAt, endedAt.Add(l.delay)) >= dueLimit {
		return 0, 0, false
	}
	l.queue.addArrival(sentAt, work)
	return endedAt.Add(-work), endedAt, true
}

// transmit passes a datagram through the queue, and reports whether it survives.
func (l *Link) transmit(sentAt monotime.Time, wireSize int, conditions *Conditions) (transmittedAt monotime.Time, survives bool) {
	if wireSize > l.mtu || (conditions.MTU > 0 && wireSize > conditions.MTU) {
		l.mtuDropCount.Add(1)
		return 0, false
	}
	transmittedAt, survives = l.admitDatagram(sentAt, wireSize+l.overheadBytes, conditions.CapacityPercent)
	if survives && (conditions.Cut || l.drawEvent(conditions.LossPercent)) {
		l.faultDropCount.Add(1)
		return 0, false
	}
	return transmittedAt, survives
}

// admitDatagram adds a datagram to the policer and the queue, or counts its drop.
func (l *Link) admitDatagram(sentAt monotime.Time, size int, capacityPercent float64) (transmittedAt monotime.Time, fits bool) {
	work, burstTime := l.getTransmissionTime(size), l.getTransmissionTime(l.burstBytes)
	reducedWork := work
	if capacityPercent > 0 {
		reducedWork = time.Duration(float64(work) * 100 / capacityPercent)
		burstTime = time.Duration(float64(burstTime) * 100 / capacityPercent)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasFaultBacklog = capacityPercent > 0 || (l.hasFaultBacklog && max(l.queue.getIdleAt(), l.policer.getIdleAt()) > sentAt)
	conforms := true
	if l.burstBytes > 0 { // A reduced capacity is then that of the policer, which drops and does not delay.
		_, conforms = l.policer.predictArrival(sentAt, reducedWork, burstTime)
	} else {
		work = reducedWork
	}
	transmittedAt, fits = l.queue.predictArrival(sentAt, work, l.queueLimit)
	if !fits || !conforms {
		if l.hasFaultBacklog {
			l.faultDropCount.Add(1)
		} else {
			l.queueDropCount.Add(1)
		}
		return 0, false
	}
	l.queue.addArrival(sentAt, work)
	if l.burstBytes > 0 {
		l.policer.addArrival(sentAt, reducedWork)
	}
	return transmittedAt, true
}

// Dequeue returns the next datagram that is due at now. It is valid until the next Enqueue.
func (l *Link) Dequeue(now monotime.Time) (datagram []byte, ok bool) {
	if l.inFlight.getDeadline() > now {
		return nil, false
	}
	return l.inFlight.pop(), true
}

// GetDeadline returns when the next datagram is due, or monotime.Never.
func (l *Link) GetDeadline() monotime.Time { return l.inFlight.getDeadline() }

// GetTransitTime returns the time that wireSize bytes take on the idle link.
func (l *Link) GetTransitTime(wireSize int) time.Duration {
	return l.delay + l.getTransmissionTime(wireSize)
}

func (l *Link) getDatagramTime(size int) time.Duration {
	return l.getTransmissionTime(size + l.udpOverhead + l.overheadBytes)
}

func (l *Link) getTransmissionTime(wireSize int) time.Duration {
	return time.Duration(float64(wireSize) * l.nanosecondsPerByte)
}

func (l *Link) drawDeliveryTime(transmittedAt monotime.Time, conditions *Conditions) monotime.Time {
	dueAt := transmittedAt.Add(l.delay)
	if conditions.Jitter > 0 {
		dueAt += monotime.Time(l.random.Int64N(int64(conditions.Jitter)))
	}
	l.lastDueAt = max(l.lastDueAt, dueAt)
	if l.drawEvent(conditions.ReorderPercent) {
		return l.lastDueAt.Add(ReorderDelay)
	}
	return l.lastDueAt
}

func (l *Link) drawEvent(percent float64) bool {
	return percent > 0 && l.random.Float64()*100 < percent
}
