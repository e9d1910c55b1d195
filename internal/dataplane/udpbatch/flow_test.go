package udpbatch

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

func TestEachFlowArrivesInBatchesOfItsOwn(t *testing.T) {
	const flowCount, batchSize = 3, 4
	for _, destination := range []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()} {
		socket := must.Get(ListenConn(":0", Options{}))
		defer socket.Close()
		sender := socket.NewSender()
		for index := range flowCount * batchSize {
			route := Route{Source: destination, Destination: netip.AddrPortFrom(destination, socket.LocalAddress().Port()), MaySegment: true, DSCP: 46}
			route.Flow = uint8(index / batchSize)
			sender.Allocate(route, 1)[0] = route.Flow
		}
		sender.Flush()
		var received []string
		testwait.PollUntil(t, 10*time.Second, time.Millisecond, "each flow has a message", func() bool {
			messages, _ := socket.Read(monotime.Now())
			for _, message := range messages {
				received = append(received, string(message.Data))
			}
			return len(received) >= flowCount
		})
		for flow, data := range received {
			if expected := strings.Repeat(string(rune(flow)), batchSize); data != expected {
				t.Errorf("to %s, message %d is %q, expected %q", destination, flow, data, expected)
			}
		}
	}
}
