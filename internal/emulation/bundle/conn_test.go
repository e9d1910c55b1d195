package bundle

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// testLink is one direction between two hosts on loopback addresses.
type testLink struct {
	from, to    udpbatch.Conn
	bundleCount int
}

func openLink(t *testing.T, mtu int, delay time.Duration) *testLink {
	link := &testLink{}
	listen := func(address string, network *wan.Network) udpbatch.Conn {
		onTransit := func(netip.Addr, monotime.Time, monotime.Time) { link.bundleCount++ }
		opened := must.Get(Options{network, mtu, onTransit}.Listen(address, udpbatch.Options{ReceiveBufferSize: 1 << 20}))
		t.Cleanup(func() { _ = opened.Close() })
		return opened
	}
	network := wan.NewNetwork(1)
	link.from = listen("127.0.0.1:0", wan.NewNetwork(1))
	link.to = listen("127.0.0.2:0", network)
	network.SetLinks([]nodeapi.Link{{Peer: "a", Address: link.from.LocalAddress().String(), CapacityBps: 1e10, Delay: delay, MTU: 1500}})
	return link
}

// transferDatagrams returns copies of what arrives. The receiver reads as if it were later by offset.
func (l *testLink) transferDatagrams(t *testing.T, datagrams [][]byte, offset time.Duration) (received []udpbatch.Message) {
	sender := l.from.NewSender()
	for _, datagram := range datagrams {
		copy(sender.Allocate(udpbatch.Route{Destination: l.to.LocalAddress(), MaySegment: true}, len(datagram)), datagram)
	}
	sender.Flush()
	testwait.PollUntil(t, 10*time.Second, time.Millisecond, "every datagram has arrived", func() bool {
		if now := monotime.Now(); l.from.GetDeadline() <= now {
			l.from.Read(now)
		}
		messages, _ := l.to.Read(monotime.Now().Add(offset))
		for _, message := range messages {
			for datagram := range message.Datagrams() {
				received = append(received, udpbatch.Message{Data: bytes.Clone(datagram), Source: message.Source, ArrivedAt: message.ArrivedAt})
			}
		}
		return len(received) >= len(datagrams)
	})
	return received
}

func TestAnotherHostReceivesExactlyTheSentDatagramsInOrder(t *testing.T) {
	for _, mtu := range []int{1500, 9000, 65536} {
		random := rand.New(rand.NewPCG(uint64(mtu), 0))
		link := openLink(t, mtu, time.Millisecond)
		for range 20 {
			var sent [][]byte
			for range 10 {
				// The last one exceeds a bundle at the smallest MTU.
				sent = append(sent, drawDatagram(random, 1284), drawDatagram(random, random.IntN(1300)), drawDatagram(random, 100, 156),
					drawBytes(random, 1+random.IntN(100)), append([]byte{3}, drawBytes(random, 1471)...))
			}
			// Datagrams of one size share records, up to the limits of a record and of a bundle.
			for range 60 {
				sent = append(sent, drawDatagram(random, 1284))
			}
			for range 20 {
				sent = append(sent, append([]byte{3}, drawBytes(random, 1375)...))
			}
			isEqual := func(message udpbatch.Message, datagram []byte) bool {
				return bytes.Equal(message.Data, datagram) && message.Source == link.from.LocalAddress()
			}
			if received := link.transferDatagrams(t, sent, 0); !slices.EqualFunc(received, sent, isEqual) {
				t.Fatalf("at MTU %d, the %d received datagrams differ from the %d sent", mtu, len(received), len(sent))
			}
		}
		if link.bundleCount == 0 {
			t.Errorf("at MTU %d, no bundle arrived", mtu)
		}
	}
}

func TestTimeInABundleCountsAgainstTheLinksDelayButIsNoLag(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Hour} {
		link := openLink(t, 1500, delay)
		sentAt := monotime.Now()
		packer := &link.from.(*conn).packer
		const age = time.Second
		datagram := []byte{3}
		encoded := encodeRecord(sentAt.ConvertToHostClock()-age, datagram)
		packer.addRecord(sentAt, udpbatch.Route{Destination: link.to.LocalAddress()}, encoded, len(datagram))
		arrivedAt := link.transferDatagrams(t, [][]byte{datagram}, 2*delay)[0].ArrivedAt
		expected := sentAt.Add(max(0, delay-age))
		if difference := arrivedAt.Sub(expected); difference < -time.Millisecond || difference > monotime.Now().Sub(sentAt) {
			t.Errorf("with a delay of %v, the datagram arrived %v after the expected time", delay, difference)
		}
	}
}

func TestBundleOfAStalledShardDoesNotQueueBehindNewerOnes(t *testing.T) {
	link := openLink(t, 1500, 0)
	sentAt := monotime.Now()
	datagram := []byte{3}
	for lane, age := range []time.Duration{0, time.Second} {
		route := udpbatch.Route{Destination: link.to.LocalAddress(), Flow: uint8(lane)}
		link.from.(*conn).packer.addRecord(sentAt, route, encodeRecord(sentAt.ConvertToHostClock()-age, datagram), len(datagram))
	}
	count := 0
	testwait.PollUntil(t, 10*time.Second, time.Millisecond, "both datagrams have arrived", func() bool {
		link.from.Read(monotime.Now())
		messages, _ := link.to.Read(monotime.Now())
		count += len(messages)
		return count == 2
	})
}
