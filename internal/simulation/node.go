package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// Each node's clock has its own origin, and drifts by up to maxClockDrift.
	maxClockOffset = 24 * time.Hour
	maxClockDrift  = 100e-6
)

// node is a relay or gateway process. It is its engine's forwarding.Transmitter.
type node struct {
	network *Network
	index   topology.NodeIndex
	id      string

	engine               *forwarding.Engine // nil while dead
	gateway              *gateway.Gateway   // nil at a relay, and while dead
	isPaused, isIsolated bool
	clockOffset          time.Duration
	clockDrift           float64
	agent                *agent
	// disk holds the saved tables, and diskCopy those from the last CopyDisk.
	disk, diskCopy []nodeapi.SealedTable
	// reservations holds, by stream number, what the installed generations reserve. It changes with installCount.
	reservations map[uint32]plan.Reservations
	installCount int
	// installedGenerations holds, by stream number, the generations of the latest entry.
	installedGenerations map[uint32][]uint32
	// outgoingArcs maps a forwarding.PeerIndex to the arc to that peer.
	outgoingArcs []topology.ArcIndex
	claimedBps   []int64
	// takeOverlaps holds, by peer, since when the streams of a take have both had a branch to it.
	takeOverlaps  map[forwarding.PeerIndex]monotime.Time
	checkedInputs branchInputs

	// senders holds the streams that start at the site, and inputs its open sockets.
	senders         []*stream
	inputs          map[inputKey]*input
	outputsWithGaps []*output
	// outputOwners holds the number of the stream that last wrote to each UDP output.
	outputOwners map[string]uint32
	isExempt     bool

	// minLag is the lowest lag that the engine measures, however soon the node reads.
	minLag     time.Duration
	slowdown   Slowdown
	slowedAt   monotime.Time
	readBudget float64
	readCount  int

	shards        *shardSet
	isShardPaused bool

	host             *Host // nil unless AddHost has named the node
	loop             eventLoop
	timer            *timer
	socket           socket
	collectedTraffic Traffic
}

// kill ends the node's process, if it has one.
func (n *node) kill() {
	n.collectTraffic()
	n.engine, n.gateway, n.inputs, n.isPaused, n.collectedTraffic = nil, nil, nil, false, Traffic{}
	n.resetShards()
	n.resetLoop()
}

func (n *node) newEngine(random *rand.Rand) *forwarding.Engine {
	privateKey := sha256.Sum256([]byte(n.id))
	return forwarding.New(forwarding.Config{
		NodeID:   n.id,
		Identity: link.Identity{GetKey: func() ([]byte, []byte) { return privateKey[:], []byte(n.id) }, VerifyPeer: verifyPeer},
		Random:   rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, random.Uint64()))),
		OnEvent: func(event forwarding.Event) {
			if n.network.OnEvent != nil {
				n.network.OnEvent(n.id, event)
			}
		},
		AwaitsShards: n.shards.count > 1,
	})
}

func (n *node) start() {
	n.kill()
	n.selectShardCount()
	random := n.network.random
	n.engine = n.newEngine(random)
	n.clockOffset, n.clockDrift = time.Duration(random.Int64N(int64(maxClockOffset))), (2*random.Float64()-1)*maxClockDrift
	if !n.network.graph.IsRelay(n.index) {
		n.startGateway()
	}
	n.outgoingArcs, n.reservations = nil, map[uint32]plan.Reservations{}
	n.installedGenerations = map[uint32][]uint32{}
	if n.startAgent(); n.canReachManager() {
		n.agent.receiveWatchUpdate(n.readClock())
	}
}

func (n *node) startGateway() {
	n.inputs, n.outputOwners = map[inputKey]*input{}, map[string]uint32{}
	n.gateway = gateway.New(n.engine, pipeline.Options{
		Drivers:        map[string]driver.Driver{endpoint.SchemeUDP: equipmentDriver{n}, endpoint.SchemeNative: equipmentDriver{n}},
		DisablePolicer: n.network.options.DisablePolicer,
	})
	for _, sender := range n.senders {
		sender.bucketFullAt = 0 // the node has a new clock
	}
}

func verifyPeer(peerID string, _, credential []byte) error {
	if string(credential) != peerID {
		return fmt.Errorf("credential is %q, expected %q", credential, peerID)
	}
	return nil
}

func (n *node) isRunning() bool { return n.engine != nil && !n.isStopped() }

func (n *node) canReachManager() bool {
	return n.isRunning() && !n.isIsolated && n.network.manager != nil
}

func (n *node) readClock() monotime.Time { return n.convertToLocalTime(n.network.now) }

func (n *node) convertToLocalTime(at monotime.Time) monotime.Time {
	return at.Add(n.clockOffset + time.Duration(float64(at.Sub(startTime))*n.clockDrift))
}

// convertToNetworkTime rounds up, so that the node's clock has reached localTime at the result.
func (n *node) convertToNetworkTime(localTime monotime.Time) monotime.Time {
	const roundingMargin = 2 * time.Nanosecond
	return startTime.Add(time.Duration(float64(localTime.Sub(startTime)-n.clockOffset)/(1+n.clockDrift)) + roundingMargin)
}

func (n *node) install(now monotime.Time, update *nodeapi.Update) {
	n.installCount++
	n.applyToShards(now, update)
	if update.Snapshot {
		neighbors := n.network.graph.Neighbors(n.index)
		n.outgoingArcs = make([]topology.ArcIndex, len(neighbors))
		for _, neighbor := range neighbors {
			if peer, isListed := n.engine.FindPeer(n.network.graph.LinkKey(neighbor.Arc)); isListed {
				for len(n.outgoingArcs) <= int(peer) { // Lanes have indices too.
					n.outgoingArcs = append(n.outgoingArcs, neighbor.Arc)
				}
				n.outgoingArcs[peer] = neighbor.Arc
			}
		}
		n.claimedBps = make([]int64, len(n.outgoingArcs))
	}
	for _, entry := range update.Streams {
		n.reservations[entry.Number] = n.network.streams[entry.Number].getReservations(entry)
		n.installedGenerations[entry.Number] = nil
		for _, route := range entry.Routes {
			n.installedGenerations[entry.Number] = append(n.installedGenerations[entry.Number], route.Generation)
		}
	}
	if n.gateway != nil {
		n.gateway.Apply(now, update)
	}
}

// Allocate implements forwarding.Transmitter.
func (n *node) Allocate(_ forwarding.PeerIndex, path link.Path, size int) []byte {
	return n.socket.allocateDatagram(findArcByAddress(path.Remote), size)
}

func (n *node) countLinksUp() (count int) {
	if n.isRunning() {
		for _, status := range n.engine.ListLinks() {
			if status.Up {
				count++
			}
		}
	}
	return count
}
