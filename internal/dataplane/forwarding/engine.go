// Package forwarding is the engine of a relay or gateway. It subscribes to
// parents, stores packets, serves children, repairs holes and fails over.
//
// The engine does no I/O and reads no clock: datagrams and the time go in,
// datagrams and the next deadline come out. packet.go follows a packet from
// one to the other. No method is safe for concurrent use.
package forwarding

import (
	"container/heap"
	"io"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const poolTrimInterval = 10 * time.Second

// Config describes the node that an Engine runs in.
type Config struct {
	NodeID   string
	Identity link.Identity
	// Address is that of the node's socket. The zero value stands for a socket that receives at every address.
	Address netip.AddrPort
	// Random supplies keys and epochs. Like crypto/rand.Reader, it must never fail.
	Random io.Reader
	// OnEvent, if set, is called synchronously. It must not call the engine.
	OnEvent func(Event)
	// Allocator, if set, supplies the memory of the stream logs in place of the Go heap.
	Allocator streamlog.Allocator
	// PayloadMode is streamkey.Workspace.Mode.
	PayloadMode streamkey.Mode
	// ForEachPeer, if set, replaces the loops over peers in which Step sends. It calls
	// transmit once for each index below peerCount, and may do so concurrently. The
	// Transmitter, Identity and Random must then be safe for that.
	ForEachPeer func(peerCount int, transmit func(PeerIndex))
	// RunInBackground, if set, runs task concurrently with the engine. Otherwise Step verifies signatures itself.
	RunInBackground func(task func())
	// AwaitsShards keeps each link at one lane until JoinShards.
	AwaitsShards bool
}

// PeerIndex identifies a link to a neighbour for the life of an Engine. Indices are dense from zero.
type PeerIndex int

// Transmitter takes the datagrams of one Step, grouped by peer.
type Transmitter interface {
	// Allocate returns a buffer of size bytes for one datagram on path. The engine fills
	// it before the next call and before Step returns.
	Allocate(peer PeerIndex, path link.Path, size int) []byte
}

// Engine is the forwarding state of one node.
type Engine struct {
	config     Config
	peers      []*peer
	peersByKey map[string]*peer
	streams    map[uint32]*Stream
	timers     streamHeap
	// searches is keyed by stream number, and includes streams that the node lacks.
	searches map[uint32]*search
	grants   grantVerifier
	pool     streamlog.Pool
	counters Counters
	node     nodeMonitor
	load     loadMonitor
	// isBlackhole is the argument of SetBlackhole.
	isBlackhole bool
	deferral    deferral
	// inflowBps is the sum of Stream.computeInflowBps.
	inflowBps         int64
	receiveBufferSize int
	// maxLatencyStreamCount is that of all shards, because the first one carries the others' streams on links with one lane.
	maxLatencyStreamCount *atomic.Int64

	shard        shardState
	sessions     sessionTable
	tableHandler TableHandler
	handleRouted func(now monotime.Time, path, body []byte)

	transmitter Transmitter     // set during Step
	schedule    func(PeerIndex) // allocated once
	transmit    func(PeerIndex) // allocated once
	steppedAt   monotime.Time
	// dueAt is the deadline of the next Step, or the end of the longest batch if that is later.
	dueAt          monotime.Time
	sentAt         monotime.Time
	urgentDeadline monotime.Time
	// failedFeedAt is when a detour or graft last proved to deliver nothing, although its parent was ahead.
	failedFeedAt      monotime.Time
	silenceCheckAt    monotime.Time
	poolTrimmedAt     monotime.Time
	subscribeSerial   uint64
	branchRevision    uint64
	searchesExpiredAt monotime.Time

	streamCache                              [streamCacheSize]*Stream
	pipeline                                 pipeline
	keyWorkspace                             streamkey.Workspace
	receiveBuffer, payloadBuffer, sendBuffer [wire.MaxFramesSize]byte
}

// New returns an engine without links or streams.
func New(config Config) *Engine {
	if config.ForEachPeer == nil {
		config.ForEachPeer = visitPeersInOrder
	}
	if config.RunInBackground == nil {
		config.RunInBackground = func(task func()) { task() }
	}
	engine := &Engine{
		config:     config,
		peersByKey: map[string]*peer{},
		streams:    map[uint32]*Stream{},
		searches:   map[uint32]*search{},
		shard:      shardState{count: 1, isPending: config.AwaitsShards},
		load:       loadMonitor{oldestArrival: monotime.Never},
		pool:       streamlog.Pool{Allocator: config.Allocator},
	}
	engine.maxLatencyStreamCount = &atomic.Int64{}
	engine.sessions = newSessionTable(engine)
	engine.keyWorkspace.Mode = config.PayloadMode
	engine.schedule = func(index PeerIndex) { engine.peers[index].schedule(engine.steppedAt) }
	engine.transmit = func(index PeerIndex) { engine.peers[index].transmit(engine.steppedAt) }
	return engine
}

func visitPeersInOrder(peerCount int, visit func(PeerIndex)) {
	for index := range PeerIndex(peerCount) {
		visit(index)
	}
}

// Apply installs a snapshot or a delta of the node's table. Links, streams and
// generations that it keeps are not disturbed.
func (e *Engine) Apply(now monotime.Time, update *nodeapi.Update) {
	if e.shard.index > 0 {
		e.runShardCommands(now) // They have the links.
	} else if update.Snapshot || update.Links != nil {
		e.setLinks(now, update.Links)
	}
	removed := update.RemovedStreams
	if update.Snapshot {
		e.grants.setKey(update.GrantKey)
		absent := maps.Clone(e.streams)
		maps.DeleteFunc(absent, func(_ uint32, stream *Stream) bool { return stream.isGranted })
		for index := range update.Streams {
			delete(absent, update.Streams[index].Number)
			delete(absent, update.Streams[index].Number|contributionBit)
		}
		removed = slices.Sorted(maps.Keys(absent))
	}
	for _, number := range removed {
		e.removeStream(now, number)
		e.removeStream(now, number|contributionBit)
	}
	for _, entry := range update.Streams {
		tableGrant := e.readGrant(&entry)
		e.installStream(now, entry, tableGrant)
		e.installContribution(now, entry, tableGrant)
	}
}

func (e *Engine) installStream(now monotime.Time, entry nodeapi.Stream, tableGrant grant.Grant) {
	// A cluster that was restored from a backup can give a number to another stream.
	if stream := e.streams[entry.Number]; stream == nil || (stream.entry.ID != entry.ID && !stream.isGranted) {
		e.removeStream(now, entry.Number)
		e.streams[entry.Number] = newStream(e, entry.Number)
		heap.Push(&e.timers, e.streams[entry.Number])
	}
	stream := e.streams[entry.Number]
	stream.isGranted = false
	stream.grant = tableGrant
	stream.parentTerms = wire.Terms{}
	stream.configure(now, entry)
}

func (e *Engine) removeStream(now monotime.Time, number uint32) {
	if stream := e.streams[number]; stream != nil {
		stream.close(now)
		heap.Remove(&e.timers, stream.timerIndex)
		delete(e.streams, number)
		e.streamCache[number%streamCacheSize] = nil
	}
}

// GetNodeID returns the id of the node that the engine runs in.
func (e *Engine) GetNodeID() string { return e.config.NodeID }

// FindPeer returns the index of a link that a table has named.
func (e *Engine) FindPeer(linkKey string) (PeerIndex, bool) {
	if peer := e.peersByKey[linkKey]; peer != nil {
		return peer.index, true
	}
	return 0, false
}

// FindStream returns a stream of the table, or nil. The result is valid until
// an update removes the stream or gives its number to another id.
func (e *Engine) FindStream(number uint32) *Stream { return e.streams[number] }

// Step runs the timers that are due, sends what each link allows, and returns
// the time of the next Step. Pass every waiting datagram to Receive first, so
// that a late wake-up is not taken for a neighbour's silence.
func (e *Engine) Step(now monotime.Time, transmitter Transmitter) monotime.Time {
	if e.shard.group != nil {
		e.exchangeWithShards(now)
	}
	e.transmitter = transmitter
	pause, deadline := e.GetPause(now), getNextIdleTick(now)
	e.updateLoad(now, pause)
	e.updateNode(now, pause)
	e.urgentDeadline = monotime.Never
	for _, peer := range e.peers {
		if peer.session == nil {
			continue
		}
		if e.load.lag >= overloadLag {
			peer.session.DiscountBacklog()
		}
		if pause > 0 {
			peer.session.DiscountStall(now, pause)
		}
		e.urgentDeadline = min(e.urgentDeadline, peer.session.UpdateHealth(now))
		peer.followDrops()
	}
	deadline = min(deadline, e.urgentDeadline)
	e.checkSilences(now, pause)
	e.expireSearches(now)
	deadline = min(deadline, e.verifyGrants(now))
	for len(e.timers) > 0 && e.timers[0].deadline <= now {
		stream := e.timers[0]
		stream.deadline = max(stream.update(now), now+1)
		heap.Fix(&e.timers, stream.timerIndex)
	}
	e.steppedAt, e.node.isDegraded = now, e.isNodeDegraded() && (e.shard.count > 1 || slices.ContainsFunc(e.timers, (*Stream).isRelayed))
	e.stepSessions(now)
	e.config.ForEachPeer(len(e.peers), e.schedule)
	e.config.ForEachPeer(len(e.peers), e.transmit)
	e.urgentDeadline = min(e.urgentDeadline, e.getHandoverDeadline(now))
	for _, peer := range e.peers {
		if deadline = min(deadline, peer.transmitAt); peer.session != nil {
			e.urgentDeadline = min(e.urgentDeadline, peer.scheduler.GetPacingDeadline())
		}
	}
	if now.Sub(e.poolTrimmedAt) >= poolTrimInterval {
		e.poolTrimmedAt = now
		e.pool.Trim()
	}
	if len(e.timers) > 0 {
		deadline = min(deadline, e.timers[0].deadline)
	}
	e.transmitter = nil
	e.dueAt = max(deadline, now.Add(link.HelloInterval))
	return deadline
}

// RecordSendTime tells the engine when the host had taken the last datagram of the latest Step. Without it, that is the time of the Step.
// A link with several lanes or a sharded end needs it after each Step.
func (e *Engine) RecordSendTime(sentAt monotime.Time) {
	e.sentAt = sentAt
	e.confirmSends(sentAt)
}

// GetUrgentDeadline returns the time until which a caller may put off the next Step for a larger
// batch. A later Step would cost a link capacity or a packet a further interval, or delay the detection of a failure.
func (e *Engine) GetUrgentDeadline() monotime.Time { return e.urgentDeadline }

func (e *Engine) emitEvent(event Event) {
	if e.config.OnEvent != nil {
		e.config.OnEvent(event)
	}
}
