package forwarding

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// These tests cover single engines. Package simulation tests whole networks under faults.

const (
	sourceIndex = iota
	relayIndex
	receiverIndex
	testStream = 1
)

var chainIDs = [...]string{"source", "relay", "receiver"}

// chain is a source, a relay and a receiver on links without delay.
type chain struct {
	now     monotime.Time
	engines [3]*Engine
	// isOverloaded gives an engine a lag of overloadLag.
	isOverloaded [3]bool
	// onDatagram, if set, sees each datagram and reports whether to deliver it.
	onDatagram func(to int, datagram []byte) bool

	// beforeStep, if set, runs once in each millisecond.
	beforeStep func()

	// wakeUpCounts counts the Steps at or after the deadline that the previous one returned.
	wakeUpCounts [3]int
	deadlines    [3]monotime.Time

	from, to int
	datagram []byte
	buffer   [wire.MaxDatagramSize]byte

	deliveredCount  int
	discontinuities []Discontinuity
}

func newChain(mode api.Mode) *chain {
	c := &chain{now: monotime.Time(time.Hour)}
	for index, id := range chainIDs {
		c.engines[index] = New(Config{
			NodeID: id, Random: rand.NewChaCha8([32]byte{byte(index)}),
			Identity: link.Identity{
				GetKey:     func() ([]byte, []byte) { return bytes.Repeat([]byte{byte(index)}, 32), nil },
				VerifyPeer: func(string, []byte, []byte) error { return nil },
			},
		})
		stream := nodeapi.Stream{Number: testStream, RateBps: 400e6, MTU: 1500, Routes: []nodeapi.Route{{Generation: 1, ReservedBps: 470e6}}}
		var links []nodeapi.Link
		if stream.Input = (&nodeapi.Input{}); index != sourceIndex {
			stream.Input, stream.Routes[0].PrimaryParent = nil, chainIDs[index-1]
			links = append(links, newChainLink(index-1, 1e9))
		}
		if stream.Output = (&nodeapi.Output{Mode: mode}); index != receiverIndex {
			stream.Output, stream.Routes[0].PrimaryChildren = nil, []string{chainIDs[index+1]}
			links = append(links, newChainLink(index+1, 1e9))
		}
		c.engines[index].Apply(c.now, &nodeapi.Update{Snapshot: true, Links: links, Streams: []nodeapi.Stream{stream}})
	}
	c.engines[receiverIndex].FindStream(testStream).SetSink(c)
	c.run(500 * time.Millisecond)
	return c
}

func getChainAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index))
}

func newChainLink(peerIndex int, capacityBps int64) nodeapi.Link {
	return nodeapi.Link{Peer: chainIDs[peerIndex], Address: getChainAddress(peerIndex).String(), CapacityBps: capacityBps, MTU: 1500}
}

func (*chain) Prefetch() {}

func (c *chain) Deliver(monotime.Time, []byte) { c.deliveredCount++ }

func (c *chain) Skip(_ monotime.Time, discontinuity Discontinuity) {
	c.discontinuities = append(c.discontinuities, discontinuity)
}

func (c *chain) Allocate(_ PeerIndex, path link.Path, size int) []byte {
	c.flush()
	c.to, c.datagram = int(path.Remote.Port()), c.buffer[:size]
	return c.datagram
}

func (c *chain) flush() {
	if c.datagram != nil && (c.onDatagram == nil || c.onDatagram(c.to, c.datagram)) {
		c.receive(c.datagram)
	}
	c.datagram = nil
}

func (c *chain) receive(datagram []byte) {
	c.engines[c.to].Receive(c.now, link.Path{Remote: getChainAddress(c.from)}, datagram)
}

func (c *chain) run(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(time.Millisecond) {
		if c.beforeStep != nil {
			c.beforeStep()
		}
		for c.from = range c.engines {
			if c.isOverloaded[c.from] {
				c.engines[c.from].RecordRead(c.now.Add(-overloadLag), false)
			}
			if c.now >= c.deadlines[c.from] {
				c.wakeUpCounts[c.from]++
			}
			c.deadlines[c.from] = c.engines[c.from].Step(c.now, c)
			c.flush()
		}
	}
}

