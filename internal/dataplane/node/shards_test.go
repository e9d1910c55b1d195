package node

import (
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// unsteeredConn gets the messages of all its siblings.
type unsteeredConn struct{ udpbatch.Conn }

func listenWithoutSteering(address string, options udpbatch.Options) (udpbatch.Conn, error) {
	conn, err := udpbatch.ListenConn(address, options)
	return unsteeredConn{conn}, err
}

func (c unsteeredConn) OpenSibling(reader *udpbatch.Reader, options udpbatch.Options, _ []unix.SockFilter) (udpbatch.Conn, error) {
	return c.Conn.OpenSibling(reader, options, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 0}})
}

func TestStreamCrossesShardedRelaysAndIsReported(t *testing.T) {
	const packetCount = 500
	for name, test := range map[string]struct {
		capacityBps int64
		listen      udpbatch.ListenFunc
	}{"lanes": {1e9, nil}, "one lane": {70e6, nil}, "one socket for all shards": {1e9, listenWithoutSteering}} {
		t.Run(name, func(t *testing.T) {
			authority := pkitest.NewAuthority(t)
			var input, output countingGateway
			source := startNode(t, authority.IssueCredentials("source", pki.RoleGateway), Options{NewGateway: input.attachEngine})
			first := startNode(t, authority.IssueCredentials("first", pki.RoleRelay), Options{ShardCount: 4, Listen: test.listen})
			second := startNode(t, authority.IssueCredentials("second", pki.RoleRelay), Options{ShardCount: 8, Listen: test.listen})
			receiver := startNode(t, authority.IssueCredentials("receiver", pki.RoleGateway), Options{NewGateway: output.attachEngine})
			first.capacityBps = test.capacityBps
			second.capacityBps = test.capacityBps

			first.installTable([]*testNode{source, second})
			if count := len(first.waitForStatus("any status", func(Status) bool { return true }).Shards); count != 1 {
				t.Errorf("a relay without streams has %d shards, expected 1", count)
			}
			first.installTable([]*testNode{source, second}, newStreamEntry("source", "second"))
			second.installTable([]*testNode{first, receiver}, newStreamEntry("first", "receiver"))
			receiver.installTable([]*testNode{second}, newStreamEntry("second"))
			source.installTable([]*testNode{first}, newStreamEntry("", "first"))
			receiver.waitForStatus("a marker", func(Status) bool { return len(must.Get(receiver.BuildReport(t.Context(), false)).Unconfirmed) == 0 })

			_, _ = first.BuildReport(t.Context(), true)
			input.publishLimit.Store(packetCount)
			receiver.waitForStatus("every packet", func(Status) bool { return output.deliveredCount.Load() == packetCount })
			status := first.waitForStatus("both links", areLinksUp)
			if len(status.Shards) != 4 || len(status.Links) != 2 || status.Links[1].SentPayloadBytes != packetCount*uint64(len(input.payload)) {
				t.Errorf("status = %+v, expected 4 shards, 2 links and the payload of %d packets", status, packetCount)
			}
			report := must.Get(first.BuildReport(t.Context(), true))
			if rates := report.Measurements.SentBps; report.Installed.Index != 2 || rates["second"] <= rates["source"] {
				t.Errorf("the report has index %d and SentBps %v, expected 2 and the higher rate towards second", report.Installed.Index, rates)
			}
			_ = first.Execute(t.Context(), func(monotime.Time) {
				if first.engine.FindStream(streamNumber) != nil {
					t.Error("the first shard has the stream, so no other was tested")
				}
			})
		})
	}
}

func TestSteeringSelectsTheShardOfEachLane(t *testing.T) {
	const shardCount = 4
	first := must.Get(udpbatch.ListenConn("127.0.0.1:0", getSocketOptions()))
	sockets := slices.Concat([]udpbatch.Conn{first}, must.Get((&Node{socket: first}).openSiblingSockets(shardCount-1)))
	for _, socket := range sockets {
		defer socket.Close()
	}
	if _, err := udpbatch.ListenConn(first.LocalAddress().String(), getSocketOptions()); err == nil {
		t.Error("a second node can listen on the port")
	}
	sender := must.Get(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(first.LocalAddress())))
	defer sender.Close()
	for lane := range uint8(wire.MaxLaneCount) {
		datagram := wire.Header{Type: wire.Transport, SessionIndex: wire.BuildSessionIndex(lane, 0xfff7)}.Append(nil)
		if found := wire.FindDatagramLane(datagram); found != int(lane) {
			t.Errorf("FindDatagramLane = %d, expected %d", found, lane)
		}
		must.Get(sender.Write(datagram))
		testwait.PollUntil(t, testTimeout, time.Millisecond, "the lane's shard has the datagram", func() bool {
			messages, _ := sockets[lane%shardCount].Read(monotime.Now())
			return len(messages) == 1
		})
	}
}

func TestDefaultShardCount(t *testing.T) {
	for _, test := range []struct{ coreCount, linkCount, expected int }{
		{0, 20, 1}, {3, 20, 1}, {4, 20, 2}, {32, 0, 1}, {32, 3, 1}, {32, 4, 2}, {32, 10, 4}, {32, 18, 8}, {15, 100, 4}, {128, 100, 16},
	} {
		links := slices.Repeat([]nodeapi.Link{{CapacityBps: 10e9}}, test.linkCount)
		if count := selectShardCount(test.coreCount, links); count != test.expected {
			t.Errorf("%+v: selectShardCount = %d", test, count)
		}
	}
}

func TestShardCountMustBeAPowerOfTwo(t *testing.T) {
	for count, isValid := range map[int]bool{-1: false, 0: true, 1: true, 3: false, 16: true, 32: false} {
		if err := CheckShardCount(count); (err == nil) != isValid {
			t.Errorf("CheckShardCount(%d) = %v", count, err)
		}
	}
}
