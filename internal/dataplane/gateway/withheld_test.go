package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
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

func TestTakeoverBeforeTheFirstMessageAwaitsTheDecoder(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(networkLatency / 2)
	n.getNode("a").isStopped = true
	successor := n.getNode("b")
	site := successor.gateway.streams[0].receiver.site
	site.outputs[0].retryAt = successor.readClock().Add(time.Second) // stands for an SRT decoder's reconnection
	n.advance(4 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
}
