package forwarding

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// copyStream returns the table entry of testStream at an engine, with another number.
func (c *chain) copyStream(index int, number uint32) nodeapi.Stream {
	stream := c.engines[index].FindStream(testStream)
	entry := stream.entry
	entry.Number, entry.Routes = number, []nodeapi.Route{stream.routes[0].entry}
	return entry
}

// The limits are counts for each second, so they hold on any host.
func TestSilentStreamsCostFewWakeUpsUpdatesAndDatagrams(t *testing.T) {
	const (
		streamCount      = 50
		secondCount      = 5
		maxWakeUpCount   = int(time.Second/link.IdleHelloInterval) + 1
		maxDatagramCount = 5 * maxWakeUpCount // hellos on four arcs, and the markers
		maxUpdateCount   = 6                  // for each stream at an engine
	)
	c := newChain(api.ModeReliable)
	for index, engine := range c.engines {
		var update nodeapi.Update
		for number := range uint32(streamCount - 1) {
			entry := c.copyStream(index, testStream+1+number)
			entry.RateBps, entry.Routes[0].ReservedBps = 1e6, 1.2e6
			update.Streams = append(update.Streams, entry)
		}
		engine.Apply(c.now, &update)
	}
	c.publish(10)
	c.run(3 * time.Second)

	datagramCount, updateCounts, deadlines := 0, [len(chainIDs)]int{}, map[*Stream]monotime.Time{}
	c.onDatagram = func(int, []byte) bool {
		datagramCount++
		return true
	}
	c.beforeStep = func() {
		for index, engine := range c.engines {
			for _, stream := range engine.timers {
				if previous, isKnown := deadlines[stream]; isKnown && previous != stream.deadline {
					updateCounts[index]++
				}
				deadlines[stream] = stream.deadline
			}
		}
	}
	c.wakeUpCounts = [len(chainIDs)]int{}
	c.run(secondCount * time.Second)
	for index, id := range chainIDs {
		wakeUpCount, updateCount := c.wakeUpCounts[index]/secondCount, updateCounts[index]/secondCount
		if wakeUpCount > maxWakeUpCount || updateCount > streamCount*maxUpdateCount {
			t.Errorf("%s: %d wake-ups and %d updates a second, expected at most %d and %d", id, wakeUpCount, updateCount, maxWakeUpCount, streamCount*maxUpdateCount)
		}
	}
	if datagramCount/secondCount > maxDatagramCount {
		t.Errorf("%d datagrams a second, expected at most %d", datagramCount/secondCount, maxDatagramCount)
	}
}

func TestChildSubscribesAgainAfterItsParentsTableLackedTheStream(t *testing.T) {
	for _, absence := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 3 * time.Second} {
		c := newChain(api.ModeReliable)
		c.publish(10)
		relay, entry := c.engines[relayIndex], c.copyStream(relayIndex, testStream)
		relay.Apply(c.now, &nodeapi.Update{RemovedStreams: []uint32{testStream}})
		c.run(absence)
		relay.Apply(c.now, &nodeapi.Update{Streams: []nodeapi.Stream{entry}})
		c.publish(10)
		if c.run(2 * epochTimeout); c.deliveredCount != 20 || len(c.discontinuities) > 0 {
			t.Errorf("absence %v: %d of 20 packets were delivered, with discontinuities %v", absence, c.deliveredCount, c.discontinuities)
		}
	}
}

// The page faults of a growing log would sustain an overload.
func TestRelayKeepsALongerLogOnlyAfterItsOwnStall(t *testing.T) {
	const stallTime = 600 * time.Millisecond
	c := newChain(api.ModeReliable)
	measureStoredTime := func(duration time.Duration) time.Duration {
		for range duration / time.Millisecond {
			c.publish(1)
		}
		return time.Duration(c.engines[relayIndex].FindStream(testStream).Status().StoredBytes/len(testPayload)) * time.Millisecond
	}
	c.isOverloaded[sourceIndex] = true
	if stored := measureStoredTime(overloadHoldTime); stored > relayCacheTime+plan.MaxLateness {
		t.Errorf("the relay keeps %v near an overload, expected about %v", stored, relayCacheTime)
	}
	c.isOverloaded[sourceIndex] = false
	c.now = c.now.Add(stallTime)
	if stored := measureStoredTime(plan.MaxLateness); stored < relayCacheTime {
		t.Errorf("the relay keeps %v after its stall, expected the %v that it had before", stored, relayCacheTime)
	}
	if stored := measureStoredTime(3 * overloadHoldTime); stored > relayCacheTime+plan.MaxLateness {
		t.Errorf("the relay keeps %v long after its stall, expected about %v", stored, relayCacheTime)
	}
}

// A node that has missed the last packets before a silence requests them only after it.
func TestRelayKeepsTheLastPacketsThroughASilence(t *testing.T) {
	c := newChain(api.ModeReliable)
	publishFor := func(duration time.Duration) {
		for range duration / time.Millisecond {
			c.publish(1)
		}
	}
	log := &c.engines[relayIndex].FindStream(testStream).log
	publishFor(time.Second)
	last := log.Next() - 1
	c.run(time.Second)
	if publishFor(relayCacheTime / 2); log.Get(last) == nil {
		t.Errorf("the relay lacks packet %d, the last before a silence that has just ended", last)
	}
	if publishFor(relayCacheTime); log.Get(last) != nil {
		t.Errorf("the relay still has packet %d long after the silence", last)
	}
}

func TestAConfirmationEndsNoDetourThatIsFarAhead(t *testing.T) {
	c := newChain(api.ModeReliable)
	for range 2000 {
		c.publish(1)
	}
	stream := c.engines[relayIndex].FindStream(testStream)
	stream.rate.packetRate = 1000
	for _, test := range []struct {
		leadCount              uint64
		isOverloaded, expected bool
	}{{200, false, true}, {400, false, false}, {400, true, false}} {
		parent := &upstream{next: stream.log.Next() - test.leadCount}
		parent.confirmedNext = parent.next
		parent.expectedNext = parent.next
		if test.isOverloaded {
			stream.engine.load.overloadTimeLeft = overloadHoldTime
		}
		if actual := stream.isSynchronized(parent, parent.next); actual != test.expected {
			t.Errorf("%+v: isSynchronized is %v", test, actual)
		}
	}
}
