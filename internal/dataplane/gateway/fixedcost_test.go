package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const silentStreamCount = 100

// addSilentStreams gives both sites further streams like the first, each with its own addresses.
func (p *pair) addSilentStreams() {
	for _, s := range []*site{p.source, p.receiver} {
		streams := []nodeapi.Stream{s.entry}
		for number := uint32(2); number < 2+silentStreamCount; number++ {
			entry := s.entry
			entry.Number = number
			entry.ID = fmt.Sprint("silent-", number)
			if entry.Input != nil {
				entry.Input = &nodeapi.Input{URL: fmt.Sprint("udp://127.0.0.1:", 10000+number)}
			} else {
				entry.Output = new(*entry.Output)
				entry.Output.URLs = []string{fmt.Sprint("udp://127.0.0.1:", 20000+number)}
			}
			streams = append(streams, entry)
		}
		p.applyTable(s, streams...)
	}
}

// countVisits returns how often the steps and samples of both gateways visit a stream while run runs.
func (p *pair) countVisits(run func()) uint64 {
	getTotal := func() uint64 {
		return p.source.gateway.inputs.VisitCount + p.receiver.gateway.receivers.VisitCount
	}
	previous := getTotal()
	run()
	return getTotal() - previous
}

func (p *pair) advanceWithSamples(duration time.Duration) {
	const sampleInterval = 100 * time.Millisecond
	for range duration / sampleInterval {
		p.advance(sampleInterval)
		p.source.gateway.SampleStreams(p.now)
		p.receiver.gateway.SampleStreams(p.now)
	}
}

func TestSilentStreamsHaveNoVisitAndNoDeadline(t *testing.T) {
	p := newPair(t, 200*time.Millisecond)
	p.addSilentStreams()
	p.send(rateBps/2, time.Second, 1316)
	p.advanceWithSamples(2 * time.Second)
	p.expectAllDelivered(timedURL, directURL)

	if visitCount := p.countVisits(func() { p.advanceWithSamples(5 * time.Second) }); visitCount != 0 {
		t.Errorf("5 s of silence took %d visits, expected 0", visitCount)
	}
	for _, s := range []*site{p.source, p.receiver} {
		if s.deadline != monotime.Never {
			t.Errorf("gateway %s has a deadline in %v, expected none", s.id, s.deadline.Sub(p.now))
		}
	}
}

func TestMessageVisitsOnlyItsStream(t *testing.T) {
	const latency = 200 * time.Millisecond
	p := newPair(t, latency)
	p.addSilentStreams()
	p.advance(time.Second)

	var dueAt monotime.Time
	visitCount := p.countVisits(func() {
		p.queueInput(1, 1316)
		p.advance(latency / 2)
		dueAt = p.receiver.deadline
		p.advance(latency)
	})
	p.expectAllDelivered(timedURL, directURL)
	if visitCount != 3 {
		t.Errorf("one message took %d visits, expected 3: its read, its arrival and its playout", visitCount)
	}
	if times := p.endpoints[timedURL].times; len(times) != 1 || times[0] != dueAt {
		t.Errorf("the message left at %v, expected the deadline %v", times, dueAt)
	}
}
