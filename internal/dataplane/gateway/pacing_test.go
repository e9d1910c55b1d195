package gateway

import (
	"testing"
	"time"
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
	return len(p.sent) - p.receiver.gateway.streams[0].receiver.playout.Len() - len(p.endpoints[timedURL].messages)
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
