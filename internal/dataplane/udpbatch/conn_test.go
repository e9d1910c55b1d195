package udpbatch

import (
	"context"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRouteSelectsTheSourceAndSegmentation(t *testing.T) {
	for _, test := range []struct{ source, destination string }{{"127.0.0.2", "127.0.0.3"}, {"::1", "::1"}} {
		t.Run(test.source, func(t *testing.T) {
			source, destination := netip.MustParseAddr(test.source), netip.MustParseAddr(test.destination)
			openSocket(t, netip.AddrPortFrom(source, 0).String(), Options{}) // skips a host without the address
			sender, receiver := openSocket(t, ":0", Options{}), openSocket(t, ":0", Options{Destinations: true, Timestamps: true})
			for maySegment, expectedSize := range map[bool]int{true: 200, false: 100} {
				writer, route := NewWriter(), &Route{Source: source, Destination: netip.AddrPortFrom(destination, receiver.LocalAddress().Port()), MaySegment: maySegment}
				writer.allocate(sender, route, 100)
				writer.allocate(sender, route, 100)
				writer.Flush()
				if message := readMessages(t, NewReader(), receiver)[0]; message.Source.Addr() != source || message.Destination != destination || len(message.Data) != expectedSize {
					t.Errorf("route %+v: %d bytes from %s to %s, expected %d", route, len(message.Data), message.Source, message.Destination, expectedSize)
				}
			}
		})
	}
}

// openRefusingSocket returns a socket that is connected to peer. It keeps its port, and refuses the datagrams of other senders.
func openRefusingSocket(t *testing.T, peer *Socket) *Socket {
	t.Helper()
	socket, address := openSocket(t, "127.0.0.1:0", Options{}), peer.LocalAddress()
	if err := unix.Connect(socket.descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		t.Fatal(err)
	}
	return socket
}

func TestICMPErrorsForADeadPeerCostOtherPeersNothing(t *testing.T) {
	tested := openSocket(t, "127.0.0.1:0", Options{CountQueueDrops: true, ReceiveBufferSize: 8192})
	live := openSocket(t, "127.0.0.1:0", Options{})
	dead := openRefusingSocket(t, live)
	writer, datagrams := NewWriter(), generateDatagrams([]int{100})
	for round := range 50 {
		if writer.Write(tested, dead.LocalAddress(), datagrams[0]); round%2 == 0 {
			writer.Flush()
		}
		writer.Write(tested, live.LocalAddress(), datagrams[0])
		writer.Flush()
		expectDatagrams(t, live, tested.LocalAddress(), datagrams)
		sendDatagrams(live, tested.LocalAddress(), datagrams)
		expectDatagrams(t, tested, live.LocalAddress(), datagrams)
	}
	if counters := tested.Counters(); counters != (Counters{SendTime: counters.SendTime}) || counters.SendTime <= 0 {
		t.Errorf("Counters = %+v, expected a send time and no drop", counters)
	}
}

func TestDropsInTheHostsQueueAreCounted(t *testing.T) {
	enterNetworkNamespace(t, "ip link set lo up; tc qdisc add dev lo root tbf rate 80bit burst 2000 limit 4000")
	const sentCount, maxQueuedCount = 50, 5
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{CountQueueDrops: true}), openSocket(t, "127.0.0.1:0", Options{})
	for range sentCount {
		sendDatagrams(sender, receiver.LocalAddress(), generateDatagrams([]int{1000}))
	}
	if counters := sender.Counters(); counters.QueueDropCount < sentCount-maxQueuedCount || counters.QueueDropCount >= sentCount || counters.SendDropCount > 0 {
		t.Errorf("Counters = %+v, expected all but 1 to %d of %d datagrams as queue drops", counters, maxQueuedCount, sentCount)
	}
}

// dropCapabilities removes all capabilities of the test's thread, which ends with the test.
func dropCapabilities(t *testing.T) {
	t.Helper()
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
		t.Fatal(err)
	}
}

func TestUnprivilegedReceiveBufferHoldsItsGrantedSize(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/net/core/rmem_max")
	if err != nil {
		t.Skipf("read the host's limit: %v", err)
	}
	maxSize, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	dropCapabilities(t)
	for _, test := range []struct {
		requestedSize int
		hasOffload    bool
	}{{64 << 10, false}, {64 << 10, true}, {2 * maxSize, false}, {2 * maxSize, true}} {
		sender := openSocket(t, "127.0.0.1:0", Options{DisableOffload: !test.hasOffload})
		receiver := openSocket(t, "127.0.0.1:0", Options{ReceiveBufferSize: 8192})
		if err := receiver.SetReceiveBufferSize(test.requestedSize); err != nil {
			t.Fatal(err)
		}
		grantedSize := receiver.ReceiveBufferSize()
		if expected := min(test.requestedSize, maxSize); grantedSize != expected {
			t.Fatalf("%+v: ReceiveBufferSize = %d, expected %d", test, grantedSize, expected)
		}
		datagrams := generateDatagrams(slices.Repeat([]int{maxSegmentSize}, min(grantedSize, 8<<20)/maxSegmentSize))
		sendDatagrams(sender, receiver.LocalAddress(), datagrams)
		expectDatagrams(t, receiver, sender.LocalAddress(), datagrams)
	}
}

func TestAnICMPErrorDuringAReadDoesNotDrainTheSocket(t *testing.T) {
	tested, live := openSocket(t, "127.0.0.1:0", Options{CountQueueDrops: true}), openSocket(t, "127.0.0.1:0", Options{DisableOffload: true})
	dead := openRefusingSocket(t, live)
	ctx, cancel := context.WithCancel(t.Context())
	var errorSource sync.WaitGroup
	defer errorSource.Wait()
	defer cancel()
	errorSource.Go(func() {
		for writer := NewWriter(); ctx.Err() == nil; writer.Flush() {
			writer.Write(tested, dead.LocalAddress(), []byte{1})
		}
	})
	reader, datagrams := NewReader(), generateDatagrams(slices.Repeat([]int{1000}, ReadBatchSize-1))
	for range 2000 {
		sendDatagrams(live, tested.LocalAddress(), datagrams)
		receivedCount := 0
		for isDrained := false; !isDrained; {
			var messages []Message
			messages, isDrained = reader.readBatch(tested)
			receivedCount += len(messages)
		}
		if remainingCount := len(reader.Read(tested)); remainingCount > 0 {
			t.Fatalf("the socket counted as drained after %d messages, and had %d more", receivedCount, remainingCount)
		}
	}
}
