package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestWithheldMessagesAreADiscontinuityAtOnce(t *testing.T) {
	p := newPair(t, 0)
	for _, isSuspended := range []bool{true, false, true} {
		p.receiver.entry.Output.IsSuspended = isSuspended
		p.applyTable(p.receiver, p.receiver.entry)
		p.advance(time.Second)
	}
	if events := p.endpoints[directURL].events; len(events) > 0 {
		t.Fatalf("the events are %v before any message was withheld, expected none", events)
	}
	p.send(rateBps, 100*time.Millisecond, 1316)
	if events := p.endpoints[directURL].events; !slices.Equal(events, []driver.Event{driver.EventJoin}) {
		t.Errorf("the events are %v during the suspension, expected one join", events)
	}
}

func TestLowerStartAfterARestoreDiscardsNothing(t *testing.T) {
	p := newPair(t, 500*time.Millisecond)
	start := nodeapi.Mark(handoverTime.UnixNano())
	p.setManagerClock(p.source, 0)
	p.setManagerClock(p.receiver, 0)
	for _, mark := range []nodeapi.Mark{start, 0} {
		p.source.entry.LatestStart, p.receiver.entry.Output.Start = mark, mark
		p.changeStream(func(*nodeapi.Stream) {})
		p.send(rateBps/4, time.Second, 1316)
	}
	p.advance(time.Second)
	p.expectAllDelivered(timedURL, directURL)
}

func TestReplacedInputDeliversWhatItBuffers(t *testing.T) {
	const inputLatency = 1500 * time.Millisecond // above the burst
	p := newPair(t, 0)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = inputLatency, 9
	p.send(rateBps, 100*time.Millisecond, 1316)
	changed := p.source.entry
	changed.Input = &nodeapi.Input{URL: backupURL}
	p.applyTable(p.source, changed)
	// Both inputs have messages at the full rate.
	next := p.endpoints[backupURL]
	for age := time.Duration(0); age < inputLatency; age += 1316 * 8 * time.Second / rateBps {
		next.Write(p.now.Add(age), fmt.Appendf(nil, "%1316d", age))
	}
	waiting := next.messages
	p.send(rateBps, inputLatency, 1316)
	input.bufferedCount, p.sent = 0, append(p.sent, waiting...)
	p.advance(3 * time.Second)
	if p.expectAllDelivered(timedURL, directURL); !input.isStopped || !input.isClosed || p.inputStatus.DiscardCount > 0 {
		t.Errorf("isStopped is %t, isClosed is %t and discard_count is %d", input.isStopped, input.isClosed, p.inputStatus.DiscardCount)
	}
}

func TestSenderThatMustReconnectToItsReplacedInputIsALoss(t *testing.T) {
	p := newPair(t, 0)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = time.Second, 9
	p.source.entry.Input = &nodeapi.Input{URL: inputURL + "?sources=127.0.0.1"}
	p.applyTable(p.source, p.source.entry)
	input.bufferedCount = 0
	p.advance(time.Second)
	if events := p.endpoints[directURL].events; p.inputStatus.DiscardCount > 0 || !slices.Equal(events, []driver.Event{driver.EventInputLoss}) {
		t.Errorf("got the events %v and discard_count %d, expected one input loss and no discard", events, p.inputStatus.DiscardCount)
	}
}

func TestReplacedInputThatMustCloseCountsWhatItBuffers(t *testing.T) {
	for name, change := range map[string]func(*nodeapi.Stream){
		"another input": func(entry *nodeapi.Stream) { entry.Input = &nodeapi.Input{URL: inputURL} },
		"deletion":      func(entry *nodeapi.Stream) { entry.IsDeleted = true },
	} {
		p := newPair(t, 0)
		input := p.endpoints[inputURL]
		input.latency, input.bufferedCount = time.Second, 9
		p.source.entry.Input = &nodeapi.Input{URL: backupURL}
		p.applyTable(p.source, p.source.entry)
		p.endpoints[backupURL].Write(p.now, []byte("waiting"))
		change(&p.source.entry)
		p.applyTable(p.source, p.source.entry)
		p.advance(100 * time.Millisecond)
		if output := p.endpoints[directURL]; !input.isClosed || len(output.messages) != 1 || !slices.Equal(output.events, []driver.Event{driver.EventInputLoss}) {
			t.Errorf("%s: got %d messages and the events %v, expected one input loss and the waiting message", name, len(output.messages), output.events)
		}
	}
}

