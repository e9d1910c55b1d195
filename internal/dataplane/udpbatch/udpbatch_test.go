package udpbatch

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const testTimeout = 10 * time.Second

func openSocket(t *testing.T, address string, options Options) *Socket {
	t.Helper()
	socket, err := Listen(address, options)
	if errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skipf("host has no address %s", address)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// readMessages waits for the next batch.
func readMessages(t *testing.T, reader *Reader, socket *Socket) []Message {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if messages := reader.Read(socket); len(messages) > 0 {
			return messages
		}
	}
	t.Fatalf("no datagram reached %s", socket.LocalAddress())
	return nil
}

func expectDatagrams(t *testing.T, socket *Socket, source netip.AddrPort, expected [][]byte) {
	t.Helper()
	var received [][]byte
	for reader := NewReader(); len(received) < len(expected); {
		for _, message := range readMessages(t, reader, socket) {
			if message.Source != source {
				t.Fatalf("Source = %s, expected %s", message.Source, source)
			}
			for datagram := range message.Datagrams() {
				received = append(received, bytes.Clone(datagram))
			}
		}
	}
	if !slices.EqualFunc(received, expected, bytes.Equal) {
		t.Fatalf("the %d received datagrams differ from the %d sent", len(received), len(expected))
	}
}

func generateDatagrams(sizes []int) [][]byte {
	random, datagrams := rand.NewChaCha8([32]byte{}), make([][]byte, len(sizes))
	for index, size := range sizes {
		datagrams[index] = make([]byte, size)
		_, _ = random.Read(datagrams[index])
	}
	return datagrams
}

func sendDatagrams(socket *Socket, destination netip.AddrPort, datagrams [][]byte) {
	writer := NewWriter()
	for _, datagram := range datagrams {
		writer.Write(socket, destination, datagram)
	}
	writer.Flush()
}

func TestDatagramsKeepBoundariesAndOrder(t *testing.T) {
	increasingSizes := make([]int, writeBatchSize+6)
	for index := range increasingSizes {
		increasingSizes[index] = index + 1
	}
	for name, sizes := range map[string][]int{
		"more bytes than the write buffer": slices.Repeat([]int{1400}, 100),
		"more segments than one run":       slices.Repeat([]int{10}, 150),
		"short datagram inside a run":      {1400, 1400, 40, 1400, 1400, 700, 700, 1},
		"more runs than one batch":         increasingSizes,
		"too large for segmentation":       {MaxDatagramSize, 1473, 1473, 9000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{ReceiveBufferSize: 1 << 20})
			datagrams := generateDatagrams(sizes)
			sendDatagrams(sender, receiver.LocalAddress(), datagrams)
			expectDatagrams(t, receiver, sender.LocalAddress(), datagrams)
		})
	}
}

func TestAddressFamilies(t *testing.T) {
	for _, test := range []struct{ name, bindAddress, host string }{
		{"IPv6", "[::1]:0", "::1"},
		{"IPv4 on dual-stack sockets", ":0", "127.0.0.1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			sender, receiver := openSocket(t, test.bindAddress, Options{DontFragment: true}), openSocket(t, test.bindAddress, Options{})
			host, datagrams := netip.MustParseAddr(test.host), generateDatagrams([]int{1400, 1400, 3})
			sendDatagrams(sender, netip.AddrPortFrom(host, receiver.LocalAddress().Port()), datagrams)
			expectDatagrams(t, receiver, netip.AddrPortFrom(host, sender.LocalAddress().Port()), datagrams)
		})
	}
}

func TestWriterSeparatesSocketsAndDestinations(t *testing.T) {
	var sockets [5]*Socket
	for index := range sockets {
		sockets[index] = openSocket(t, "127.0.0.1:0", Options{})
	}
	routes := []struct{ from, to *Socket }{{sockets[0], sockets[2]}, {sockets[0], sockets[3]}, {sockets[1], sockets[4]}}
	writer, datagrams := NewWriter(), generateDatagrams([]int{100, 100, 100})
	for index, route := range routes {
		writer.Write(route.from, route.to.LocalAddress(), datagrams[index])
	}
	writer.Flush()
	for index, route := range routes {
		expectDatagrams(t, route.to, route.from.LocalAddress(), datagrams[index:index+1])
	}
}

