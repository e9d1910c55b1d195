package harness

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

const (
	// RTPInterval is the time between two packets of an RTPSender.
	RTPInterval = 5 * time.Millisecond
	// RTPRateMbps exceeds the rate of an RTPSender.
	RTPRateMbps = 2.2

	rtpPacketSize = 1328
	// firstRTPSequence makes the sequence number wrap after 5 s.
	firstRTPSequence = 1<<16 - 1000
)

// RTPSender is an ST 2022-7 encoder. The timestamp of each packet is its index.
type RTPSender struct {
	SentCount atomic.Int64
	// longestPause is in nanoseconds.
	longestPause atomic.Int64
}

// GetLongestPause returns an upper bound of the time between two packets so far. A stall of the host raises it.
func (s *RTPSender) GetLongestPause() time.Duration { return time.Duration(s.longestPause.Load()) }

// StartRTPSender sends the same packets to each of addresses until the test ends.
func StartRTPSender(t testing.TB, addresses ...string) *RTPSender {
	sender, socket := &RTPSender{}, must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	startGoroutine(t, func(ctx context.Context) {
		defer socket.Close()
		packet := append([]byte{0x80, 33}, make([]byte, rtpPacketSize-2)...)
		previousAt := time.Now()
		for dueAt := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(dueAt)) {
			index, startedAt := sender.SentCount.Add(1)-1, time.Now()
			binary.BigEndian.PutUint16(packet[2:], uint16(firstRTPSequence+index))
			binary.BigEndian.PutUint32(packet[4:], uint32(index))
			for _, address := range addresses {
				if _, err := socket.WriteTo(packet, must.Get(net.ResolveUDPAddr("udp", address))); err != nil {
					t.Errorf("send packet %d: %v", index, err)
				}
			}
			sender.longestPause.Store(max(sender.longestPause.Load(), int64(time.Since(previousAt))))
			dueAt, previousAt = dueAt.Add(RTPInterval), startedAt
		}
	})
	return sender
}

// RTPDecoder records the packets of an RTPSender that reach any of its inputs. The zero value has no input.
type RTPDecoder struct {
	// MaxSkew is how long after a later packet another input may still supply a missing one.
	MaxSkew time.Duration

	mutex    sync.Mutex
	arrivals []rtpArrival
	// next follows the highest index before arrivals, which arrived at advancedAt.
	next       int64
	advancedAt monotime.Time
}

type rtpArrival struct {
	index int64
	at    monotime.Time
}

func (d *RTPDecoder) record(at monotime.Time, packet []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.arrivals = append(d.arrivals, rtpArrival{int64(binary.BigEndian.Uint32(packet[4:])), at})
}

// Listen adds a UDP input, and returns its URL.
func (d *RTPDecoder) Listen(t testing.TB) string {
	socket := must.Get(udpbatch.Listen("127.0.0.1:0", udpbatch.Options{ReceiveBufferSize: receiveBufferSize, Timestamps: true}))
	url := "rtp://" + socket.LocalAddress().String()
	startGoroutine(t, func(ctx context.Context) {
		defer socket.Close()
		for reader := udpbatch.NewReader(); ctx.Err() == nil; time.Sleep(readInterval) {
			for _, message := range reader.Read(socket) {
				for packet := range message.Datagrams() {
					d.record(message.ArrivedAt, packet)
				}
			}
		}
	})
	return url
}

// JoinGroup adds a multicast input on the loopback interface, and returns its URL.
func (d *RTPDecoder) JoinGroup(t testing.TB) string {
	group := must.Get(net.ResolveUDPAddr("udp", FindFreeUDPAddress(t)))
	group.IP = net.IPv4(239, 255, 77, 2)
	socket := must.Get(net.ListenMulticastUDP("udp4", must.Get(net.InterfaceByName("lo")), group))
	if err := socket.SetReadBuffer(receiveBufferSize); err != nil { // a gateway that resumes sends a backlog
		t.Fatal(err)
	}
	startGoroutine(t, func(ctx context.Context) { d.readPackets(ctx, socket) })
	return "rtp://" + group.String() + "?interface=lo"
}

// readPackets records packets until connection fails or ctx ends, and closes it.
func (d *RTPDecoder) readPackets(ctx context.Context, connection io.ReadCloser) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	packet := make([]byte, rtpPacketSize)
	for _, err := connection.Read(packet); err == nil; _, err = connection.Read(packet) {
		d.record(monotime.Now(), packet)
	}
}

// Receive adds a native input, on which any discontinuity fails the test.
func (d *RTPDecoder) Receive(t testing.TB, receiver *client.Receiver) {
	startGoroutine(t, func(ctx context.Context) {
		context.AfterFunc(ctx, receiver.Close)
		packet, err := receiver.Receive()
		for ; err == nil; packet, err = receiver.Receive() {
			d.record(monotime.Now(), packet)
		}
		if ctx.Err() == nil && t.Context().Err() == nil {
			t.Errorf("native receiver: %v", err)
		}
	})
}

// HasReached reports whether the packet with index, or a later one, has arrived since the previous TakeReception.
func (d *RTPDecoder) HasReached(index int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.arrivals, func(arrival rtpArrival) bool { return arrival.index >= index })
}

// RTPReception summarizes what an RTPDecoder has got. MaxGap is the longest time between two new packets.
type RTPReception struct {
	LostCount, RepeatCount int64
	MaxGap                 time.Duration
}

// TakeReception returns the reception since the previous call.
func (d *RTPDecoder) TakeReception() (reception RTPReception) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for offset, arrival := range d.arrivals {
		if arrival.index < d.next {
			reception.RepeatCount++
			continue
		}
		for index := d.next; index < arrival.index; index++ {
			if !slices.ContainsFunc(d.arrivals[offset:], func(later rtpArrival) bool { return later.index == index && later.at.Sub(arrival.at).Abs() < d.MaxSkew }) {
				reception.LostCount++
			}
		}
		if d.next > 0 {
			reception.MaxGap = max(reception.MaxGap, arrival.at.Sub(d.advancedAt))
		}
		d.next, d.advancedAt = arrival.index+1, arrival.at
	}
	d.arrivals = nil
	return reception
}
