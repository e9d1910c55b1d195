// Package node runs a forwarding engine on a UDP socket in real time. One
// goroutine, the event loop, owns all state; loop.go follows a datagram from
// socket to socket. Other goroutines reach that state through Execute.
// A relay can run further engines and loops, which shards.go starts.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/poller"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// DefaultRelayPeriod keeps the latency that a busy relay adds to about 1 ms.
	DefaultRelayPeriod = 500 * time.Microsecond
	// DefaultGatewayPeriod is longer, because a path has many relays and only two gateways.
	DefaultGatewayPeriod = 2 * time.Millisecond
	// MinPeriod is the lowest Options.Period.
	MinPeriod = 50 * time.Microsecond
	// MaxPeriod is the highest Options.Period. A longer one would delay hellos.
	MaxPeriod = link.HelloInterval / 2
	// SocketBufferSize is the least buffer that a node requests for each direction of its overlay socket.
	SocketBufferSize = 16 << 20

	commandQueueLength = 16
)

// ErrStopped is the result of a call on a node whose event loop has ended.
var ErrStopped = errors.New("node has stopped")

// Options describes a node. The event loop calls every function in it, and
// Logger's handler, so none of them may block on I/O.
type Options struct {
	ID string
	// Address is the host:port of the overlay socket.
	Address  string
	Identity link.Identity
	// Period is the time between two iterations of a busy event loop. A longer one
	// makes larger batches, which saves CPU and adds latency. Zero means the role's default.
	Period time.Duration
	// ShardCount is the number of a relay's event loops. With zero, it follows from CoreCount and the capacity of the links.
	ShardCount int
	// CoreCount is the number of cores that the node may use.
	CoreCount int
	// NewGateway connects inputs and outputs to the engine. It is nil for a relay.
	NewGateway func(*forwarding.Engine, *poller.Poller) Gateway
	// Listen opens the overlay socket. It defaults to udpbatch.ListenConn.
	Listen udpbatch.ListenFunc
	// PayloadMode is that of forwarding.Config.
	PayloadMode streamkey.Mode
	// OnEvent, if set, gets each event of the engine.
	OnEvent func(forwarding.Event)
	// OnStall, if set, gets each period of more than plan.DetectionTime by which an iteration of the event loop was late.
	OnStall func(start, end monotime.Time)
	// OnLateness, if set, gets the deadline and the actual start of each iteration that starts after its deadline.
	// Shards call it concurrently.
	OnLateness func(deadline, now monotime.Time)
	// OnIteration, if set, runs at the end of each iteration, and thus at least once in each link.IdleHelloInterval.
	OnIteration func(now monotime.Time)
	// Logger defaults to a logger that discards.
	Logger *slog.Logger
}

// Gateway is the inputs and outputs of a site, driven by the event loop.
type Gateway interface {
	Apply(now monotime.Time, update *nodeapi.Update)
	// SetHeld stops or resumes the flow of messages between the streams and the inputs and outputs.
	SetHeld(now monotime.Time, isHeld bool)
	// Step moves the messages that are ready and returns when it has work again without an event.
	// The event loop calls it in every iteration.
	Step(now monotime.Time) monotime.Time
	// ListDrainingStreams returns nodeapi.Report.DrainingStreams, which is valid until the next Apply or Step.
	ListDrainingStreams() []uint32
	// HasPartner reports whether the gateway shares a lease, whose heartbeats need frequent Steps.
	HasPartner() bool
	Measure(now monotime.Time, measurements *nodeapi.Measurements)
	Close()
}

// Node is the data plane of a relay or gateway. Its methods are safe for concurrent use.
type Node struct {
	options   Options
	commands  chan func(now monotime.Time)
	changes   chan struct{}
	stopped   chan struct{}
	installed atomic.Pointer[nodeapi.Position]
	shards    shardSet
	rates     rateMeter

	// Only the event loop uses the remaining fields.
	engine      *forwarding.Engine
	gateway     Gateway
	tables      tableChannel
	socket      udpbatch.Conn
	transmitter *transmitter
	datagrams   [][]byte // a buffer for the arguments of Engine.Receive
	slabs       *slabAllocator
	poller      *poller.Poller
	moderator   moderator
	// requestedBufferSize is the largest receive buffer that the node has asked for.
	requestedBufferSize int
	counters            LoopCounters
	// recordSendError is the argument of socket.VisitSendErrors, allocated once.
	recordSendError func(netip.AddrPort, error)
	// drainingStreams is the gateway's list after its latest step.
	drainingStreams []uint32
}

