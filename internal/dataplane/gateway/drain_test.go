package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestDeletedStreamDeliversWhatWasAccepted(t *testing.T) {
	const latency = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		beforeDeletion func(*pair)
		drainTime      time.Duration
	}{
		"even sender":        {func(*pair) {}, latency},
		"burst in the input": {func(p *pair) { p.queueInput(700, 1316) }, latency + 110*time.Millisecond},
		"dead source": {func(p *pair) {
			p.advance(10 * tick)
			p.isCut = true
		}, time.Second + drainTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, latency)
			p.send(rateBps, time.Second, 1316)
			test.beforeDeletion(p)
			p.changeStream(func(entry *nodeapi.Stream) { entry.IsDeleted = true })
			if !p.endpoints[inputURL].isClosed {
				t.Error("the input is still open")
			}
			p.advance(test.drainTime - 20*tick)
			if draining := p.receiver.gateway.ListDrainingStreams(); !slices.Equal(draining, []uint32{1}) || p.endpoints[timedURL].isClosed {
				t.Errorf("the draining streams are %v, expected stream 1 with an open output", draining)
			}
			p.advance(40 * tick)
			p.expectAllDelivered(timedURL, directURL)
			for range 2 {
				if draining := p.receiver.gateway.ListDrainingStreams(); len(draining) > 0 {
					t.Errorf("the draining streams are %v, expected none", draining)
				}
				for url, opened := range p.endpoints {
					if !opened.isClosed {
						t.Errorf("%s is open", url)
					}
				}
				p.changeStream(func(*nodeapi.Stream) {}) // a repeated snapshot must reopen nothing
			}
		})
	}
}

func TestEndedStreamDeliversWhatItsInputStillBuffers(t *testing.T) {
	const inputLatency = 120 * time.Millisecond
	for name, isBookedEnd := range map[string]bool{"deletion": false, "booked end": true} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, 0)
			input := p.endpoints[inputURL]
			input.latency = inputLatency
			p.send(rateBps, time.Second, 1316)
			p.changeStream(func(entry *nodeapi.Stream) { entry.IsDeleted, entry.IsBookedEnd = true, isBookedEnd })
			p.send(rateBps, inputLatency-2*tick, 1316)
			p.advance(4 * tick)
			input.messages, input.bufferedCount = append(input.messages, []byte("received after the end")), 9
			p.advance(100 * time.Millisecond)
			if p.expectAllDelivered(timedURL, directURL); !input.isClosed || len(p.receiver.gateway.ListDrainingStreams()) > 0 {
				t.Error("the input is open, or the receiver is still draining")
			}
		})
	}
}

func TestInputThatAnotherStreamNeedsCountsWhatItBuffers(t *testing.T) {
	p := newPair(t, 0)
	input := p.endpoints[inputURL]
	input.latency, input.bufferedCount = time.Second, 9
	p.send(rateBps, time.Second, 1316)
	ended, next := p.source.entry, p.source.entry
	ended.IsDeleted, next.Number, next.ID = true, 2, "next"
	p.applyTable(p.source, ended, next)
	p.advance(100 * time.Millisecond)
	if events := p.endpoints[directURL].events; !input.isClosed || p.endpoints[inputURL].isClosed || !slices.Equal(events, []driver.Event{driver.EventInputLoss}) {
		t.Errorf("the receiver has the events %v, expected one input loss and the address at the next stream", events)
	}
}

// sharedInputDriver opens any number of inputs with one URL, as for the callers of an SRT server. It maps each stream number to its input.
type sharedInputDriver struct {
	memoryDriver
	inputs map[uint32]*memoryEndpoint
}

func (d sharedInputDriver) OpenInput(_ monotime.Time, stream *driver.StreamInfo, _ endpoint.Endpoint) (driver.Input, error) {
	d.inputs[stream.Number] = &memoryEndpoint{latency: time.Second}
	return memoryInput{d.inputs[stream.Number]}, nil
}

func TestEndOfAStreamKeepsAnotherInputWithTheSameURL(t *testing.T) {
	for name, endAt := range map[string]time.Time{"deletion": {}, "booked end": handoverTime} {
		t.Run(name, func(t *testing.T) {
			p, driver := newPair(t, 0), sharedInputDriver{inputs: map[uint32]*memoryEndpoint{}}
			p.source.gateway.env.Options.Drivers[endpoint.SchemeSRT] = driver
			ended, kept := p.source.entry, p.source.entry
			ended.Input = &nodeapi.Input{URL: "srt://192.0.2.9:9000"}
			ended.EndAt, kept.Number, kept.ID, kept.Input = endAt, 2, "kept", ended.Input
			p.applyTable(p.source, ended, kept)
			p.advance(2 * time.Second)
			endedInput, keptInput := driver.inputs[1], driver.inputs[2]
			ended.IsDeleted, ended.IsBookedEnd = true, !endAt.IsZero()
			p.applyTable(p.source, ended, kept)
			if p.advance(endedInput.latency); endedInput.isClosed {
				t.Error("the input of the ended stream has closed within its latency")
			}
			if p.advance(time.Second); !endedInput.isClosed || keptInput.isClosed {
				t.Errorf("isClosed is %v for the ended stream and %v for the other, expected true and false", endedInput.isClosed, keptInput.isClosed)
			}
		})
	}
}