func TestOrdinarySocketGetsSingleDatagrams(t *testing.T) {
	receiver, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	_ = receiver.SetReadDeadline(time.Now().Add(testTimeout))
	datagrams := generateDatagrams([]int{1316, 1316, 188})
	sendDatagrams(openSocket(t, "127.0.0.1:0", Options{}), netip.MustParseAddrPort(receiver.LocalAddr().String()), datagrams)

	buffer := make([]byte, MaxDatagramSize)
	for _, expected := range datagrams {
		if size, err := receiver.Read(buffer); err != nil || !bytes.Equal(buffer[:size], expected) {
			t.Fatalf("Read = %d bytes, %v; expected the datagram of %d bytes", size, err, len(expected))
		}
	}
}

func TestRefusedRunIsSentAsSingleDatagrams(t *testing.T) {
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{})
	// The kernel refuses GSO on a socket without checksums.
	if err := unix.SetsockoptInt(sender.descriptor, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
		t.Fatal(err)
	}
	datagrams := generateDatagrams([]int{1, 500, 500, 20, 900})
	sendDatagrams(sender, receiver.LocalAddress(), datagrams)
	expectDatagrams(t, receiver, sender.LocalAddress(), datagrams)
}

func TestSendErrorDropsOnlyItsOwnDatagrams(t *testing.T) {
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{})
	writer, datagram, invalidPort := NewWriter(), []byte("payload"), netip.MustParseAddrPort("127.0.0.1:0")
	for _, destination := range []netip.AddrPort{receiver.LocalAddress(), invalidPort, invalidPort, receiver.LocalAddress()} {
		writer.Write(sender, destination, datagram)
	}
	writer.Flush()
	expectDatagrams(t, receiver, sender.LocalAddress(), [][]byte{datagram, datagram})
	if count, err := sender.Counters().SendDropCount, sender.TakeSendError(); count != 2 || !errors.Is(err, unix.EINVAL) {
		t.Errorf("SendDropCount = %d with error %v, expected 2 with EINVAL", count, err)
	}
	if err := sender.TakeSendError(); err != nil {
		t.Errorf("second TakeSendError = %v, expected nil", err)
	}
}

func TestOverflowsAreCounted(t *testing.T) {
	const sentCount = 50
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{ReceiveBufferSize: 8192})
	if size := receiver.ReceiveBufferSize(); size != 8192 {
		t.Errorf("ReceiveBufferSize = %d, expected 8192", size)
	}
	sendDatagrams(sender, receiver.LocalAddress(), generateDatagrams(slices.Repeat([]int{2000}, sentCount)))
	reader := NewReader()
	receivedCount := len(readMessages(t, reader, receiver))
	sendDatagrams(sender, receiver.LocalAddress(), [][]byte{{1}})
	receivedCount += len(readMessages(t, reader, receiver))
	if count, expected := receiver.Counters().OverflowCount, uint64(sentCount+1-receivedCount); count != expected || count == 0 {
		t.Errorf("OverflowCount = %d, expected %d", count, expected)
	}
}

func TestArrivalTimeComesFromTheKernel(t *testing.T) {
	const readDelay = 20 * time.Millisecond
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{Timestamps: true})
	// The kernel enables timestamps in the background, and until then stamps at the read.
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		sentAt := monotime.Now()
		sendDatagrams(sender, receiver.LocalAddress(), [][]byte{{1}})
		time.Sleep(readDelay)
		if readMessages(t, NewReader(), receiver)[0].ArrivedAt.Sub(sentAt).Abs() < readDelay/2 {
			return
		}
	}
	t.Error("ArrivedAt was never near the time of the send")
}

func TestRunIsOneMessageAndAllocatesNothing(t *testing.T) {
	const datagramCount, datagramSize = 10, 1400
	sender, receiver := openSocket(t, "127.0.0.1:0", Options{}), openSocket(t, "127.0.0.1:0", Options{Timestamps: true})
	writer, reader := NewWriter(), NewReader()
	allocationCount := testing.AllocsPerRun(100, func() {
		for range datagramCount {
			writer.Allocate(sender, receiver.LocalAddress(), datagramSize)
		}
		writer.Flush()
		if size := len(readMessages(t, reader, receiver)[0].Data); size != datagramCount*datagramSize {
			t.Fatalf("message has %d bytes, expected the whole run", size)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a batch makes %v allocations, expected 0", allocationCount)
	}
}

func TestListenErrorNamesTheAddress(t *testing.T) {
	for _, address := range []string{"127.0.0.1", openSocket(t, "127.0.0.1:0", Options{}).LocalAddress().String()} {
		if _, err := Listen(address, Options{}); err == nil || !strings.Contains(err.Error(), address) {
			t.Errorf("Listen(%q) = %v, expected an error with the address", address, err)
		}
	}
}