var testPayload = make([]byte, 1316)

func (c *chain) publish(count int) {
	for range count {
		c.engines[sourceIndex].FindStream(testStream).Publish(c.now, testPayload)
	}
	c.run(time.Millisecond)
}

func TestOnlyBestEffortGivesUpOnAHole(t *testing.T) {
	for mode, expected := range map[api.Mode][]Discontinuity{
		api.ModeReliable:   nil,
		api.ModeBestEffort: {{Reason: ReasonLost, LostCount: 1}},
	} {
		c := newChain(mode)
		const droppedSize = 500
		c.onDatagram = func(_ int, datagram []byte) bool {
			return len(datagram) < droppedSize || len(datagram) > len(testPayload)
		}
		c.engines[sourceIndex].FindStream(testStream).Publish(c.now, testPayload[:droppedSize])
		c.publish(2)
		c.run(2 * plan.RepairTime)
		c.onDatagram = nil
		c.run(200 * time.Millisecond)
		if !slices.Equal(c.discontinuities, expected) || c.deliveredCount != 3-len(expected) {
			t.Errorf("%s: %d packets and discontinuities %v, expected %v", mode, c.deliveredCount, c.discontinuities, expected)
		}
	}
}

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.onDatagram = func(to int, datagram []byte) bool {
		if to == receiverIndex && len(datagram) > len(testPayload) {
			c.receive(datagram[:wire.HeaderSize])
			c.receive(datagram[:len(datagram)-1])
			c.receive(append(bytes.Clone(datagram[:len(datagram)-1]), ^datagram[len(datagram)-1]))
			c.receive(datagram)
		}
		return true
	}
	c.publish(1)
	expected := Counters{MalformedCount: 1, UnauthenticatedCount: 2, ReplayedCount: 1}
	if actual := c.engines[receiverIndex].Counters(); actual != expected || c.deliveredCount != 1 {
		t.Fatalf("%d packets and counters %+v, expected 1 and %+v", c.deliveredCount, actual, expected)
	}
}

func TestKeysRotateAndALostKeyIsSentAgain(t *testing.T) {
	c := newChain(api.ModeReliable)
	const rotationCount = 3
	secrets := map[wire.Key]bool{}
	for range rotationCount {
		dropCounts := [len(chainIDs)]int{}
		c.onDatagram = func(to int, datagram []byte) bool {
			if bytes.Contains(datagram, testPayload[:32]) {
				t.Fatal("a datagram has the payload in clear text")
			}
			isDropped := wire.DatagramType(datagram[1]) == wire.KeyedPacket && dropCounts[to] < keyedPacketCount
			if isDropped {
				dropCounts[to]++
			}
			return !isDropped
		}
		c.publish(2 * keyedPacketCount)
		source := c.engines[sourceIndex].FindStream(testStream)
		secrets[wire.Key{Secret: source.keys.FindKey(source.log.Get(source.log.Next() - 1)).Secret}] = true
		if c.run(keyLifetime); dropCounts[relayIndex]+dropCounts[receiverIndex] != 2*keyedPacketCount {
			t.Fatalf("dropped %v keys, expected %d on each link", dropCounts, keyedPacketCount)
		}
	}
	if len(secrets) != rotationCount || c.deliveredCount != 2*keyedPacketCount*rotationCount || len(c.discontinuities) > 0 {
		t.Fatalf("%d keys, %d packets and discontinuities %v after %d rotations", len(secrets), c.deliveredCount, c.discontinuities, rotationCount)
	}
}

func TestFewPacketsOfALongRepairCarryTheKey(t *testing.T) {
	const packetCount = 60
	c, keyedCount := newChain(api.ModeReliable), 0
	c.onDatagram = func(to int, datagram []byte) bool {
		if to != receiverIndex || wire.DatagramType(datagram[1]) != wire.KeyedPacket {
			return true
		}
		keyedCount++
		return keyedCount > keyedPacketCount
	}
	c.publish(packetCount)
	if c.run(100 * time.Millisecond); keyedCount != 2*keyedPacketCount || c.deliveredCount != packetCount {
		t.Fatalf("%d packets carried the key and %d of %d were delivered", keyedCount, c.deliveredCount, packetCount)
	}
}