// New opens the overlay socket. The caller must call Run, which releases it.
func New(options Options) (*Node, error) {
	if options.NewGateway != nil {
		options.Period = cmp.Or(options.Period, DefaultGatewayPeriod)
	}
	options.Period = cmp.Or(options.Period, DefaultRelayPeriod)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Period < MinPeriod || options.Period > MaxPeriod {
		return nil, fmt.Errorf("loop period is %v, must be from %v to %v", options.Period, MinPeriod, MaxPeriod)
	}
	if err := CheckShardCount(options.ShardCount); err != nil {
		return nil, fmt.Errorf("shard count is %w", err)
	}
	listen := options.Listen
	if listen == nil {
		listen = udpbatch.ListenConn
	}
	socket, err := listen(options.Address, getSocketOptions())
	if err != nil {
		return nil, fmt.Errorf("open overlay socket: %w", err)
	}
	if size := socket.ReceiveBufferSize(); size < SocketBufferSize {
		options.Logger.Warn("net.core.rmem_max limits the overlay socket's buffer", "granted_bytes", size, "requested_bytes", SocketBufferSize)
	}
	node, err := newNode(options, socket, newSlabAllocator())
	if err == nil && options.NewGateway == nil {
		node.slabs.populateFirstSpares()
	}
	return node, err
}

func getSocketOptions() udpbatch.Options {
	return udpbatch.Options{
		ReceiveBufferSize: SocketBufferSize, SendBufferSize: SocketBufferSize,
		Timestamps: true, DontFragment: true, Destinations: true, CountQueueDrops: true, IsolateDestinations: true,
	}
}

// newNode takes over socket and slabs, also if it fails.
func newNode(options Options, socket udpbatch.Conn, slabs *slabAllocator) (*Node, error) {
	events, err := poller.New(socket.Descriptor())
	if err != nil {
		return nil, errors.Join(err, socket.Close(), slabs.close())
	}
	hasWorkers := options.NewGateway != nil || options.ShardCount == 0
	node := &Node{
		options: options, socket: socket, requestedBufferSize: SocketBufferSize, transmitter: startTransmitter(socket, hasWorkers),
		poller: events, moderator: newModerator(options.Period, options.NewGateway != nil), slabs: slabs,
		commands: make(chan func(monotime.Time), commandQueueLength),
		changes:  make(chan struct{}, 1),
		stopped:  make(chan struct{}),
	}
	node.recordSendError = func(destination netip.AddrPort, err error) {
		node.engine.RecordSendError(monotime.Now(), destination, err)
	}
	node.shards.isPending = options.mayHaveShards()
	node.installed.Store(&nodeapi.Position{})
	node.engine = forwarding.New(forwarding.Config{
		NodeID: options.ID, Address: socket.LocalAddress(), Identity: options.Identity, Random: rand.Reader, OnEvent: node.handleEvent,
		Allocator: node.slabs, ForEachPeer: node.transmitter.forEachPeer, PayloadMode: options.PayloadMode,
		AwaitsShards: node.shards.isPending, RunInBackground: func(task func()) { go task() },
	})
	node.engine.SetReceiveBufferSize(socket.ReceiveBufferSize())
	if options.NewGateway != nil {
		node.gateway = options.NewGateway(node.engine, events)
	}
	return node, nil
}

// Address returns the address of the overlay socket.
func (n *Node) Address() netip.AddrPort { return n.socket.LocalAddress() }

// Stopped returns a channel that is closed when Run has closed the node.
func (n *Node) Stopped() <-chan struct{} { return n.stopped }

// Execute runs command on the event loop and waits for it. command must not block.
// It does not run if Execute returns an error.
func (n *Node) Execute(ctx context.Context, command func(now monotime.Time)) error {
	done := make(chan struct{})
	select {
	case n.commands <- func(now monotime.Time) { command(now); close(done) }:
		n.poller.Wake()
	case <-n.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-done:
		return nil
	case <-n.stopped:
		return ErrStopped
	}
}

func (n *Node) close() error {
	defer close(n.stopped)
	shardErr := n.shards.stop()
	if n.gateway != nil {
		n.gateway.Close()
	}
	n.transmitter.close()
	return errors.Join(shardErr, n.slabs.close(), n.poller.Close(), n.socket.Close())
}
