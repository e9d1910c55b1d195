package deployment_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// The load is up to 7,500 packets and 57 Mbit a second, into each source gateway and out of each receiving site.
const (
	loadStreamCount = 10
	loadInterval    = 4 * time.Millisecond
)

// loadPacketSizes is the burst that each stream sends in a loadInterval.
var loadPacketSizes = []int{1328, 1328, 200}

// load is a set of merged RTP streams from both gateways of studio to the sites east and west of releaseTopology.
type load struct {
	network     *network
	decoders    []*loadDecoder
	stopSending func()
	// sentCount is the number of packets of each stream. Only the sender uses it until stopSending returns.
	sentCount int64
}

// loadDecoder requires exactly the packets of one stream, in order.
type loadDecoder struct {
	name          string
	receivedCount atomic.Int64
	failure       atomic.Pointer[string]
}

func (l *load) start() {
	n := l.network
	for streamIndex := range loadStreamCount {
		n.runScript(fmt.Sprintf(`treecast stream create load-%[1]d --rate-mbps 12 --wait --source-mode merge --receivers east,west \
			--source studio-a --input rtp://:%[2]d --backup-source studio-b --backup-input rtp://:%[2]d \
			--output east=rtp://%[3]s --output west=rtp://%[4]s`,
			streamIndex, getLoadInputPort(streamIndex), l.startDecoder(streamIndex, "east"), l.startDecoder(streamIndex, "west")))
	}
	socket := listenUDP(n.t, "192.0.2.100:4100")
	ctx, cancel := context.WithCancel(n.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() { l.sendPackets(ctx, socket) })
	l.stopSending = func() {
		cancel()
		sender.Wait()
	}
}

func getLoadInputPort(streamIndex int) uint16 { return uint16(5100 + 2*streamIndex) }

// buildLoadPacket returns an RTP packet whose timestamp is packetIndex and whose SSRC is streamIndex + 1.
func buildLoadPacket(streamIndex int, packetIndex int64) []byte {
	const headerSize = 12
	packet := make([]byte, loadPacketSizes[packetIndex%int64(len(loadPacketSizes))])
	copy(packet, []byte{0x80, 96})
	binary.BigEndian.PutUint16(packet[2:], uint16(packetIndex))
	binary.BigEndian.PutUint32(packet[4:], uint32(packetIndex))
	binary.BigEndian.PutUint32(packet[8:], uint32(streamIndex+1))
	var seed [32]byte
	copy(seed[:], packet[:headerSize])
	_, _ = rand.NewChaCha8(seed).Read(packet[headerSize:]) // It cannot fail.
	return packet
}

// sendPackets does not catch up after a stall, which would exceed the reservation.
func (l *load) sendPackets(ctx context.Context, socket *net.UDPConn) {
	gateways := []netip.Addr{netip.MustParseAddr("192.0.2.31"), netip.MustParseAddr("192.0.2.32")}
	for ticks := time.Tick(loadInterval); ctx.Err() == nil; <-ticks {
		for range loadPacketSizes {
			for streamIndex := range loadStreamCount {
				packet := buildLoadPacket(streamIndex, l.sentCount)
				for _, gateway := range gateways {
					input := netip.AddrPortFrom(gateway, getLoadInputPort(streamIndex))
					_, _ = socket.WriteToUDPAddrPort(packet, input) // The decoders report a loss.
				}
			}
			l.sentCount++
		}
	}
}

// startDecoder returns the address on which the decoder listens.
func (l *load) startDecoder(streamIndex int, site string) string {
	address := fmt.Sprint("192.0.2.100:", 6100+2*len(l.decoders))
	socket := listenUDP(l.network.t, address)
	decoder := &loadDecoder{name: fmt.Sprintf("load-%d at %s", streamIndex, site)}
	l.decoders = append(l.decoders, decoder)
	go func() {
		buffer := make([]byte, api.MaxMessageSize)
		for size, err := socket.Read(buffer); err == nil; size, err = socket.Read(buffer) {
			if index := decoder.receivedCount.Load(); !bytes.Equal(buffer[:size], buildLoadPacket(streamIndex, index)) {
				decoder.failure.Store(new(fmt.Sprintf("got packet %d, expected packet %d", binary.BigEndian.Uint32(buffer[4:]), index)))
				return
			}
			decoder.receivedCount.Add(1)
		}
	}()
	return address
}

// expectNoFailure ends the test if a decoder has got a wrong packet.
func (l *load) expectNoFailure() {
	l.network.t.Helper()
	for _, decoder := range l.decoders {
		if failure := decoder.failure.Load(); failure != nil {
			l.network.t.Fatalf("%s %s", decoder.name, *failure)
		}
	}
}

// stopAndVerify waits until each decoder has each packet.
func (l *load) stopAndVerify() {
	l.stopSending()
	for _, decoder := range l.decoders {
		harness.WaitUntil(l.network.t, fmt.Sprintf("%s has %d packets", decoder.name, l.sentCount), func() bool {
			l.expectNoFailure()
			return decoder.receivedCount.Load() == l.sentCount
		})
	}
	l.network.t.Logf("each of %d decoders has exactly the %d packets of its stream", len(l.decoders), l.sentCount)
}