func TestPacketsWithoutTheirKeyFormOneHole(t *testing.T) {
	const packetCount = 30
	c, maxHoleCount := newChain(api.ModeReliable), 0
	c.onDatagram = func(_ int, datagram []byte) bool {
		maxHoleCount = max(maxHoleCount, len(c.engines[relayIndex].FindStream(testStream).repair.holes))
		return wire.DatagramType(datagram[1]) != wire.KeyedPacket
	}
	c.publish(packetCount)
	c.onDatagram = nil
	if c.run(100 * time.Millisecond); maxHoleCount != 1 || c.deliveredCount != packetCount {
		t.Fatalf("the relay had %d holes and %d of %d packets were delivered, expected one hole", maxHoleCount, c.deliveredCount, packetCount)
	}
}

func TestRemovedStreamFreesItsLog(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.publish(10)
	relay := c.engines[relayIndex]
	stream := relay.FindStream(testStream)
	relay.Apply(c.now, &nodeapi.Update{RemovedStreams: []uint32{testStream}})
	c.publish(10)
	c.engines[sourceIndex].VisitBranches(func(branch BranchStatus) { t.Errorf("the source still has branch %+v", branch) })
	if stream.Status().StoredBytes != 0 || len(relay.timers) != 0 || c.deliveredCount != 10 {
		t.Fatalf("status %+v, %d timers, %d packets delivered", stream.Status(), len(relay.timers), c.deliveredCount)
	}
}

func TestRelayFetchesWhatItReleasedFromTheSource(t *testing.T) {
	c := newChain(api.ModeReliable)
	const packetCount = 1500
	for range packetCount - 1 {
		c.publish(1)
	}
	storedCount := c.engines[relayIndex].FindStream(testStream).Status().StoredBytes / len(testPayload)
	// The receiver returns to the first packet, like a gateway with an old checkpoint.
	received := c.engines[receiverIndex].FindStream(testStream)
	first := received.getPacketID(0)
	received.clearEpoch()
	received.ResumeOutput(c.now, first)
	c.deliveredCount = 0
	c.publish(1)
	c.run(time.Second)
	if storedCount > packetCount/3 || c.deliveredCount != packetCount || len(c.discontinuities) > 0 {
		t.Fatalf("the relay kept %d of %d packets; %d were delivered, with discontinuities %v", storedCount, packetCount, c.deliveredCount, c.discontinuities)
	}
}

func TestChildThatJoinsAfterAnOutageIsRepairedFromWhatItsParentHasHeld(t *testing.T) {
	c := newChain(api.ModeBestEffort)
	c.publish(1)
	c.onDatagram = func(to int, _ []byte) bool { return to != receiverIndex }
	for range 1000 {
		c.publish(1)
	}
	c.onDatagram = nil
	for range 500 {
		c.publish(1)
	}
	c.run(time.Second)
	if resentCount := c.engines[sourceIndex].ListLinks()[0].ResentCount; resentCount > 0 {
		t.Errorf("the source resent %d packets that the relay had held", resentCount)
	}
}

func TestChildResumesInOrderFromWhatItsParentHasHeld(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.publish(1)
	c.onDatagram = func(to int, _ []byte) bool { return to != receiverIndex }
	const packetCount = 1500
	for range packetCount - 1 {
		c.publish(1)
	}
	c.onDatagram = nil
	c.run(time.Second)
	resentCount := c.engines[sourceIndex].ListLinks()[0].ResentCount
	repairCount := c.engines[receiverIndex].FindStream(testStream).Status().RepairCount
	if c.deliveredCount != packetCount || len(c.discontinuities) > 0 || resentCount+repairCount > 0 {
		t.Errorf("%d of %d packets were delivered, %d as repairs, with discontinuities %v; the source resent %d", c.deliveredCount, packetCount, repairCount, c.discontinuities, resentCount)
	}
	for range packetCount {
		c.publish(1)
	}
	if storedCount := c.engines[relayIndex].FindStream(testStream).Status().StoredBytes / len(testPayload); storedCount > packetCount/3 {
		t.Errorf("the relay still keeps %d packets, expected at most %d", storedCount, packetCount/3)
	}
}

