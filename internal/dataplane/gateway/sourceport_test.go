package gateway

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sourcePortDriver has one source port, so it refuses an output while another one is open.
type sourcePortDriver struct{ memoryDriver }

func (d sourcePortDriver) OpenOutput(now monotime.Time, stream *StreamInfo, address endpoint.Endpoint) (Output, error) {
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
			p.receiver.gateway.options.Drivers[endpoint.SchemeUDP] = sourcePortDriver{outputs}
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
