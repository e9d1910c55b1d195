package harness

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	defaultDatagramSize = 1316
	receiveBufferSize   = 16 << 20
	readInterval        = 10 * time.Millisecond
)

// Flow is a stream with a UDP sender and UDP receivers in the test process. The
// sender paces numbered datagrams at the stream's rate. Each receiver requires
// exactly those datagrams, in order.
type Flow struct {
	// Stream is the stream as it was when it became active.
	Stream api.Stream

	t            testing.TB
	cluster      *Cluster
	inputAddress string
	sizes        []int
	receivers    map[string]*flowReceiver
	sentCount    atomic.Int64
	stopSending  func()
}

type flowReceiver struct {
	receivedCount atomic.Int64
	maxGap        atomic.Int64
	failure       atomic.Pointer[string]
}

// StartFlow creates a stream from spec with a UDP input and UDP outputs, and
// returns when every receiver has the first datagram, so that each later gap is measured.
// The datagrams cycle through sizes, by default 1,316 bytes.
// Set spec.LatencyMs to zero to measure gaps ahead of the playout buffer.
func (c *Cluster) StartFlow(id string, spec api.StreamSpec, sizes ...int) *Flow {
	c.t.Helper()
	flow := c.CreateFlow(id, spec, sizes...)
	flow.StartWhenActive()
	return flow
}

// CreateFlow is the first half of StartFlow. It returns when the stream is admitted.
func (c *Cluster) CreateFlow(id string, spec api.StreamSpec, sizes ...int) *Flow {
	c.t.Helper()
	flow, err := c.TryCreateFlow(id, spec, sizes...)
	if err != nil {
		c.t.Fatalf("create stream %s: %v", id, err)
	}
	return flow
}

// TryCreateFlow is CreateFlow for a request that may be refused.
func (c *Cluster) TryCreateFlow(id string, spec api.StreamSpec, sizes ...int) (*Flow, error) {
	c.t.Helper()
	if len(sizes) == 0 {
		sizes = []int{defaultDatagramSize}
	}
	flow := &Flow{t: c.t, cluster: c, inputAddress: FindFreeUDPAddress(c.t), sizes: sizes, receivers: map[string]*flowReceiver{}}
	spec.Input, spec.Outputs = "udp://"+flow.inputAddress, map[string]api.URLList{}
	for _, site := range spec.Receivers {
		spec.Outputs[site] = api.URLList{"udp://" + flow.startReceiver(site)}
	}
	var err error
	flow.Stream, err = c.Client.CreateStream(c.t.Context(), id, spec)
	return flow, err
}

// StartWhenActive is the second half of StartFlow.
func (f *Flow) StartWhenActive() {
	f.t.Helper()
	f.Stream = f.cluster.WaitUntilActive(f.Stream.ID)
	f.StartSender()
	f.waitForCount(1)
}

// StartSender continues after StopAndVerify with the next datagram, from a new port.
func (f *Flow) StartSender() {
	f.t.Helper()
	connection, err := new(net.Dialer).DialContext(f.t.Context(), "udp", f.inputAddress)
	if err != nil {
		f.t.Fatal(err)
	}
	f.stopSending = startGoroutine(f.t, func(ctx context.Context) { f.sendDatagrams(ctx, connection) })
}

// FindFreeUDPAddress returns a loopback host:port that no UDP socket is bound to. The port is
// above those of "treecast up" and below the kernel's ephemeral range, so it stays free.
func FindFreeUDPAddress(t testing.TB) string {
	t.Helper()
	const firstPort, portCount = 20000, 12000
	var address string
	WaitUntil(t, "a UDP port is free", func() bool {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+(portOffset+portCounter.Add(1))%portCount)
		socket, err := udpbatch.Listen(address, udpbatch.Options{})
		return err == nil && socket.Close() == nil
	})
	return address
}

var (
	portOffset  = rand.Uint32()
	portCounter atomic.Uint32
)

// WaitForDelivery waits until the sender has sent for a further duration and
// every receiver has all those datagrams.
func (f *Flow) WaitForDelivery(duration time.Duration) {
	f.t.Helper()
	count := f.sentCount.Load()
	for ; duration > 0; count++ {
		duration -= f.computeSendTime(count)
	}
	f.waitForCount(count)
}

// StopSender stops the sender, and verifies nothing.
func (f *Flow) StopSender() { f.stopSending() }