func TestRelayKeepsABurstUntilASlowLinkCouldHaveSentIt(t *testing.T) {
	c := newChain(api.ModeReliable)
	const packetCount = 38_000 // one second at the stream's rate
	c.publish(packetCount)
	c.run(1200 * time.Millisecond)
	c.publish(2 * evictionInterval)
	if log := &c.engines[relayIndex].FindStream(testStream).log; log.Get(packetCount-1) == nil {
		t.Fatalf("the relay's log starts at %d, after the burst of %d packets", log.Base(), packetCount)
	}
}

// fillLogs runs until the logs evict as fast as they store.
func (c *chain) fillLogs(batchSize int) {
	for range 3000 {
		c.publish(batchSize)
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	c := newChain(api.ModeReliable)
	c.fillLogs(8)
	if count := testing.AllocsPerRun(1000, func() { c.publish(8) }); count != 0 || c.deliveredCount != 4001*8 {
		t.Fatalf("%v allocations for each batch, %d packets delivered", count, c.deliveredCount)
	}
}

// BenchmarkChain measures two hops without sockets.
func BenchmarkChain(b *testing.B) {
	const batchSize = 32
	c := newChain(api.ModeReliable)
	c.fillLogs(batchSize)
	b.SetBytes(int64(batchSize * len(testPayload)))
	for b.Loop() {
		c.publish(batchSize)
	}
}

// receiveFuzzedPackets passes input as an authentic packet without a key, and then as one with a key and no valid tag.
func (c *chain) receiveFuzzedPackets(from *peer, input []byte) {
	if len(input) < wire.MaxPacketHeaderSize+wire.SealOverhead {
		return
	}
	source, forged := c.engines[sourceIndex].FindStream(testStream), receivedPacket{sealed: input[wire.MaxPacketHeaderSize:]}
	forged.Parse(input)
	authentic := receivedPacket{PacketHeader: wire.PacketHeader{PacketID: forged.PacketID}}
	authentic.sealed = source.keys.Seal(nil, &from.engine.keyWorkspace, source.source.keyNumber, forged.PacketID, forged.sealed)
	for _, packet := range []*receivedPacket{&authentic, &forged} {
		from.engine.FindStream(testStream).receivePacket(c.now, from, packet)
	}
}

// FuzzFrames checks that no frames from an authenticated neighbour stop an engine or unbound its log.
func FuzzFrames(f *testing.F) {
	epoch := newChain(api.ModeReliable).engines[sourceIndex].FindStream(testStream).epoch
	for _, sequence := range []uint64{0, 9, maxSequence, maxSequence * 2} {
		id := wire.PacketID{Stream: testStream, Epoch: epoch, Sequence: sequence}
		f.Add(wire.Marker{Next: id, Generation: 1, Serial: 99}.Append(nil))
		f.Add(wire.Position{Next: id}.Append(wire.Synchronized{Next: id}.Append(nil)))
		f.Add(wire.RepairRequest{From: id, Count: 1 << 31}.Append(wire.Expired{Floor: id}.Append(nil)))
		header, _ := (&wire.PacketHeader{PacketID: id, HasKey: true}).Append(nil)
		f.Add(append(header, make([]byte, wire.SealOverhead)...))
		cancel := wire.Subscribe{From: id, Generation: 1, Serial: 98}.Append(nil)
		f.Add(wire.Subscribe{From: id, Generation: 1, Serial: 99, Demand: wire.Demand{Active: true, Hops: [4]uint8{3}}}.Append(cancel))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		c := newChain(api.ModeBestEffort)
		c.publish(5)
		for _, engine := range c.engines {
			for _, peer := range engine.peers {
				frames := input[:min(len(input), wire.MaxFramesSize)]
				c.receiveFuzzedPackets(peer, frames)
				for len(frames) > 0 {
					frames, _ = engine.receiveFrame(c.now, peer, frames)
				}
			}
		}
		c.publish(5)
		c.run(20 * time.Millisecond)
		if size := c.engines[relayIndex].FindStream(testStream).Status().StoredBytes; size > 12*wire.MaxFramesSize {
			t.Fatalf("the relay stores %d bytes after 10 packets", size)
		}
	})
}
