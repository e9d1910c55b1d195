package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/poller"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	testTimeout  = 30 * time.Second
	testPeriod   = 2 * time.Millisecond
	streamNumber = 7
)

// testNode is a running node whose errors fail the test.
type testNode struct {
	*Node
	t    *testing.T
	stop func()
	// capacityBps is that of each link in the next table.
	capacityBps int64
}

// startNode runs a node on a loopback port. Its id defaults to that of credentials.
func startNode(t *testing.T, credentials *pki.Credentials, options Options) *testNode {
	t.Helper()
	if options.ID == "" {
		options.ID = credentials.ID
	}
	options.Address, options.Period = cmp.Or(options.Address, "127.0.0.1:0"), testPeriod
	options.Identity = link.Identity{GetKey: credentials.GetLinkIdentity, VerifyPeer: credentials.VerifyLinkPeer}
	node, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := node.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	started := &testNode{Node: node, t: t, capacityBps: 1e9, stop: func() { cancel(); group.Wait() }}
	t.Cleanup(started.stop)
	return started
}

func (n *testNode) installTable(neighbours []*testNode, streams ...nodeapi.Stream) {
	n.t.Helper()
	update := &nodeapi.Update{Position: nodeapi.Position{Index: n.GetInstalledPosition().Index + 1}, Snapshot: true, Streams: streams}
	for _, neighbour := range neighbours {
		update.Links = append(update.Links, nodeapi.Link{Peer: neighbour.options.ID, Address: neighbour.Address().String(), CapacityBps: n.capacityBps, MTU: 1500})
	}
	if err := n.Apply(n.t.Context(), update); err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNode) waitForStatus(description string, isMet func(Status) bool) Status {
	n.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(testPeriod) {
		status, err := n.GetStatus(n.t.Context())
		if err != nil || time.Now().After(deadline) {
			n.t.Fatalf("%s: timeout waiting for %s: status %+v, error %v", n.options.ID, description, status, err)
		}
		if isMet(status) {
			return status
		}
	}
}

func areLinksUp(status Status) bool {
	return !slices.ContainsFunc(status.Links, func(link forwarding.LinkStatus) bool { return !link.Up })
}

func connectNodes(a, b *testNode) {
	a.installTable([]*testNode{b})
	b.installTable([]*testNode{a})
}

// newStreamEntry returns a node's slice of a stream along a chain. The ends have no parent or no child.
func newStreamEntry(parent string, children ...string) nodeapi.Stream {
	entry := nodeapi.Stream{
		Number: streamNumber, RateBps: 50e6, Burst: testTimeout, MTU: 1500,
		Routes: []nodeapi.Route{{Generation: 1, ReservedBps: 60e6, PrimaryParent: parent, PrimaryChildren: children}},
	}
	if parent == "" {
		entry.Input = &nodeapi.Input{}
	} else if len(children) == 0 {
		entry.Output = &nodeapi.Output{}
	}
	return entry
}

// countingGateway publishes numbered packets up to a limit, or counts those that arrive in order.
type countingGateway struct {
	engine                       *forwarding.Engine
	payload                      [1316]byte
	publishedCount               uint64
	publishLimit, deliveredCount atomic.Uint64
	isClosed                     bool
}

func (g *countingGateway) attachEngine(engine *forwarding.Engine, _ *poller.Poller) Gateway {
	g.engine = engine
	return g
}

func (g *countingGateway) Apply(monotime.Time, *nodeapi.Update) {
	g.engine.FindStream(streamNumber).SetSink(g)
}

func (*countingGateway) ListDrainingStreams() []uint32 { return nil }

func (*countingGateway) HasPartner() bool { return false }

func (g *countingGateway) Step(now monotime.Time) monotime.Time {
	const batchSize = 5
	for range min(batchSize, g.publishLimit.Load()-g.publishedCount) {
		binary.BigEndian.PutUint64(g.payload[:], g.publishedCount)
		g.engine.FindStream(streamNumber).Publish(now, g.payload[:])
		g.publishedCount++
	}
	return monotime.Never
}

func (*countingGateway) Prefetch() {}

func (g *countingGateway) Deliver(_ monotime.Time, payload []byte) {
	number := binary.BigEndian.Uint64(payload)
	g.deliveredCount.CompareAndSwap(number, number+1)
}

func (g *countingGateway) Skip(monotime.Time, forwarding.Discontinuity) {}
func (g *countingGateway) SetHeld(monotime.Time, bool)                  {}

func (g *countingGateway) Measure(monotime.Time, *nodeapi.Measurements) {}
func (g *countingGateway) Close()                                       { g.isClosed = true }

// recordingConn keeps every datagram that it reads.
type recordingConn struct {
	udpbatch.Conn
	datagrams [][]byte
}

func (c *recordingConn) listen(address string, options udpbatch.Options) (_ udpbatch.Conn, err error) {
	c.Conn, err = udpbatch.ListenConn(address, options)
	return c, err
}

func (c *recordingConn) Read(now monotime.Time) ([]udpbatch.Message, bool) {
	messages, isDrained := c.Conn.Read(now)
	for _, message := range messages {
		for datagram := range message.Datagrams() {
			c.datagrams = append(c.datagrams, bytes.Clone(datagram))
		}
	}
	return messages, isDrained
}
