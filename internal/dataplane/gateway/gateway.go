// Package gateway connects the inputs and outputs of a site to its forwarding engine.
//
//	source:   Input -> health -> policer -> hold queue -> selector (with two inputs) -> framing.Packer -> engine
//	receiver: engine -> hold queue -> framing.Unpacker -> playout.Buffer -> siteOutputs (in a pair) -> schedule -> Output
//
// An address belongs to one stream at a time (I15). A start, an end, an extension, a handover, a pre-emption
// and a take only edit its schedule (schedule.go), and one reconciler moves or closes the endpoints to match.
//
// Each queue is bounded, and each drop is counted and is a discontinuity at the
// receivers that miss the message (I9). A change of settings drops nothing that
// the stream has accepted, and neither does its deletion (I4).
//
// The node's event loop drives a Gateway, and no method is safe for concurrent
// use. This package does no I/O and reads no clock: sockets belong to the Drivers.
package gateway

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Options configures a Gateway.
type Options struct {
	// Drivers maps an endpoint scheme to its driver.
	Drivers map[string]Driver
	// Poller is for each AsyncInput. It is nil if the caller steps the gateway periodically.
	Poller Poller
	// DisablePolicer lets every sender exceed its rate. It is off because the excess
	// then displaces the stream's own packets. Turn it on only to test that relays
	// isolate streams by themselves (I8). See journal/gateway-framing.md.
	DisablePolicer bool
	// Checkpoint is what the previous process passed to SaveCheckpoint, which Close calls if it is set.
	Checkpoint     Checkpoint
	SaveCheckpoint func(Checkpoint)
	// History gets the records of the streams. It may be nil.
	History *recording.Log
	// Logger is called from the event loop. Nil discards the log.
	Logger *slog.Logger
}

// Gateway holds the streams that start or end at one site.
type Gateway struct {
	engine  *forwarding.Engine
	options Options
	// streams is ordered by number.
	streams   []*stream
	sources   []*source
	selectors []*selector
	partners  *lease.Set
	inputs    bindingSet[Input]
	outputs   bindingSet[Output]
	clock     managerClock
	// activeReceivers holds the receivers that the next Step must serve. Most of a
	// site's receivers have no work in a given Step, and visiting one misses the cache.
	activeReceivers []*receiver
	// drainingStreams holds the numbers of the deleted streams whose outputs are still open.
	drainingStreams []uint32

	isHeld, isDrained bool
	// unheldAt is the latest time at which the gateway was not held.
	unheldAt monotime.Time
	// playedAt is the time of the latest Step in which the playout buffers ran.
	playedAt monotime.Time
}

// New returns a gateway without streams.
func New(engine *forwarding.Engine, options Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	created := &Gateway{engine: engine, options: options, partners: lease.NewSet(engine)}
	engine.SetRoutedHandler(created.partners.Receive)
	return created
}

// Apply installs an update that the engine has just applied. Inputs and outputs
// whose URLs stay the same are not disturbed.
func (g *Gateway) Apply(now monotime.Time, update *nodeapi.Update) {
	if update.Snapshot {
		g.isDrained = update.IsDrained
	}
	g.clock.origin = cmp.Or(update.ManagerClockOrigin, g.clock.origin)
	g.streams = slices.DeleteFunc(g.streams, func(s *stream) bool {
		forwarder := g.engine.FindStream(s.info.Number)
		isRemoved := forwarder != s.forwarder && (forwarder != nil || g.isHeld || !s.outlastsEntry(now))
		if isRemoved {
			s.remove(now)
		}
		return isRemoved
	})
	for index := range update.Streams {
		g.findOrAddStream(&update.Streams[index]).configure(now, &update.Streams[index])
	}
	g.reconcileInputs()
	g.reconcileOutputs()
	g.collectDrainingStreams()
	g.collectSources()
	g.collectPartners(now, update)
	// Endpoints open only now, because the update may move an address between streams.
	if len(update.Streams) > 0 {
		g.Step(now)
	}
}

func (g *Gateway) collectSources() {
	g.sources, g.selectors = g.sources[:0], g.selectors[:0]
	for _, s := range g.streams {
		if g.sources = s.appendInputs(g.sources); s.selector != nil {
			g.selectors = append(g.selectors, s.selector)
		}
	}
}

func (g *Gateway) findOrAddStream(entry *nodeapi.Stream) *stream {
	index, isFound := slices.BinarySearchFunc(g.streams, entry.Number, func(s *stream, number uint32) int {
		return cmp.Compare(s.info.Number, number)
	})
	if !isFound {
		added := &stream{gateway: g, logger: g.options.Logger.With("stream", entry.ID), forwarder: g.engine.FindStream(entry.Number)}
		g.streams = slices.Insert(g.streams, index, added)
	}
	return g.streams[index]
}

// Step reads the inputs and writes the outputs that are due, and returns the time
// of the next Step. Call it after the engine's Receive and before the engine's Step.
func (g *Gateway) Step(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	if g.canPlay(now) {
		g.playedAt = now
	}
	g.updatePartners(now)
	for index, source := range g.sources {
		prefetchSources(g.sources[index+1:])
		deadline = min(deadline, source.step(now))
	}
	for _, selector := range g.selectors {
		deadline = min(deadline, selector.step(now))
	}
	g.activeReceivers = slices.DeleteFunc(g.activeReceivers, func(r *receiver) bool {
		deadline = min(deadline, r.step(now))
		r.isActive = !r.onlyFlushes
		return !r.isActive
	})
	return min(deadline, g.sendHeartbeats(now))
}

// Measure sets the gateway's part of measurements. Call it about once a
// second: rates are averages over the last few calls.
func (g *Gateway) Measure(now monotime.Time, measurements *nodeapi.Measurements) {
	measurements.Inputs = map[uint32]api.InputStatus{}
	measurements.BackupInputs, measurements.LeasedStreams = map[uint32]api.InputStatus{}, nil
	measurements.Receivers = map[uint32]api.ReceiverStatus{}
	for _, s := range g.streams {
		if s.source != nil {
			measurements.Inputs[s.info.Number] = s.source.measure(now)
		}
		if s.backup != nil {
			measurements.BackupInputs[s.info.Number] = s.backup.measure(now)
		}
		if shared := s.findLease(); shared != nil && (shared.IsHolder() || !shared.IsAcknowledged()) {
			measurements.LeasedStreams = append(measurements.LeasedStreams, s.info.Number)
		}
		if s.receiver != nil {
			measurements.Receivers[s.info.Number] = s.receiver.measure(now)
		}
	}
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
	g.streams = nil
	g.reconcileInputs()
	g.reconcileOutputs()
	for _, driver := range g.options.Drivers {
		// Such a driver has connections that outlast their outputs.
		if closer, canClose := driver.(interface{ Close() }); canClose {
			closer.Close()
		}
	}
}
