package wan

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A test datagram takes transmissionTime on testLink.
	datagramSize     = 1250 - wire.UDPOverhead
	transmissionTime = 100 * time.Microsecond
	sentCount        = 10_000
	startTime        = monotime.Time(time.Hour)
)

var testLink = nodeapi.Link{Peer: "a", CapacityBps: 100e6, Delay: 10 * time.Millisecond, MTU: 1500}

// transferDatagrams sends numbered datagrams at a fixed spacing and returns the numbers that arrive.
func transferDatagrams(link *Link, spacing time.Duration) []uint32 {
	var numbers []uint32
	now, datagram := startTime, make([]byte, datagramSize)
	for number := uint32(0); number < sentCount || link.GetDeadline() != monotime.Never; number++ {
		if now = now.Add(spacing); number < sentCount {
			binary.BigEndian.PutUint32(datagram, number)
			link.Enqueue(now, datagram)
		}
		for received, ok := link.Dequeue(now); ok; received, ok = link.Dequeue(now) {
			numbers = append(numbers, binary.BigEndian.Uint32(received))
		}
	}
	return numbers
}

func TestBurstLeavesAtTheCapacityAfterTheDelay(t *testing.T) {
	const burstCount = 3
	link := NewLink(testLink, 1)
	for range burstCount {
		link.Enqueue(startTime, make([]byte, datagramSize))
	}
	dueAt := startTime.Add(testLink.Delay)
	for index := range burstCount {
		dueAt = dueAt.Add(transmissionTime)
		if _, ok := link.Dequeue(dueAt - 1); ok || link.GetDeadline() != dueAt {
			t.Fatalf("datagram %d is not due exactly at %v", index, dueAt.Sub(startTime))
		}
		if datagram, _ := link.Dequeue(dueAt); len(datagram) != datagramSize {
			t.Fatalf("datagram %d has %d bytes, expected %d", index, len(datagram), datagramSize)
		}
	}
}

func TestOfferPassesOnlyADueDatagramThatOvertakesNone(t *testing.T) {
	link, datagram, later := NewLink(testLink, 1), make([]byte, datagramSize), startTime.Add(time.Second)
	if !link.Offer(later, startTime, datagram) || link.GetDeadline() != monotime.Never {
		t.Error("a due datagram on an empty link was queued")
	}
	if link.Offer(startTime.Add(testLink.Delay), startTime, datagram) {
		t.Error("a datagram passed before it was due")
	}
	if link.Offer(later, startTime, datagram) {
		t.Error("a datagram overtook a queued one")
	}
}

func TestConditions(t *testing.T) {
	for _, test := range []struct {
		name             string
		conditions       Conditions
		load             float64
		expectedCount    int
		expectedCounters Counters
		tolerance        float64
		isReordered      bool
	}{
		{name: "full load", load: 1, expectedCount: sentCount},
		{name: "twice the capacity", load: 2, expectedCount: 5500, expectedCounters: Counters{QueueDropCount: 4500}, tolerance: 1},
		{name: "cut", conditions: Conditions{Cut: true}, load: 1, expectedCounters: Counters{FaultDropCount: sentCount}},
		{name: "loss", conditions: Conditions{LossPercent: 20}, load: 1, expectedCount: 8000, expectedCounters: Counters{FaultDropCount: 2000}, tolerance: 150},
		{name: "duplication", conditions: Conditions{DuplicatePercent: 10}, load: 1, expectedCount: 11_000, tolerance: 150},
		{name: "jitter", conditions: Conditions{Jitter: 20 * time.Millisecond}, load: 1, expectedCount: sentCount},
		{name: "reordering", conditions: Conditions{ReorderPercent: 5}, load: 1, expectedCount: sentCount, isReordered: true},
		{name: "MTU at the packet size", conditions: Conditions{MTU: 1250}, load: 1, expectedCount: sentCount},
		{name: "MTU below the packet size", conditions: Conditions{MTU: 1249}, load: 1, expectedCounters: Counters{MTUDropCount: sentCount}},
	} {
		t.Run(test.name, func(t *testing.T) {
			link := NewLink(testLink, 1)
			link.SetConditions(test.conditions)
			numbers := transferDatagrams(link, time.Duration(float64(transmissionTime)/test.load))
			expectCount := func(name string, count, expected uint64) {
				if math.Abs(float64(count)-float64(expected)) > test.tolerance {
					t.Errorf("%s = %d, expected %d", name, count, expected)
				}
			}
			expectCount("delivered count", uint64(len(numbers)), uint64(test.expectedCount))
			expectCount("QueueDropCount", link.Counters().QueueDropCount, test.expectedCounters.QueueDropCount)
			expectCount("FaultDropCount", link.Counters().FaultDropCount, test.expectedCounters.FaultDropCount)
			expectCount("MTUDropCount", link.Counters().MTUDropCount, test.expectedCounters.MTUDropCount)
			if isReordered := !slices.IsSorted(numbers); isReordered != test.isReordered {
				t.Errorf("reordered = %t, expected %t", isReordered, test.isReordered)
			}
		})
	}
}

