package test

import (
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	encoderInterval     = 4 * time.Millisecond
	encoderDatagramSize = 1316
	// historyLatency hides a failover, and a gap of minOutageGap at a decoder is an outage.
	historyLatency = 500 * time.Millisecond
	minOutageGap   = 100 * time.Millisecond
)

// outsideClient is an encoder and one decoder for each receiver. It keeps its own record, and tolerates any loss.
type outsideClient struct {
	t       *testing.T
	cluster *harness.Cluster
	spec    api.StreamSpec
	input   net.Addr
	// stopDecoders holds the function that closes each site's socket.
	stopDecoders map[string]func()
	connection   atomic.Pointer[net.UDPConn]
	isStalled    atomic.Bool
	// extraCount datagrams follow each regular one.
	extraCount atomic.Int64

	mutex    sync.Mutex
	arrivals map[string][]arrival
}

type arrival struct {
	at    time.Time
	index uint64
}

// startOutsideClient creates the stream "match", and returns when it has been on air for two seconds.
func startOutsideClient(t *testing.T, cluster *harness.Cluster) *outsideClient {
	c := &outsideClient{t: t, cluster: cluster, input: must.Get(net.ResolveUDPAddr("udp", harness.FindFreeUDPAddress(t))), arrivals: map[string][]arrival{}}
	spec := api.StreamSpec{
		Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 3, BurstMs: new(400.0), LatencyMs: new(float64(historyLatency.Milliseconds())),
		Input: "udp://" + c.input.String(), Outputs: map[string]api.URLList{}, Labels: map[string]string{"@customer": "league"},
	}
	c.stopDecoders = map[string]func(){}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for _, site := range spec.Receivers {
		spec.Outputs[site] = api.URLList{"udp://" + c.startDecoder(site, "127.0.0.1:0")}
	}
	c.spec = spec
	cluster.CreateStream("match", spec)
	c.replaceEncoder()
	tasks.Go(c.sendDatagrams)
	c.waitForDelivery(2 * time.Second)
	return c
}

// startDecoder returns the address on which the decoder of site listens.
func (c *outsideClient) startDecoder(site, address string) string {
	socket := must.Get(udpbatch.Listen(address, udpbatch.Options{ReceiveBufferSize: 16 << 20, Timestamps: true}))
	ctx, cancel := context.WithCancel(c.t.Context())
	var task sync.WaitGroup
	task.Go(func() { c.receiveDatagrams(ctx, site, socket) })
	c.t.Cleanup(task.Wait)
	c.stopDecoders[site] = func() {
		// Once it is connected to itself, the socket refuses the gateway. It then closes with no accepted datagram unread.
		if err := syscall.Connect(socket.Descriptor(), must.Get(syscall.Getsockname(socket.Descriptor()))); err != nil {
			c.t.Error(err)
		}
		cancel()
		task.Wait()
	}
	return socket.LocalAddress().String()
}

// stopDecoder closes the port of site's decoder for duration.
func (c *outsideClient) stopDecoder(site string, duration time.Duration) {
	c.stopDecoders[site]()
	time.Sleep(duration)
	c.startDecoder(site, strings.TrimPrefix(c.spec.Outputs[site][0], "udp://"))
}

// findCleanStart returns the end of the latest gap or loss at any decoder.
func (c *outsideClient) findCleanStart() (cleanAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, arrivals := range c.arrivals {
		for index, next := range arrivals[1:] {
			if previous := arrivals[index]; (next.index != previous.index+1 || next.at.Sub(previous.at) >= minOutageGap) && next.at.After(cleanAt) {
				cleanAt = next.at
			}
		}
	}
	return cleanAt
}

// replaceEncoder continues from a new port.
func (c *outsideClient) replaceEncoder() {
	connection := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	c.t.Cleanup(func() { _ = connection.Close() })
	c.connection.Store(connection)
}

func (c *outsideClient) sendDatagrams() {
	datagram, index := make([]byte, encoderDatagramSize), uint64(0)
	for dueAt := time.Now(); c.t.Context().Err() == nil; time.Sleep(time.Until(dueAt)) {
		if dueAt = dueAt.Add(encoderInterval); c.isStalled.Load() {
			continue
		}
		for range 1 + c.extraCount.Load() {
			binary.BigEndian.PutUint64(datagram, index)
			index++
			_, _ = c.connection.Load().WriteTo(datagram, c.input) // The decoders count any loss.
		}
	}
}

func (c *outsideClient) receiveDatagrams(ctx context.Context, site string, socket *udpbatch.Socket) {
	defer socket.Close()
	for reader := udpbatch.NewReader(); ; {
		isLastRead := ctx.Err() != nil
		messages, origin := reader.Read(socket), time.Now().Add(-monotime.Now().Sub(0))
		c.mutex.Lock()
		for _, message := range messages {
			for datagram := range message.Datagrams() {
				c.arrivals[site] = append(c.arrivals[site], arrival{origin.Add(message.ArrivedAt.Sub(0)), binary.BigEndian.Uint64(datagram)})
			}
		}
		c.mutex.Unlock()
		if isLastRead {
			return
		}
		if len(messages) < udpbatch.ReadBatchSize {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// waitForDelivery returns when each decoder has had no outage for duration, counted from now at the earliest.
func (c *outsideClient) waitForDelivery(duration time.Duration) {
	c.t.Helper()
	start := time.Now()
	for _, site := range []string{"east", "west"} {
		harness.WaitUntil(c.t, site+" gets the stream", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			arrivals := c.arrivals[site]
			first := len(arrivals) - 1
			for first > 0 && arrivals[first].at.After(start) && arrivals[first].at.Sub(arrivals[first-1].at) < historyLatency {
				first--
			}
			return first >= 0 && arrivals[len(arrivals)-1].at.Sub(arrivals[first].at) >= duration
		})
	}
}

// outage is the sum of what a decoder missed in some period.
type outage struct {
	duration  time.Duration
	lostCount int64
}

func (c *outsideClient) measureOutage(site string, from, to time.Time) (total outage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	arrivals := c.arrivals[site]
	for index, next := range arrivals[1:] {
		if previous := arrivals[index]; next.at.After(from) && next.at.Before(to) {
			if total.lostCount += int64(next.index - previous.index - 1); next.at.Sub(previous.at) >= minOutageGap {
				total.duration += next.at.Sub(previous.at)
			}
		}
	}
	return total
}

func (c *outsideClient) stallEncoder(duration time.Duration) {
	c.isStalled.Store(true)
	time.Sleep(duration)
	c.isStalled.Store(false)
}

// getHistory returns the stream's history once it includes every record up to now.
func (c *outsideClient) getHistory() (report api.StreamHistory) {
	c.t.Helper()
	filter := client.HistoryFilter{From: time.Now()}
	harness.WaitUntil(c.t, "both receivers have uploaded their records", func() bool {
		recent := must.Get(c.cluster.Client.GetStreamHistory(c.t.Context(), "match", filter))
		return recent.Receivers["east"].OnAirSeconds > 0 && recent.Receivers["west"].OnAirSeconds > 0
	})
	return must.Get(c.cluster.Client.GetStreamHistory(c.t.Context(), "match", client.HistoryFilter{From: time.Unix(1, 0)}))
}
