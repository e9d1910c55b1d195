package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
	if events := p.endpoints[directURL].events; !slices.Equal(events, []Event{EventJoin}) {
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
	p := newPair(t, 0)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = 120*time.Millisecond, 9
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.source.entry.Input = &nodeapi.Input{URL: backupURL}
	p.applyTable(p.source, p.source.entry)
	p.advance(time.Second)
	var symptom error
	if p.inputStatus.DiscardCount > 0 {
		symptom = fmt.Errorf("discard_count is %d", p.inputStatus.DiscardCount)
	}
	knownbug.ExpectFailure(t, "replaced-srt-input-discards-its-latency", symptom)
}
