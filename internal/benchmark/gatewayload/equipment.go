package gatewayload

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// One goroutine of encoders or decoders moves maxClientGbps at most, unless one stream has more.
	maxClientGbps = 0.375
	// decoderBufferSize holds a third of a second at 3 Gbit/s, so that a stall of the benchmark is no loss.
	decoderBufferSize = 128 << 20
	// firstInputPort is above the ports of "treecast up", and below the kernel's ephemeral range.
	firstInputPort = 25000
)

// equipment is the encoders and the decoders of a run, on loopback UDP sockets.
type equipment struct {
	encoders, decoders []*probe.OutsideClient
	// outputStreams holds the stream of each decoder. The index is its subscription.
	outputStreams []uint32
	// ports has an element for each subscription from the start. The AccessSet of its decoder guards it.
	ports []*port
	// urlQuery ends each URL.
	urlQuery string
	running  sync.WaitGroup
}

// startEquipment runs the clients until ctx ends.
func startEquipment(ctx context.Context, options Options, rates probe.Rates) *equipment {
	started := &equipment{}
	if options.UsesOffload {
		started.urlQuery = "?offload=1"
	}
	for subscription := range options.StreamCount * options.FanOut {
		started.ports = append(started.ports, newPort(rates[uint32(subscription/options.FanOut)].StreamBps*loadFactor))
	}
	startClients := func(gbps float64) []*probe.OutsideClient {
		clients := make([]*probe.OutsideClient, int(math.Ceil(gbps/maxClientGbps)))
		for index := range clients {
			clients[index] = probe.NewOutsideClient(probe.NewClock(0))
			clients[index].MinBufferSize = decoderBufferSize
			clients[index].OnDatagram = func(subscription uint32, arrivedAt monotime.Time, size int) {
				started.ports[subscription].addDatagram(arrivedAt, size)
			}
			started.running.Go(func() { clients[index].Run(ctx) })
		}
		return clients
	}
	started.encoders = startClients(options.getInputGbps())
	started.decoders = startClients(options.OutputGbps)
	return started
}

// openStream adds a stopped encoder and outputCount decoders, and returns their URLs. Call it for the streams in ascending order.
func (e *equipment) openStream(stream uint32, outputCount int) (inputURL string, outputURLs api.URLList, err error) {
	input := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(firstInputPort+stream))
	socket, err := udpbatch.Listen(input.String(), udpbatch.Options{}) // Another program must not get the encoder's datagrams.
	if err != nil {
		return "", nil, err
	}
	err = errors.Join(socket.Close(), e.encoders[int(stream)%len(e.encoders)].OpenSender(stream, input))
	for range outputCount {
		subscription := len(e.outputStreams)
		address, openErr := e.decoders[subscription%len(e.decoders)].OpenReceiver(stream, uint32(subscription))
		err = errors.Join(err, openErr)
		outputURLs = append(outputURLs, "udp://"+address.String()+e.urlQuery)
		e.outputStreams = append(e.outputStreams, stream)
	}
	return "udp://" + input.String() + e.urlQuery, outputURLs, err
}

func (e *equipment) setRates(rates probe.Rates) {
	for _, encoder := range e.encoders {
		encoder.SetRates(rates)
	}
}

func (e *equipment) takeBuckets() (buckets []history.Bucket) {
	for _, decoder := range e.decoders {
		decoder.AccessSet(func(set *probe.Set) { buckets = append(buckets, set.TakeObservations().Buckets...) })
	}
	return buckets
}

// takePortMaxima returns the longest queue of each port in each second since the previous call.
func (e *equipment) takePortMaxima() (maxima []float64) {
	for subscription, modelled := range e.ports {
		e.decoders[subscription%len(e.decoders)].AccessSet(func(*probe.Set) { maxima = append(maxima, modelled.takeMaxima()...) })
	}
	return maxima
}

func (e *equipment) copyRecords() (records history.ProbeRecords) {
	for _, clients := range [][]*probe.OutsideClient{e.encoders, e.decoders} {
		for _, client := range clients {
			client.AccessSet(func(set *probe.Set) { records.Append(set.CopyRecords()) })
		}
	}
	return records
}

func (e *equipment) countDecoderOverflows() (count uint64) {
	for _, decoder := range e.decoders {
		count += decoder.CountOverflows()
	}
	return count
}