func TestSourceSiteThatBecomesAReceiverStartsInMidStream(t *testing.T) {
	p := newPair(t, 0)
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.source.entry.Output = &nodeapi.Output{Mode: p.receiver.entry.Output.Mode}
	p.applyTable(p.source, p.source.entry)
	if p.source.gateway.streams[0].Info.Position.GetSequence() == 0 {
		t.Error("the native output opens at the stream's first packet, so it reports no join")
	}
}

func TestSourceHasABacklogUntilItsBurstHasLeft(t *testing.T) {
	p := newPair(t, 0)
	p.queueInput(500, 1316)
	for p.advance(tick); p.source.gateway.sources[0].HasBacklog(); {
		p.advanceWithPolls(tick)
	}
	p.advance(2 * tick)
	p.expectAllDelivered(directURL)
}

func TestBacklogBehindAReplacedInputLeavesAtCatchUpSpeed(t *testing.T) {
	const inputLatency, interval = 2 * time.Second, 10 * time.Millisecond
	p := newPair(t, time.Second)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = inputLatency, 9
	changed := p.source.entry
	changed.Input = &nodeapi.Input{URL: backupURL}
	p.applyTable(p.source, changed)
	for range inputLatency / interval {
		p.queueInput(1, 1316)
		p.endpoints[backupURL].Write(p.now, make([]byte, 1316))
		p.advance(interval)
	}
	if unreadCount := len(p.endpoints[backupURL].messages); unreadCount > 0 {
		t.Errorf("%d messages wait in the new input's socket, which can overflow", unreadCount)
	}
	input.bufferedCount = 0
	p.advance(2 * inputLatency)
	if times := p.endpoints[timedURL].times[len(p.sent):]; times[len(times)-1].Sub(times[0]) < inputLatency/2-2*interval {
		t.Errorf("a backlog of %v left within %v", inputLatency, times[len(times)-1].Sub(times[0]))
	}
}

func TestSenderThatMustReconnectToAWildcardAddressIsALoss(t *testing.T) {
	p := newPair(t, 0)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = time.Second, 9
	p.source.entry.Input = &nodeapi.Input{URL: "udp://0.0.0.0:5000"}
	p.applyTable(p.source, p.source.entry)
	input.bufferedCount = 0
	if p.advance(time.Second); len(p.endpoints[directURL].events) == 0 {
		t.Error("the receiver has no input loss")
	}
}

func TestLowerRateAppliesBehindWhatTheInputBuffers(t *testing.T) {
	const inputLatency = time.Second
	p := newPair(t, 0)
	p.endpoints[inputURL].latency = inputLatency
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.changeStream(func(entry *nodeapi.Stream) { entry.RateBps, entry.Burst = rateBps/4, 100*time.Millisecond })
	p.send(rateBps, inputLatency, 1316)
	p.send(rateBps/4, 2*time.Second, 1316)
	p.advance(2 * time.Second)
	p.expectAllDelivered(directURL)
	if p.send(rateBps, 2*time.Second, 1316); p.inputStatus.PolicerDropCount == 0 {
		t.Error("the policer still admits the earlier rate")
	}
}

func TestBacklogBehindAReplacedInputKeepsItsSpacingAtTheNextChange(t *testing.T) {
	const inputLatency, interval = time.Second, 10 * time.Millisecond
	for _, change := range []func(*nodeapi.Stream){
		func(entry *nodeapi.Stream) { entry.Input = &nodeapi.Input{URL: inputURL} },
		func(entry *nodeapi.Stream) { entry.IsDeleted = true },
	} {
		p := newPair(t, time.Second)
		input := p.endpoints[inputURL]
		input.latency, input.bufferedCount = inputLatency, 9
		p.source.entry.Input = &nodeapi.Input{URL: backupURL}
		p.applyTable(p.source, p.source.entry)
		for range inputLatency / interval {
			p.queueInput(1, 1316)
			p.advance(interval)
		}
		input.bufferedCount = 0
		p.advance(interval)
		change(&p.source.entry)
		p.applyTable(p.source, p.source.entry)
		p.advance(3 * inputLatency)
		p.expectAllDelivered(timedURL)
		var symptom error
		if times := p.endpoints[timedURL].times; times[len(times)-1].Sub(times[0]) < inputLatency/2-2*interval {
			symptom = fmt.Errorf("a backlog of %v left within %v", inputLatency, times[len(times)-1].Sub(times[0]))
		}
		knownbug.ExpectFailure(t, "input-backlog-bursts-at-the-next-change", symptom)
	}
}
