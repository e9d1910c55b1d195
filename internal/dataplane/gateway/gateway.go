// Package gateway connects the inputs and outputs of a site to its forwarding engine.
//
//	source:   Input -> health -> policer -> hold queue -> selector (with two inputs) -> framing.Packer -> engine
//	receiver: engine -> hold queue -> framing.Unpacker -> playout.Buffer -> siteOutputs (in a pair) -> schedule -> sendpool.Queue (UDP) -> Output
//
// The two pipelines are inputPipeline and receiver. Neither refers to the other, to stream or to Gateway,
// which join them. Below both are environment, streamState and the schedules, which refer to no pipeline.
//
// An address belongs to one stream at a time (I15). A start, an end, an extension, a handover, a pre-emption
// and a take only edit its schedule (schedule.go), and one reconciler moves or closes the endpoints to match.
//
// Each queue is bounded, and each drop is counted and is a discontinuity at the
// receivers that miss the message (I9). A change of settings drops nothing that
// the stream has accepted, and neither does its deletion (I4).
//
// The node's event loop drives a Gateway, and no method is safe for concurrent
// use. This package does no I/O and reads no clock: sockets belong to the Drivers, and goroutines to sendpool.
package gateway

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Gateway holds the streams that start or end at one site.
type Gateway struct {
	environment
	// streams is ordered by number.
	streams   []*stream
	sources   []*source
	inputs    inputSet
	receivers receiverSet
	// drainingStreams holds the numbers of the ended streams that the managers must not release yet.
	drainingStreams []uint32
	startFrames     []startFrame
}

// New returns a gateway without streams.
func New(engine *forwarding.Engine, options Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	created := &Gateway{environment: environment{engine: engine, options: options, partners: lease.NewSet(engine)}}
	created.inputs.events.loop = options.EventLoop
	created.receivers.pool = sendpool.New(options.Workers)
	created.inputs.schedules.handOver = handOverInput
	created.receivers.schedules.handOver = handOverOutput
	engine.SetRoutedHandler(created.receiveRouted)
	return created
}

// Apply installs an update that the engine has just applied. Inputs and outputs
// whose URLs stay the same are not disturbed.
func (g *Gateway) Apply(now monotime.Time, update *nodeapi.Update) {
	g.receivers.pool.Update(now, g.canPlay(now))
	if update.Snapshot {
		g.isDrained = update.IsDrained
	}
	g.clock.origin = cmp.Or(update.ManagerClockOrigin, g.clock.origin)
	g.streams = slices.DeleteFunc(g.streams, func(s *stream) bool {
		forwarder := g.engine.FindStream(s.info.Number)
		isRemoved := forwarder != s.forwarder && (forwarder != nil || g.isHeld || s.receiver == nil || !s.receiver.outlastsEntry(now))
		if isRemoved {
			s.remove(now)
		}
		return isRemoved
	})
	for index := range update.Streams {
		g.findOrAddStream(&update.Streams[index]).configure(now, &update.Streams[index], &g.receivers)
	}
	g.hasTable, g.hasBookings = true, !g.clock.origin.IsZero()
	g.inputs.schedules.reconcile()
	g.receivers.schedules.reconcile()
	g.collectDrainingStreams(now)
	g.collectSources()
	g.collectPartners(now, update)
	// Endpoints open only now, because the update may move an address between streams.
	if len(update.Streams) > 0 {
		g.Step(now)
	}
}

func (g *Gateway) collectSources() {
	g.sources = g.sources[:0]
	for _, s := range g.streams {
		g.sources = s.inputs.appendInputs(g.sources)
	}
}

// collectPartners follows the configuration of the streams in update.
func (g *Gateway) collectPartners(now monotime.Time, update *nodeapi.Update) {
	if update.Snapshot {
		g.partners.SetBypasses(update.HeartbeatBypasses)
	}
	g.partners.SetLeases(now, func(yield func(*lease.Lease, *nodeapi.Partner) bool) {
		for _, s := range g.streams {
			if found := s.findLease(); found != nil && !yield(found.Lease, found.entry) {
				return
			}
		}
	})
}

func (g *Gateway) collectDrainingStreams(now monotime.Time) {
	g.drainingStreams = nil
	for _, s := range g.streams {
		if s.isDraining(now) {
			g.drainingStreams = append(g.drainingStreams, s.info.Number)
		}
	}
}

// ListDrainingStreams returns the numbers of the ended streams that may still send
// to their outputs. The result is valid until the next Apply or Step.
func (g *Gateway) ListDrainingStreams() []uint32 { return g.drainingStreams }

// HasPartner implements node.Gateway.
func (g *Gateway) HasPartner() bool { return g.partners.HasPartner() }

func (g *Gateway) searchStream(number uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(g.streams, number, func(s *stream, number uint32) int { return cmp.Compare(s.info.Number, number) })
}

func (g *Gateway) findOrAddStream(entry *nodeapi.Stream) *stream {
	index, isFound := g.searchStream(entry.Number)
	if !isFound {
		added := &stream{streamState: streamState{env: &g.environment, logger: g.options.Logger.With("stream", entry.ID), forwarder: g.engine.FindStream(entry.Number)}}
		added.inputs.initialize(&added.streamState, &g.inputs)
		g.streams = slices.Insert(g.streams, index, added)
	}
	return g.streams[index]
}

// Step reads the inputs and writes the outputs that are due. It visits only the streams that have an event or
// a deadline, and returns the next deadline. Call it after the engine's Receive and before the engine's Step.
func (g *Gateway) Step(now monotime.Time) monotime.Time {
	g.isPlaying = g.canPlay(now)
	if g.isPlaying {
		g.playedAt = now
	}
	g.receivers.pool.Update(now, g.isPlaying)
	g.partners.Update(now, g.engine.GetLag())
	deadline := g.inputs.step(now)
	g.handleStartFrames(now)
	deadline = min(deadline, g.receivers.step(now))
	g.drainingStreams = slices.DeleteFunc(g.drainingStreams, func(number uint32) bool {
		index, _ := g.searchStream(number)
		return !g.streams[index].isDraining(now)
	})
	return min(deadline, g.partners.SendHeartbeats(now))
}

// Close closes every input and output. The drivers stay open.
func (g *Gateway) Close() {
	for _, s := range g.streams {
		s.stopRecorders(g.playedAt)
	}
	if save := g.options.SaveCheckpoint; save != nil {
		save(g.takeCheckpoint())
	}
	for _, s := range g.streams {
		s.close()
	}
	g.streams, g.drainingStreams = nil, nil
	g.inputs.schedules.reconcile()
	g.receivers.schedules.reconcile()
	for _, driver := range g.options.Drivers {
		// Such a driver has connections that outlast their outputs.
		if closer, canClose := driver.(interface{ Close() }); canClose {
			closer.Close()
		}
	}
}

func (g *Gateway) takeCheckpoint() Checkpoint {
	checkpoint := Checkpoint{TakenAt: g.playedAt, Takes: TakeCheckpoint{IsComplete: g.hasTable && !g.isHeld}}
	for _, s := range g.streams {
		if s.receiver != nil {
			s.receiver.appendCheckpoint(&checkpoint)
			s.receiver.appendTakes(&checkpoint)
		}
	}
	return checkpoint
}
