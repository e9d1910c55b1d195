package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const fastRateBps = 80_000_000

// newPacingPair returns a pair whose timed output has messages in its queue, because its gateway has stalled.
func newPacingPair(t *testing.T) *pair {
	t.Helper()
	p := newPair(t, 200*time.Millisecond)
	p.setRate(fastRateBps)
	p.send(fastRateBps, 100*time.Millisecond, 1316)
	p.advance(150 * time.Millisecond)
	p.now = p.now.Add(15 * time.Millisecond)
	p.advance(tick)
	if p.countQueued() == 0 {
		t.Fatal("no message waits for its pacing after the stall")
	}
	return p
}

// countQueued returns the number of messages that have left the playout buffer, and have not reached the timed output.
func (p *pair) countQueued() int {
	return len(p.sent) - p.receiver.gateway.streams[0].receiver.CountBuffered() - len(p.endpoints[timedURL].messages)
}

func TestNoPacedMessageFollowsASuspensionOrARemoval(t *testing.T) {
	for name, stopOutput := range map[string]func(*pair){
		"suspension": func(p *pair) {
			p.receiver.entry.Output.IsSuspended = true
			p.applyTable(p.receiver, p.receiver.entry)
		},
		"removal of the output": func(p *pair) {
			p.receiver.entry.Output.URLs = []string{directURL}
			p.applyTable(p.receiver, p.receiver.entry)
		},
		"removal of the stream": func(p *pair) { p.applyTable(p.receiver) },
	} {
		for _, isPaused := range []bool{false, true} {
			p := newPacingPair(t)
			output := p.endpoints[timedURL]
			expectedCount := len(output.messages) + p.countQueued()
			if isPaused { // The output may belong to another stream by now.
				expectedCount = len(output.messages)
				p.now = p.now.Add(time.Second)
				p.receiver.gateway.SetHeld(p.now, true)
			}
			stopOutput(p)
			stoppedCount := len(output.messages)
			p.receiver.gateway.SetHeld(p.now, false)
			p.advance(time.Second)
			if stoppedCount != expectedCount || len(output.messages) != expectedCount {
				t.Errorf("%s, paused %t: the output has %d messages at the update and %d later, expected %d",
					name, isPaused, stoppedCount, len(output.messages), expectedCount)
			}
		}
	}
}

func TestPacedMessagesWaitThroughAHold(t *testing.T) {
	p := newPacingPair(t)
	output := p.endpoints[timedURL]
	sentCount := len(output.messages)
	p.now = p.now.Add(time.Second)
	p.receiver.gateway.SetHeld(p.now, true)
	p.advance(50 * time.Millisecond)
	if len(output.messages) != sentCount {
		t.Errorf("the held gateway sent %d messages, expected 0", len(output.messages)-sentCount)
	}
	p.receiver.gateway.SetHeld(p.now, false)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
}

// blockedOutput is a PooledOutput whose Write waits until unblocked is closed. It closes entered before the first wait.
type blockedOutput struct {
	pooledOutput
	entered, unblocked chan struct{}
	enterOnce          sync.Once
}

func (o *blockedOutput) Write(monotime.Time, []byte) {
	o.enterOnce.Do(func() { close(o.entered) })
	<-o.unblocked
}

func TestBlockedOutputHasABoundedBacklogAndDelaysNoOther(t *testing.T) {
	const blockedURL = "udp://127.0.0.1:6001"
	p := newPair(t, 0)
	p.receiver.entry.Output.URLs = []string{timedURL, blockedURL}
	p.applyTable(p.receiver, p.receiver.entry)
	blocked := &blockedOutput{pooledOutput: pooledOutput{memoryOutput{&memoryEndpoint{}}}, entered: make(chan struct{}), unblocked: make(chan struct{})}
	defer close(blocked.unblocked)

	// A worker of another pool takes the output's queue, and stays in its Write.
	r := p.receiver.gateway.streams[0].receiver
	output := r.ListOutputs()[1]
	pool := sendpool.New(sendpool.Options{MaxWorkerCount: 1})
	output.Adapter = pool.NewQueue(blocked)
	pool.Update(monotime.Now(), true)
	output.Adapter.Push(slices.Repeat([]playout.Message{{Pin: new(messagequeue.Pin)}}, 1000), sendpool.Unpaced)
	pool.Update(monotime.Now().Add(time.Hour), true) // so that a stall of the test does not stop the worker
	pool.Dispatch()
	<-blocked.entered

	for range 100 {
		pool.Update(p.now, true)
		p.send(rateBps*0.9, 100*time.Millisecond, 1316)
	}
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
	maxCount := (pipeline.MinHoldSize+output.Stream.Info.ComputeQueueLimit(pipeline.MaxHoldTime))/1316 + 1
	dropCount := p.receiverStatus.Outputs[1].DropCount
	if count := output.Backlog.Len(); count > maxCount || dropCount == 0 {
		t.Errorf("the backlog has %d messages after %d drops, expected at most %d and some drops", count, dropCount, maxCount)
	}
}