// StopAndVerify stops the sender and waits until every receiver has every datagram.
func (f *Flow) StopAndVerify() {
	f.t.Helper()
	f.stopSending()
	f.waitForCount(max(1, f.sentCount.Load()))
}

// TakeMaxGap returns the longest time between two datagrams at any receiver since
// the previous call, by the kernel's arrival times.
func (f *Flow) TakeMaxGap() time.Duration {
	var maxGap int64
	for _, receiver := range f.receivers {
		maxGap = max(maxGap, receiver.maxGap.Swap(0))
	}
	return time.Duration(maxGap)
}

func (f *Flow) waitForCount(count int64) {
	f.t.Helper()
	for site, receiver := range f.receivers {
		WaitUntil(f.t, fmt.Sprintf("%s has %d datagrams of stream %s", site, count, f.Stream.ID), func() bool {
			if failure := receiver.failure.Load(); failure != nil {
				f.t.Fatalf("stream %s at %s: %s", f.Stream.ID, site, *failure)
			}
			return receiver.receivedCount.Load() >= count
		})
	}
}

func (f *Flow) getSize(index int64) int { return f.sizes[index%int64(len(f.sizes))] }

func (f *Flow) computeSendTime(index int64) time.Duration {
	return time.Duration(float64(8*f.getSize(index))/f.Stream.RateMbps*float64(time.Microsecond)) + 1
}

func (f *Flow) buildDatagram(index int64) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(index))
	datagram := make([]byte, f.getSize(index))
	_, _ = rand.NewChaCha8(seed).Read(datagram) // It cannot fail.
	return datagram
}

func (f *Flow) sendDatagrams(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	// After a stall, a sender that caught up on more than burst_ms would exceed its reservation, and be policed.
	// So it keeps its own token bucket, which it charges after each write: that is never ahead of the policer's.
	maxBurst, bucketFullAt := time.Duration(*f.Stream.BurstMs*float64(time.Millisecond))*9/10, time.Now()
	for dueAt := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(dueAt)) {
		index := f.sentCount.Load()
		if _, err := connection.Write(f.buildDatagram(index)); err != nil {
			if ctx.Err() == nil {
				f.t.Errorf("stream %s: send datagram %d: %v", f.Stream.ID, index, err)
			}
			return
		}
		f.sentCount.Add(1)
		dueAt = dueAt.Add(f.computeSendTime(index))
		bucketFullAt = bucketFullAt.Add(max(0, time.Since(bucketFullAt)) + f.computeSendTime(index))
		if allowedAt := bucketFullAt.Add(min(0, f.computeSendTime(index+1)-maxBurst)); allowedAt.After(dueAt) {
			dueAt = allowedAt
		}
	}
}

// startReceiver returns the address on which the receiver for site listens.
func (f *Flow) startReceiver(site string) string {
	f.t.Helper()
	socket, err := udpbatch.Listen(FindFreeUDPAddress(f.t), udpbatch.Options{ReceiveBufferSize: receiveBufferSize, Timestamps: true})
	if err != nil {
		f.t.Fatal(err)
	}
	receiver := &flowReceiver{}
	f.receivers[site] = receiver
	address := socket.LocalAddress().String()
	startGoroutine(f.t, func(ctx context.Context) { f.receiveDatagrams(ctx, socket, receiver) })
	return address
}

func (f *Flow) receiveDatagrams(ctx context.Context, socket *udpbatch.Socket, receiver *flowReceiver) {
	defer socket.Close()
	var previousAt monotime.Time
	for reader := udpbatch.NewReader(); ctx.Err() == nil; {
		messages := reader.Read(socket)
		for _, message := range messages {
			for datagram := range message.Datagrams() {
				index := receiver.receivedCount.Load()
				if !bytes.Equal(datagram, f.buildDatagram(index)) {
					receiver.failure.Store(new(fmt.Sprintf("datagram %d (%d bytes) differs from the one sent (%d bytes)", index, len(datagram), f.getSize(index))))
					return
				}
				if gap := int64(message.ArrivedAt.Sub(previousAt)); index > 0 && gap > receiver.maxGap.Load() {
					receiver.maxGap.Store(gap)
				}
				previousAt = message.ArrivedAt
				receiver.receivedCount.Add(1)
			}
		}
		if len(messages) < udpbatch.ReadBatchSize {
			time.Sleep(readInterval)
		}
	}
}

// startGoroutine runs work until the test ends or stop is called. stop waits for it.
func startGoroutine(t testing.TB, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}
