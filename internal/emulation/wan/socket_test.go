package wan

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func readNumbers(conn udpbatch.Conn, now monotime.Time) (numbers []uint16) {
	for isDrained := false; !isDrained; {
		var messages []udpbatch.Message
		messages, isDrained = conn.Read(now)
		for _, message := range messages {
			for datagram := range message.Datagrams() {
				numbers = append(numbers, binary.BigEndian.Uint16(datagram))
			}
		}
	}
	return numbers
}

func TestSocketDelaysTheDatagramsOfALinkAndKeepsTheirOrder(t *testing.T) {
	// More messages than a reader retains, on a link whose delay outlasts the test.
	const messageCount, datagramsPerMessage, delay, outsideNumber = 100, 3, time.Hour, 9999
	network := NewNetwork(1)
	var conns [3]udpbatch.Conn
	for index, listen := range []udpbatch.ListenFunc{network.Listen, udpbatch.ListenConn, udpbatch.ListenConn} {
		conns[index] = must.Get(listen("127.0.0.1:0", udpbatch.Options{}))
		t.Cleanup(func() { _ = conns[index].Close() })
	}
	tested, peer, outsider := conns[0], conns[1].NewSender(), conns[2].NewSender()
	links := []nodeapi.Link{{Peer: "a", Address: conns[1].LocalAddress().String(), CapacityBps: 1e9, Delay: delay, MTU: 1500}}
	network.SetLinks(links)

	route := udpbatch.Route{Destination: tested.LocalAddress(), MaySegment: true}
	for number := range uint16(messageCount * datagramsPerMessage) {
		if binary.BigEndian.PutUint16(peer.Allocate(route, 2), number); (number+1)%datagramsPerMessage == 0 {
			peer.Flush()
		}
	}
	binary.BigEndian.PutUint16(outsider.Allocate(route, 2), outsideNumber)
	outsider.Flush()
	var numbers []uint16
	for deadline := time.Now().Add(10 * time.Second); len(numbers) == 0 && time.Now().Before(deadline); {
		numbers = readNumbers(tested, monotime.Now())
	}
	if len(numbers) != 1 || numbers[0] != outsideNumber {
		t.Fatalf("datagrams %v arrived without a delay, expected only the one from outside the link", numbers)
	}

	network.SetLinks(links)
	if numbers = readNumbers(tested, monotime.Now().Add(2*delay)); len(numbers) != messageCount*datagramsPerMessage {
		t.Fatalf("%d datagrams arrived after a change of the links, expected %d", len(numbers), messageCount*datagramsPerMessage)
	}
	for index, number := range numbers {
		if int(number) != index {
			t.Fatalf("datagram %d has number %d", index, number)
		}
	}
}
