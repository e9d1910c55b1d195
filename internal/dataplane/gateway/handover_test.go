package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
)

// applyBookings installs the pair's stream as a booking, and another with the same endpoints that starts gap after its end.
func (p *pair) applyBookings(gap, laterLatency time.Duration, hasEnded, hasStarted bool, laterEdits ...func(*nodeapi.Stream)) {
	for _, s := range []*site{p.source, p.receiver} {
		earlier, later := s.entry, s.entry
		earlier.EndAt, earlier.IsDeleted = time.Unix(1e9, 0), hasEnded
		later.Number, later.ID, later.StartAt, later.IsScheduled = 2, "later", earlier.EndAt.Add(gap), !hasStarted
		if s.entry.Output != nil {
			later.Output = &nodeapi.Output{Mode: api.ModeReliable, URLs: []string{timedURL}, Latency: laterLatency}
		}
		for _, edit := range laterEdits {
			edit(&later)
		}
		p.applyTable(s, earlier, later)
	}
}

func TestConsecutiveBookingsHandOverTheirEndpoints(t *testing.T) {
	const latency = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		gap, laterLatency time.Duration
		burstCount        int
	}{
		"abutting":                {0, latency, 0},
		"abutting after a burst":  {0, latency, 600},
		"lower latency after":     {0, 100 * time.Millisecond, 0},
		"messages within the gap": {300 * time.Millisecond, latency, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, latency)
			input := p.endpoints[inputURL]
			p.applyBookings(test.gap, test.laterLatency, false, false)
			p.send(rateBps, time.Second, 1316)
			p.queueInput(test.burstCount, 1316)
			if test.gap > 0 {
				p.applyBookings(test.gap, test.laterLatency, true, false)
				input.messages = append(input.messages, []byte("belongs to neither booking"))
				p.advance(test.gap)
			}
			p.applyBookings(test.gap, test.laterLatency, true, true)
			p.send(rateBps, 2*time.Second, 1316)
			p.advance(2 * latency)
			if p.expectAllDelivered(timedURL); input.isClosed || strings.Contains(p.log.String(), "WARN") {
				t.Errorf("the input was closed, or the log has a warning: %s", &p.log)
			}
		})
	}
}

func TestSuspendedReceiverKeepsItsOutputsOpen(t *testing.T) {
	p := newPair(t, 500*time.Millisecond)
	setSuspended := func(isSuspended bool) {
		p.receiver.entry.Output.IsSuspended = isSuspended
		p.applyTable(p.receiver, p.receiver.entry)
	}
	p.send(rateBps, 100*time.Millisecond, 1316)
	setSuspended(true)
	p.send(rateBps, time.Second, 1316)
	p.advance(time.Second)
	p.sent = nil
	setSuspended(false)
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.advance(time.Second)
	if p.expectAllDelivered(timedURL); !slices.Equal(p.endpoints[directURL].events, []driver.Event{driver.EventJoin}) {
		t.Errorf("the direct output has the events %v, expected one join", p.endpoints[directURL].events)
	}
}

func TestHandoverKeepsAMessageThatItsInputPassesOnLate(t *testing.T) {
	p := newPair(t, time.Second)
	input := p.endpoints[inputURL]
	input.latency, input.clockError = 120*time.Millisecond, -10*time.Millisecond
	for _, isLater := range []bool{false, true} {
		p.applyBookings(0, time.Second, isLater, isLater)
		p.send(rateBps, time.Second, 1316)
	}
	p.advance(2 * time.Second)
	p.expectAllDelivered(timedURL)
}
