package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
)

func TestHeldGatewayOpensNothing(t *testing.T) {
	p := newPair(t, 0)
	for s, url := range map[*site]string{p.source: inputURL, p.receiver: directURL} {
		p.applyTable(s)
		s.gateway.SetHeld(p.now, true)
		p.applyTable(s, s.entry)
		if p.advance(time.Second); !p.endpoints[url].isClosed {
			t.Errorf("%s opened during the hold", url)
		}
		s.gateway.SetHeld(p.now, false)
		if p.advance(tick); p.endpoints[url].isClosed {
			t.Errorf("%s did not open after the hold", url)
		}
	}
}

func TestOutputThatOpensAfterAHoldGetsTheHeldMessages(t *testing.T) {
	p := newPair(t, 0)
	p.receiver.entry.Output.URLs = nil
	p.applyTable(p.receiver, p.receiver.entry)
	p.receiver.gateway.SetHeld(p.now, true)
	p.receiver.entry.Output.URLs = []string{timedURL, directURL}
	p.applyTable(p.receiver, p.receiver.entry)
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.receiver.gateway.SetHeld(p.now, false)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL, directURL)
}

func TestHeldInputEntersOnlyAnUnchangedStream(t *testing.T) {
	const heldCount = 100
	holds := map[string]func(*pair){
		"paused between steps": func(p *pair) { p.source.gateway.SetHeld(p.now, true) },
		"paused within a step": func(p *pair) {
			p.endpoints[inputURL].clockError = tick // the messages arrive after the step has read the clock
			p.advance(tick)
			p.source.gateway.SetHeld(p.now, true)
			p.advance(tick)
		},
		"cut off": func(p *pair) {
			p.source.gateway.SetHeld(p.now, true)
			p.advance(time.Second)
		},
	}
	for changeName, test := range map[string]struct {
		edit        func(*nodeapi.Stream)
		isDelivered bool
	}{
		"other rate":           {func(entry *nodeapi.Stream) { entry.RateBps /= 100 }, true},
		"other input":          {func(entry *nodeapi.Stream) { entry.Input = &nodeapi.Input{URL: "udp://127.0.0.1:5001"} }, false},
		"input moved and back": {func(entry *nodeapi.Stream) { entry.Input = &nodeapi.Input{URL: inputURL, Revision: 3} }, false},
		"deleted":              {func(entry *nodeapi.Stream) { entry.IsDeleted = true }, false},
	} {
		for holdName, hold := range holds {
			t.Run(holdName+", "+changeName, func(t *testing.T) {
				p := newPair(t, 0)
				p.queueInput(heldCount, 1316)
				hold(p)
				test.edit(&p.source.entry)
				p.applyTable(p.source, p.source.entry)
				p.source.gateway.SetHeld(p.now, false)
				p.advance(2 * time.Second)
				if test.isDelivered {
					p.expectAllDelivered(timedURL, directURL)
				} else if output := p.endpoints[directURL]; len(output.messages) > 0 || p.inputStatus.DiscardCount != heldCount ||
					!slices.Equal(output.events, []driver.Event{driver.EventInputLoss}) {
					t.Errorf("got %d messages, events %v and %+v, expected a counted discard", len(output.messages), output.events, p.inputStatus)
				}
			})
		}
	}
}

func TestInputOfARemovedStreamPassesOnEmpty(t *testing.T) {
	p := newPair(t, 0)
	p.queueInput(100, 1316)
	p.source.gateway.SetHeld(p.now, true)
	p.changeStream(func(entry *nodeapi.Stream) { entry.Number, entry.ID = 2, "other" })
	p.source.gateway.SetHeld(p.now, false)
	p.advance(time.Second)
	p.sent = nil
	p.queueInput(10, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL, directURL)
	if !strings.Contains(p.log.String(), "discard_count=100") {
		t.Errorf("the log %q does not count the discarded messages", &p.log)
	}
}

func TestHoldOfTheBurstPlusMaxHoldTimeLosesNoSmallMessage(t *testing.T) {
	for siteIndex := range 2 {
		p := newPair(t, 0)
		held := []*site{p.source, p.receiver}[siteIndex]
		held.gateway.SetHeld(p.now, true)
		p.send(rateBps, p.source.entry.Burst+pipeline.MaxHoldTime, 50)
		held.gateway.SetHeld(p.now, false)
		p.advance(5 * time.Second)
		p.expectAllDelivered(directURL)
	}
}

func TestLongHoldKeepsTheNewestMessages(t *testing.T) {
	for _, expectedEvent := range []driver.Event{driver.EventInputLoss, driver.EventLoss} {
		p := newPair(t, 0)
		held := map[driver.Event]*site{driver.EventInputLoss: p.source, driver.EventLoss: p.receiver}[expectedEvent]
		held.gateway.SetHeld(p.now, true)
		p.send(rateBps, 5*time.Second, 1316)
		held.gateway.SetHeld(p.now, false)
		p.advance(5 * time.Second)
		output := p.endpoints[directURL]
		missingCount := len(p.sent) - len(output.messages)
		if missingCount > len(p.sent)/2 || !slices.Equal(output.events, []driver.Event{expectedEvent}) ||
			held == p.source && p.inputStatus.DiscardCount != uint64(missingCount) {
			t.Errorf("site %s: %d of %d messages are missing, with events %v and %+v", held.id, missingCount, len(p.sent), output.events, p.inputStatus)
		}
		p.sent = p.sent[missingCount:]
		p.expectAllDelivered(timedURL)
	}
}

func TestHeldReceiverPlaysOnlyEarlierMessagesThatAreOnTime(t *testing.T) {
	for pause, expectedCount := range map[time.Duration]int{0: 10, time.Second: 0} {
		p := newPair(t, 400*time.Millisecond)
		p.queueInput(10, 1316)
		p.advance(100 * time.Millisecond)
		p.now = p.now.Add(pause)
		p.receiver.gateway.SetHeld(p.now, true)
		p.send(rateBps, time.Second, 1316)
		if timed, direct := p.endpoints[timedURL].messages, p.endpoints[directURL].messages; len(timed) != expectedCount || len(direct) != 10 {
			t.Errorf("pause %v: the outputs have %d and %d messages, expected %d and 10", pause, len(timed), len(direct), expectedCount)
		}
		p.receiver.gateway.SetHeld(p.now, false)
		p.advance(3 * time.Second)
		p.expectAllDelivered(timedURL, directURL)
	}
}