// fastNetwork is a network whose encoder sends fastPacketCount packets in each tick, evenly.
type fastNetwork struct {
	*network
	sentCount int
}

const fastPacketCount = 7

// newFastNetwork returns a network whose holder has messages in the send queue of siteURL, because it has stalled.
func newFastNetwork(t *testing.T) *fastNetwork {
	n := &fastNetwork{network: newTakeNetwork(t)}
	n.stopEncoders(true)
	for _, node := range n.nodes {
		for index := range node.table.Links {
			entry := &node.table.Links[index]
			entry.CapacityBps = 1e9
			n.arcs[[2]string{node.id, entry.Peer}] = wan.NewLink(*entry, 1)
		}
	}
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[0].RateBps = fastRateBps
		streams[0].Routes = slices.Clone(streams[0].Routes)
		streams[0].Routes[0].ReservedBps = plan.ComputeReservedBps(fastRateBps)
		return streams
	})
	n.send(networkLatency + 200*time.Millisecond)
	n.getNode("a").isStopped = true
	n.send(5 * tick)
	n.getNode("a").isStopped = false
	n.send(tick)
	if n.getNode("a").gateway.streams[0].receiver.ListOutputs()[0].Adapter.CountUnsent() == 0 {
		t.Fatal("no message waits for its pacing after the stall")
	}
	return n
}

func (n *fastNetwork) send(duration time.Duration) {
	node := n.getNode("s")
	for range duration / tick {
		for index := range fastPacketCount {
			n.sendPacket(encoder{gatewayID: "s", url: inputURL, ssrc: 1}, n.sentCount)
			n.sentCount++
			arrival := node.readClock().Add(tick*time.Duration(index)/fastPacketCount - tick)
			node.inputs[inputURL].times = append(node.inputs[inputURL].times, arrival)
		}
		n.advance(tick)
	}
}

func TestSiteOutputSpreadsLateMessages(t *testing.T) {
	n := newFastNetwork(t)
	n.send(200 * time.Millisecond)
	n.advance(time.Second)
	n.expectReception(siteURL, n.sentCount, reception{ssrcs: "1"}, 6*tick)
	// Without pacing, the six ticks of the stall leave at once.
	times := n.decoders[siteURL].times
	for index := 3 * fastPacketCount; index < len(times); index++ {
		if times[index] == times[index-3*fastPacketCount] {
			t.Fatalf("more than %d packets left at %v", 3*fastPacketCount, times[index])
		}
	}
}

func TestPacedSiteOutputLosesNothingAtAChangeOfTheHolder(t *testing.T) {
	const maxRepeatCount = fastPacketCount * int(maxRepeatTime/tick)
	drain := func(n *fastNetwork) {
		n.getNode("a").table.IsDrained = true
		n.getNode("a").applyTable()
	}
	pause := func(n *fastNetwork, duration time.Duration) {
		n.getNode("a").isStopped = true
		n.send(duration)
		n.getNode("a").isStopped = false
	}
	for name, test := range map[string]struct {
		injectFault func(*fastNetwork)
		repeatCount int
	}{
		"kill":            {func(n *fastNetwork) { n.getNode("a").isStopped = true }, maxRepeatCount},
		"cut":             {func(n *fastNetwork) { n.setCut(true, "a") }, maxRepeatCount},
		"long pause":      {func(n *fastNetwork) { pause(n, 300*time.Millisecond) }, maxRepeatCount},
		"short pause":     {func(n *fastNetwork) { pause(n, 30*time.Millisecond) }, 0},
		"drain":           {drain, 0},
		"stall and drain": {func(n *fastNetwork) { pause(n, 30*time.Millisecond); drain(n) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newFastNetwork(t)
			test.injectFault(n)
			n.send(400 * time.Millisecond)
			n.advance(2 * time.Second)
			n.expectReception(siteURL, n.sentCount, reception{ssrcs: "1", repeatCount: test.repeatCount}, maxProgressSkew)
		})
	}
}
