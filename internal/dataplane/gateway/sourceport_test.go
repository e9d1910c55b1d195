package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sourcePortDriver has one source port, so it refuses an output while another one is open.
type sourcePortDriver struct{ memoryDriver }

func (d sourcePortDriver) OpenOutput(now monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	for _, opened := range d.memoryDriver {
		if !opened.isClosed {
			return nil, errors.New("address already in use")
		}
	}
	return d.memoryDriver.OpenOutput(now, stream, address)
}

func TestOutputWaitsForTheSourcePortOfAnEndedStream(t *testing.T) {
	const earlierURL, laterURL = "udp://127.0.0.1:6001?localport=7000", "udp://127.0.0.1:6002?localport=7000"
	for name, test := range map[string]struct {
		isBooked               bool
		earlierRank, laterRank uint64
	}{
		"deletion":               {},
		"handover":               {isBooked: true},
		"deletion of a taker":    {earlierRank: 1},
		"deletion before a take": {laterRank: 1},
	} {
		t.Run(name, func(t *testing.T) {
			p, outputs, isBooked := newPair(t, time.Second), memoryDriver{}, test.isBooked
			intervals := map[string]nodeapi.OutputInterval{earlierURL: {TakeRank: test.earlierRank}, laterURL: {TakeRank: test.laterRank}}
			p.receiver.gateway.env.Options.Drivers[endpoint.SchemeUDP] = sourcePortDriver{outputs}
			for _, hasChanged := range []bool{false, true} {
				for _, s := range []*site{p.source, p.receiver} {
					earlier, later := s.entry, s.entry
					earlier.IsDeleted, later.Number, later.ID, later.IsScheduled = hasChanged, 2, "later", !hasChanged
					if isBooked {
						earlier.EndAt, earlier.IsBookedEnd, later.StartAt = handoverTime, hasChanged, handoverTime
					}
					editOutput(&earlier, func(output *nodeapi.Output) { output.URLs, output.Intervals = []string{earlierURL}, intervals })
					editOutput(&later, func(output *nodeapi.Output) {
						output.URLs, output.Intervals, output.Latency = []string{laterURL}, intervals, 200*time.Millisecond
					})
					if isBooked || hasChanged {
						p.applyTable(s, earlier, later)
					} else {
						p.applyTable(s, earlier)
					}
				}
				p.advance(100 * time.Millisecond)
				p.send(rateBps/4, 2*time.Second, 1316)
				p.advance(tick)
			}
			p.advance(2 * time.Second)
			if received := slices.Concat(outputs[earlierURL].messages, outputs[laterURL].messages); !slices.EqualFunc(received, p.sent, bytes.Equal) {
				t.Errorf("the outputs have %d messages, expected exactly the %d sent", len(received), len(p.sent))
			}
		})
	}
}

func TestTakerCutsOnlyWhenItHasItsSourcePort(t *testing.T) {
	const deletedURL, takerURL = "udp://127.0.0.1:6020?localport=7000", timedURL + "?localport=7000"
	const deletedLatency, takerLatency = 1500 * time.Millisecond, 200 * time.Millisecond
	n := newTakeNetwork(t)
	addStream := func(number uint32, url string, latency time.Duration, takeRank uint64) {
		n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
			added := buildTaker(streams[0], latency)
			added.Number, added.ID, added.Partner = number, fmt.Sprint("stream-", number), nil
			editOutput(&added, func(output *nodeapi.Output) {
				output.URLs, output.SiteURLs, output.Intervals = []string{url}, nil, map[string]nodeapi.OutputInterval{url: {TakeRank: takeRank}}
			})
			return append(streams, added)
		})
		n.advance(2 * time.Second)
	}
	addStream(2, deletedURL, deletedLatency, 0)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams })
	addStream(3, takerURL, takerLatency, 1)
	displacedTimes, taker := n.decoders["a "+timedURL].times, n.decoders["a "+takerURL]
	if taker == nil || len(taker.times) == 0 {
		t.Fatalf("%s got no message", takerURL)
	}
	if gap := taker.times[0].Sub(displacedTimes[len(displacedTimes)-1]); gap < 0 || gap > smoothGap {
		t.Errorf("the gap at the cut is %v, expected 0 to %v", gap, smoothGap)
	}
}