func TestJitterStaysWithinItsBound(t *testing.T) {
	const jitter = 4 * time.Millisecond
	link := NewLink(testLink, 1)
	link.SetConditions(Conditions{Jitter: jitter})
	extraDelays := make([]time.Duration, 100)
	for index := range extraDelays {
		sentAt := startTime.Add(time.Duration(index) * time.Second)
		link.Enqueue(sentAt, make([]byte, datagramSize))
		extraDelays[index] = link.GetDeadline().Sub(sentAt) - testLink.Delay - transmissionTime
		link.Dequeue(link.GetDeadline())
	}
	if lowest, highest := slices.Min(extraDelays), slices.Max(extraDelays); lowest < 0 || highest > jitter || highest-lowest < jitter/2 {
		t.Errorf("extra delay is from %v to %v, expected most of 0 to %v", lowest, highest, jitter)
	}
}

func TestSeedDeterminesTheFaults(t *testing.T) {
	transferWithLoss := func(seed uint64) []uint32 {
		link := NewLink(testLink, seed)
		link.SetConditions(Conditions{LossPercent: 2})
		return transferDatagrams(link, transmissionTime)
	}
	if first := transferWithLoss(1); !slices.Equal(first, transferWithLoss(1)) || slices.Equal(first, transferWithLoss(2)) {
		t.Error("the losses must be equal for equal seeds only")
	}
}

func TestNetworkKeepsConditionsSetBeforeALinkIsConfigured(t *testing.T) {
	network := NewNetwork(1)
	network.SetConditions(testLink.Peer, Conditions{Cut: true})
	for _, properties := range []nodeapi.Link{testLink, {Peer: "b", CapacityBps: 100e6, MTU: 1200}} {
		link := network.openLink(0, properties.Key())
		link.Configure(properties)
		transferDatagrams(link, transmissionTime)
	}
	if counters, expected := network.Counters(), (Counters{FaultDropCount: sentCount, MTUDropCount: sentCount}); counters != expected {
		t.Errorf("Counters = %+v, expected %+v", counters, expected)
	}
}

func TestPolicerDropsWhatExceedsItsBucket(t *testing.T) {
	for _, test := range []struct {
		address                          string
		overheadBytes, expectedDropCount int
	}{{"", 0, 0}, {"", 38, 3}, {"[2001:db8::1]:7402", 0, 2}} {
		const burstCount = 100
		properties := testLink
		properties.Address, properties.OverheadBytes, properties.BurstBytes = test.address, test.overheadBytes, burstCount*1250
		link := NewLink(properties, 1)
		for range burstCount {
			link.Enqueue(startTime, make([]byte, datagramSize))
		}
		if actual := link.Counters().QueueDropCount; actual != uint64(test.expectedDropCount) {
			t.Errorf("%+v: %d drops", test, actual)
		}
	}
}

func TestOfferBatchEqualsAnOfferOfEachDatagram(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	properties := nodeapi.Link{CapacityBps: 20e6, Delay: 3 * time.Millisecond, MTU: 1400, OverheadBytes: 18}
	tested, oracle := NewLink(properties, 1), NewLink(properties, 1)
	faults := []Conditions{{}, {}, {}, {}, {Cut: true}, {ReorderPercent: 20}, {Jitter: 9 * time.Millisecond}, {CapacityPercent: 50}}
	offerEach := func(link *Link, now, sentAt monotime.Time, data []byte, segmentSize int) (dueTimes []monotime.Time) {
		for datagram := range slices.Chunk(data, segmentSize) {
			if link.Offer(now, sentAt, datagram) {
				dueTimes = append(dueTimes, link.lastDueAt)
			}
		}
		return dueTimes
	}
	var sentAt monotime.Time
	batchCount := 0
	for step := range 20_000 {
		sentAt = sentAt.Add(time.Duration(random.IntN(12_000)) * time.Microsecond)
		now := sentAt.Add(time.Duration(random.IntN(70)) * time.Millisecond)
		segmentSize := 100 + random.IntN(1300)
		data := make([]byte, segmentSize+random.IntN(30*segmentSize))
		conditions := faults[step/50%len(faults)]
		for _, link := range []*Link{tested, oracle} {
			link.SetConditions(conditions)
			for link.GetDeadline() <= now.Add(-2*time.Millisecond) {
				link.Dequeue(now)
			}
		}
		dueTimes := offerEach(oracle, now, sentAt, data, segmentSize)
		if firstDueAt, isDue := tested.OfferBatch(now, sentAt, len(data), segmentSize); !isDue {
			if step%2 == 0 || len(dueTimes) > 0 || !tested.enqueueBatch(sentAt, data, segmentSize) {
				offerEach(tested, now, sentAt, data, segmentSize)
			}
		} else if len(dueTimes) != (len(data)+segmentSize-1)/segmentSize || dueTimes[0] != firstDueAt {
			t.Fatalf("step %d: the batch is due from %v, expected the datagrams at %v", step, firstDueAt, dueTimes)
		} else {
			batchCount++
		}
		if tested.queue.getIdleAt() != oracle.queue.getIdleAt() || tested.lastDueAt != oracle.lastDueAt ||
			tested.GetDeadline() != oracle.GetDeadline() || tested.Counters() != oracle.Counters() {
			t.Fatalf("step %d: the link is idle at %v with %+v, expected %v with %+v", step,
				tested.queue.getIdleAt(), tested.Counters(), oracle.queue.getIdleAt(), oracle.Counters())
		}
	}
	if batchCount < 1000 || tested.Counters().QueueDropCount == 0 {
		t.Errorf("%d batches were due with %+v, expected at least 1000 and a full queue", batchCount, tested.Counters())
	}
}
