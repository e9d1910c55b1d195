package bundle

import (
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// BenchmarkSendToAnotherHost gives the time for each datagram, in batches of 40, bundled and with segmentation offload.
func BenchmarkSendToAnotherHost(b *testing.B) {
	const batchSize = 40
	random := rand.New(rand.NewPCG(6, 0))
	datagrams := make([][]byte, 50*batchSize)
	for index := range datagrams {
		datagrams[index] = drawDatagram(random, 1284)
	}
	for name, listen := range map[string]udpbatch.ListenFunc{
		"bundled": Options{Network: wan.NewNetwork(1), MTU: 60_000}.Listen, "plain": udpbatch.ListenConn,
	} {
		b.Run(name, func(b *testing.B) {
			from := must.Get(listen("127.0.0.1:0", udpbatch.Options{}))
			defer from.Close()
			to := must.Get(udpbatch.ListenConn("127.0.0.2:0", udpbatch.Options{}))
			defer to.Close()
			sender, route := from.NewSender(), udpbatch.Route{Destination: to.LocalAddress(), MaySegment: true}
			for index := 0; b.Loop(); index++ {
				datagram := datagrams[index%len(datagrams)]
				copy(sender.Allocate(route, len(datagram)), datagram)
				if index%batchSize == 0 {
					sender.Flush()
				}
			}
		})
	}
}
