package relayload

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/poller"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const timestampSize = 8

// endpoints is the probes of one gateway, extended to measure the latency between
// the gateways without the time that a message waits for either one's event loop.
//
// As a driver.Driver it prefixes each message with the time of the iteration that
// sends it. Its socket records when each datagram reached the kernel.
type endpoints struct {
	clock     probe.Clock
	probes    *probe.Set
	arrivedAt monotime.Time
	latencies *hdrhistogram.Histogram
}

// newLatencyHistogram returns a histogram of microseconds.
func newLatencyHistogram() *hdrhistogram.Histogram {
	const significantDigitCount = 2
	return hdrhistogram.New(1, time.Minute.Microseconds(), significantDigitCount)
}

func newEndpoints() *endpoints {
	clock := probe.NewClock(0)
	return &endpoints{clock: clock, probes: probe.NewSet(clock), latencies: newLatencyHistogram()}
}

func (e *endpoints) newGateway(engine *forwarding.Engine, events *poller.Poller) node.Gateway {
	return gateway.New(engine, pipeline.Options{
		Drivers: map[string]driver.Driver{endpoint.SchemeProbe: e}, EventLoop: events, DisablePolicer: true,
	})
}

// checkDelivery fails unless every receiver has got every message, once and in order, until now.
func (e *endpoints) checkDelivery() error {
	for _, record := range e.probes.CopyRecords().Receptions {
		faultCount := uint64(len(record.Losses)) + record.DuplicateCount + record.ReorderedCount + record.CorruptCount
		if silence := e.clock.Now() - record.LastAt; faultCount > 0 || silence > history.MaxGap {
			return fmt.Errorf("stream %d: %d delivery errors, and the latest message is %v old", record.Subscription, faultCount, silence)
		}
	}
	return nil
}

func (e *endpoints) listen(address string, options udpbatch.Options) (udpbatch.Conn, error) {
	options.Timestamps = true
	conn, err := udpbatch.ListenConn(address, options)
	return &timingConn{Conn: conn, endpoints: e}, err
}

// timingConn returns one message at a time, so that each delivery has the arrival time of its own datagram.
type timingConn struct {
	udpbatch.Conn
	endpoints *endpoints
	unread    []udpbatch.Message
	isDrained bool
}

func (c *timingConn) Read(now monotime.Time) (messages []udpbatch.Message, isDrained bool) {
	if len(c.unread) == 0 {
		c.unread, c.isDrained = c.Conn.Read(now)
	}
	if len(c.unread) > 0 {
		messages, c.unread, c.endpoints.arrivedAt = c.unread[:1], c.unread[1:], c.unread[0].ArrivedAt
	}
	return messages, c.isDrained && len(c.unread) == 0
}

func (e *endpoints) OpenInput(now monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	input, err := e.probes.OpenInput(now, stream, address)
	return &stampingInput{Input: input, clock: e.clock}, err
}

func (e *endpoints) OpenOutput(now monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	output, err := e.probes.OpenOutput(now, stream, address)
	return &timingOutput{Output: output, endpoints: e}, err
}

type stampingInput struct {
	driver.Input
	driver.Ingress
	clock  probe.Clock
	buffer [timestampSize + probe.MaxMessageSize]byte
}

func (i *stampingInput) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	i.Ingress = ingress
	binary.LittleEndian.PutUint64(i.buffer[:], uint64(i.clock.ConvertTime(now)))
	return i.Input.Poll(now, i)
}

func (i *stampingInput) SetPoller(poller driver.Poller) error {
	return i.Input.(driver.AsyncInput).SetPoller(poller)
}

func (i *stampingInput) Offer(arrival monotime.Time, message []byte) bool {
	return i.Ingress.Offer(arrival, append(i.buffer[:timestampSize], message...))
}

type timingOutput struct {
	driver.Output
	endpoints *endpoints
}

func (o *timingOutput) Write(now monotime.Time, message []byte) {
	latency := o.endpoints.clock.ConvertTime(o.endpoints.arrivedAt) - time.Duration(binary.LittleEndian.Uint64(message))
	_ = o.endpoints.latencies.RecordValue(max(latency.Microseconds(), 1)) // A run is shorter than the histogram's range.
	o.Output.Write(now, message[timestampSize:])
}
