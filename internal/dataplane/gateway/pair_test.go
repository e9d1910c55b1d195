package gateway

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	rateBps   = 8_000_000
	tick      = time.Millisecond
	inputURL  = "udp://127.0.0.1:5000"
	timedURL  = "udp://127.0.0.1:6000"
	directURL = "probe://"
)

// memoryEndpoint is an Input or an Output. The messages of an input wait for Poll.
type memoryEndpoint struct {
	messages [][]byte
	times    []monotime.Time
	events   []driver.Event
	// clockError is added to the arrival times of an input.
	clockError time.Duration
	// isStopped is set by StopReceiving.
	isClosed, isStopped bool
	// bufferedCount is the result of an input's CountBuffered.
	bufferedCount uint64
	// latency is the result of an input's GetLatency.
	latency time.Duration
	poller  driver.Poller
}

type (
	memoryInput  struct{ *memoryEndpoint }
	memoryOutput struct{ *memoryEndpoint }
)

func (e *memoryEndpoint) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	for index, message := range e.messages {
		arrival := now
		if index < len(e.times) {
			arrival = e.times[index]
		}
		ingress.Offer(arrival.Add(e.clockError), message)
	}
	e.messages, e.times = nil, nil
	return monotime.Never
}

func (i memoryInput) SetPoller(poller driver.Poller) error {
	i.poller = poller
	return nil
}

// wakeIfReadable stands for the readiness of an input's socket.
func (e *memoryEndpoint) wakeIfReadable() {
	if e.poller != nil && len(e.messages) > 0 {
		e.poller.Wake()
	}
}

func (e *memoryEndpoint) Write(now monotime.Time, message []byte) {
	e.messages, e.times = append(e.messages, bytes.Clone(message)), append(e.times, now)
}

func (e *memoryEndpoint) Notify(_ monotime.Time, event driver.Event) {
	e.events = append(e.events, event)
}
func (e *memoryEndpoint) Flush(monotime.Time)     {}
func (e *memoryEndpoint) Close()                  { e.isClosed = true }
func (i memoryInput) CountBuffered() uint64       { return i.bufferedCount }
func (i memoryInput) GetLatency() time.Duration   { return i.latency }
func (i memoryInput) StopReceiving()              { i.isStopped = true }
func (memoryInput) FillStatus(*api.InputStatus)   {}
func (memoryOutput) FillStatus(*api.OutputStatus) {}

func (e *memoryEndpoint) computeMaxGap() (maxGap time.Duration) {
	for index := 1; index < len(e.times); index++ {
		maxGap = max(maxGap, e.times[index].Sub(e.times[index-1]))
	}
	return maxGap
}

// memoryDriver maps each URL to its latest endpoint.
type memoryDriver map[string]*memoryEndpoint

func (d memoryDriver) openEndpoint(address endpoint.Endpoint) (*memoryEndpoint, error) {
	if existing := d[address.String()]; existing != nil && !existing.isClosed && !existing.isStopped {
		return nil, errors.New("address already in use")
	}
	d[address.String()] = &memoryEndpoint{}
	return d[address.String()], nil
}

func (d memoryDriver) OpenInput(_ monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	opened, err := d.openEndpoint(address)
	return memoryInput{opened}, err
}

func (d memoryDriver) OpenOutput(_ monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	opened, err := d.openEndpoint(address)
	return markIfUDP(memoryOutput{opened}, address), err
}

// pooledOutput implements PooledOutput.
type pooledOutput struct{ driver.Output }

func (pooledOutput) UsesSendPool() {}

func markIfUDP(output driver.Output, address endpoint.Endpoint) driver.Output {
	if address.Scheme == endpoint.SchemeUDP {
		return pooledOutput{output}
	}
	return output
}

// site is a gateway with its engine.
type site struct {
	id, peerID string
	entry      nodeapi.Stream
	engine     *forwarding.Engine
	gateway    *Gateway
	outgoing   [][]byte
	// deadline is the result of the gateway's latest Step.
	deadline monotime.Time
}

func (s *site) Allocate(_ forwarding.PeerIndex, _ link.Path, size int) []byte {
	s.outgoing = append(s.outgoing, make([]byte, size))
	return s.outgoing[len(s.outgoing)-1]
}

// pair runs one stream in virtual time, from a source to a receiver over a link
// that has no capacity beyond the stream's reservation.
type pair struct {
	t                *testing.T
	now              monotime.Time
	random           *rand.ChaCha8
	source, receiver *site
	endpoints        memoryDriver
	log              bytes.Buffer
	capacityBps      int64
	isCut            bool
	sent             [][]byte

	// inputStatus and receiverStatus are measured at each whole second.
	inputStatus    api.InputStatus
	receiverStatus api.ReceiverStatus
}

func newPair(t *testing.T, latency time.Duration) *pair {
	t.Helper()
	reservedBps := plan.ComputeReservedBps(rateBps)
	entry := nodeapi.Stream{Number: 1, ID: "match", RateBps: rateBps, Burst: time.Second, MTU: 1500}
	p := &pair{
		t: t, now: monotime.Time(time.Hour), random: rand.NewChaCha8([32]byte{}), endpoints: memoryDriver{}, capacityBps: rateBps * 12 / 10,
		source: &site{id: "a", peerID: "b", entry: entry}, receiver: &site{id: "b", peerID: "a", entry: entry},
	}
	p.source.entry.Input = &nodeapi.Input{URL: inputURL}
	p.source.entry.Routes = []nodeapi.Route{{Generation: 1, ReservedBps: reservedBps, PrimaryChildren: []string{"b"}}}
	p.receiver.entry.Output = &nodeapi.Output{Mode: api.ModeReliable, URLs: []string{timedURL, directURL}, Latency: latency}
	p.receiver.entry.Routes = []nodeapi.Route{{Generation: 1, ReservedBps: reservedBps, PrimaryParent: "a"}}
	p.startSite(p.source)
	p.startSite(p.receiver)
	p.advance(time.Second)
	return p
}

func (p *pair) startSite(s *site) {
	identity := link.Identity{VerifyPeer: func(string, []byte, []byte) error { return nil }}
	identity.GetKey = func() ([]byte, []byte) { return bytes.Repeat([]byte(s.id), 32), nil }
	s.engine = forwarding.New(forwarding.Config{NodeID: s.id, Identity: identity, Random: p.random})
	s.gateway = New(s.engine, pipeline.Options{
		Drivers: map[string]driver.Driver{endpoint.SchemeUDP: p.endpoints, endpoint.SchemeProbe: p.endpoints},
		Logger:  slog.New(slog.NewTextHandler(&p.log, nil)),
	})
	p.applyTable(s, s.entry)
}

// peerAddress is the address of the other site.
const peerAddress = "192.0.2.1:7000"

func (p *pair) applyTable(s *site, streams ...nodeapi.Stream) {
	links := []nodeapi.Link{{Peer: s.peerID, Address: peerAddress, CapacityBps: p.capacityBps, Delay: tick, MTU: 1500}}
	update := &nodeapi.Update{Snapshot: true, Links: links, Streams: streams}
	s.engine.Apply(p.now, update)
	s.gateway.Apply(p.now, update)
}

// changeStream applies edit to the entry of each site, and installs the results.
func (p *pair) changeStream(edit func(*nodeapi.Stream)) {
	for _, s := range []*site{p.source, p.receiver} {
		edit(&s.entry)
		p.applyTable(s, s.entry)
	}
}

// setRate changes the rate that the source polices. The reservation and the link only grow.
func (p *pair) setRate(newBps int64) {
	p.capacityBps = max(p.capacityBps, newBps*12/10)
	p.changeStream(func(entry *nodeapi.Stream) {
		entry.RateBps, entry.Routes = newBps, slices.Clone(entry.Routes)
		entry.Routes[0].ReservedBps = max(entry.Routes[0].ReservedBps, plan.ComputeReservedBps(newBps))
	})
}

// queueInput leaves count messages of size bytes in the input, as in the buffer of its socket.
func (p *pair) queueInput(count, size int) {
	input := p.endpoints[p.source.entry.Input.URL]
	for range count {
		message := make([]byte, size)
		_, _ = p.random.Read(message)
		input.messages, p.sent = append(input.messages, message), append(p.sent, message)
	}
}

func (p *pair) advance(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; {
		p.now = p.now.Add(tick)
		p.stepSite(p.source, p.receiver)
		p.stepSite(p.receiver, p.source)
		if p.now%monotime.Time(time.Second) == 0 {
			var sent, received nodeapi.Measurements
			p.source.gateway.Measure(p.now, &sent)
			p.receiver.gateway.Measure(p.now, &received)
			p.inputStatus, p.receiverStatus = sent.Inputs[1], received.Receivers[1]
		}
	}
}

// advanceWithPolls polls the input in each tick, for a test that uses its Ingress directly.
func (p *pair) advanceWithPolls(duration time.Duration) {
	for range duration / tick {
		p.endpoints[inputURL].poller.Wake()
		p.advance(tick)
	}
}

func (p *pair) stepSite(s, peer *site) {
	if !p.isCut {
		for _, datagram := range peer.outgoing {
			s.engine.Receive(p.now, link.Path{Remote: netip.MustParseAddrPort(peerAddress)}, datagram)
		}
	}
	peer.outgoing = nil
	for _, opened := range p.endpoints {
		opened.wakeIfReadable()
	}
	s.deadline = s.gateway.Step(p.now)
	s.engine.Step(p.now, s)
}

// send offers random messages that cycle through sizes, at offeredBps for duration.
func (p *pair) send(offeredBps float64, duration time.Duration, sizes ...int) {
	credit := 0.0
	for end := p.now.Add(duration); p.now < end; p.advance(tick) {
		for credit += offeredBps / 8 * tick.Seconds(); credit > 0; {
			size := sizes[len(p.sent)%len(sizes)]
			p.queueInput(1, size)
			credit -= float64(size)
		}
	}
}

func (p *pair) expectAllDelivered(urls ...string) {
	p.t.Helper()
	for _, url := range urls {
		if output := p.endpoints[url]; !slices.EqualFunc(output.messages, p.sent, bytes.Equal) || len(output.events) > 0 {
			p.t.Errorf("%s has %d messages and events %v, expected exactly the %d sent", url, len(output.messages), output.events, len(p.sent))
		}
	}
}
