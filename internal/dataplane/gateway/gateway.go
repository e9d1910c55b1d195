// Package gateway connects the inputs and outputs of a site to its forwarding engine.
//
// It joins the packages input and output, which the linter keeps apart. Both build on schedule, pipeline and driver.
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
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/input"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/output"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Gateway holds the streams that start or end at one site.
type Gateway struct {
	env pipeline.Environment
	// streams is ordered by number.
	streams   []*stream
	sources   []*input.Source
	inputs    *input.Set
	receivers *output.Set
	// drainingStreams holds the numbers of the ended streams that the managers must not release yet.
	drainingStreams []uint32
}

// New returns a gateway without streams.
func New(engine *forwarding.Engine, options pipeline.Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	created := &Gateway{env: pipeline.Environment{Engine: engine, Options: options, Partners: lease.NewSet(engine)}}
	created.inputs = input.NewSet(options.EventLoop)
	created.receivers = output.NewSet(options.Workers)
	engine.SetRoutedHandler(created.env.Partners.Receive)
	return created
}

// Apply installs an update that the engine has just applied. Inputs and outputs
// whose URLs stay the same are not disturbed.
func (g *Gateway) Apply(now monotime.Time, update *nodeapi.Update) {
	g.receivers.Pool.Update(now, g.env.CanPlay(now))
	if update.Snapshot {
		g.env.IsDrained = update.IsDrained
	}
	g.env.Clock.Origin = cmp.Or(update.ManagerClockOrigin, g.env.Clock.Origin)
	g.streams = slices.DeleteFunc(g.streams, func(s *stream) bool {
		forwarder := g.env.Engine.FindStream(s.Info.Number)
		isRemoved := forwarder != s.Forwarder && (forwarder != nil || s.receiver == nil || !s.receiver.OutlastsEntry(now))
		if isRemoved {
			s.remove(now)
		}
		return isRemoved
	})
	for index := range update.Streams {
		g.findOrAddStream(&update.Streams[index]).configure(now, &update.Streams[index], g.receivers)
	}
	g.restoreReleasedStreams(now)
	g.env.HasTable, g.env.HasBookings = true, !g.env.Clock.Origin.IsZero()
	g.inputs.Reconcile()
	g.receivers.Reconcile()
	g.collectDrainingStreams(now)
	g.collectSources()
	g.collectPartners(now, update)
	// Endpoints open only now, because the update may move an address between streams.
	if len(update.Streams) > 0 {
		g.Step(now)
	}
}

// restoreReleasedStreams adds the ended streams of the checkpoint that a current table lacks, and reports whether there were any.
func (g *Gateway) restoreReleasedStreams(now monotime.Time) (hasAdded bool) {
	for _, saved := range slices.Clone(g.env.Options.Checkpoint.Streams) {
		if _, isFound := g.searchStream(saved.Number); isFound || saved.EndedEntry == nil || g.env.IsHeld {
			continue
		}
		added := g.findOrAddStream(saved.EndedEntry)
		added.Forwarder = new(forwarding.Stream) // It gets no packet.
		added.configure(now, saved.EndedEntry, g.receivers)
		hasAdded = true
	}
	return hasAdded
}

func (g *Gateway) collectSources() {
	g.sources = g.sources[:0]
	for _, s := range g.streams {
		g.sources = s.inputs.AppendInputs(g.sources)
	}
}

// collectPartners follows the configuration of the streams in update.
func (g *Gateway) collectPartners(now monotime.Time, update *nodeapi.Update) {
	if update.Snapshot {
		g.env.Partners.SetBypasses(update.HeartbeatBypasses)
	}
	g.env.Partners.SetLeases(now, func(yield func(*lease.Lease, *nodeapi.Partner) bool) {
		for _, s := range g.streams {
			for _, found := range s.listLeases() {
				if !yield(found.Lease, found.Entry) {
					return
				}
			}
		}
	})
}

func (g *Gateway) collectDrainingStreams(now monotime.Time) {
	g.drainingStreams = nil
	for _, s := range g.streams {
		if s.isDraining(now) {
			g.drainingStreams = append(g.drainingStreams, s.Info.Number)
		}
	}
}

// ListDrainingStreams returns the numbers of the ended streams that may still send
// to their outputs. The result is valid until the next Apply or Step.
func (g *Gateway) ListDrainingStreams() []uint32 { return g.drainingStreams }

// HasPartner implements node.Gateway.
func (g *Gateway) HasPartner() bool { return g.env.Partners.HasPartner() }

func (g *Gateway) searchStream(number uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(g.streams, number, func(s *stream, number uint32) int { return cmp.Compare(s.Info.Number, number) })
}

func (g *Gateway) findOrAddStream(entry *nodeapi.Stream) *stream {
	index, isFound := g.searchStream(entry.Number)
	if !isFound {
		added := &stream{Stream: pipeline.Stream{Env: &g.env, Logger: g.env.Options.Logger.With("stream", entry.ID), Forwarder: g.env.Engine.FindStream(entry.Number)}}
		added.inputs.Initialize(&added.Stream, g.inputs)
		g.streams = slices.Insert(g.streams, index, added)
	}
	return g.streams[index]
}

// Step reads the inputs and writes the outputs that are due. It visits only the streams that have an event or
// a deadline, and returns the next deadline. Call it after the engine's Receive and before the engine's Step.
func (g *Gateway) Step(now monotime.Time) monotime.Time {
	g.env.IsPlaying = g.env.CanPlay(now)
	if g.env.IsPlaying {
		g.env.PlayedAt = now
	}
	g.receivers.Pool.Update(now, g.env.IsPlaying)
	g.env.Partners.Update(now, g.env.Engine.GetLag())
	deadline := g.inputs.Step(now)
	deadline = min(deadline, g.receivers.Step(now))
	g.drainingStreams = slices.DeleteFunc(g.drainingStreams, func(number uint32) bool {
		index, _ := g.searchStream(number)
		return !g.streams[index].isDraining(now)
	})
	return min(deadline, g.env.Partners.SendHeartbeats(now))
}

// Close closes every input and output. The drivers stay open.
func (g *Gateway) Close() {
	for _, s := range g.streams {
		s.stopRecorders(g.env.PlayedAt)
	}
	if save := g.env.Options.SaveCheckpoint; save != nil {
		save(g.takeCheckpoint())
	}
	for _, s := range g.streams {
		s.close()
	}
	g.streams, g.drainingStreams = nil, nil
	g.inputs.Reconcile()
	g.receivers.Reconcile()
	for _, driver := range g.env.Options.Drivers {
		// Such a driver has connections that outlast their outputs.
		if closer, canClose := driver.(interface{ Close() }); canClose {
			closer.Close()
		}
	}
}

func (g *Gateway) takeCheckpoint() pipeline.Checkpoint {
	checkpoint := pipeline.Checkpoint{TakenAt: g.env.PlayedAt, Takes: pipeline.TakeCheckpoint{IsComplete: g.env.HasTable && !g.env.IsHeld}}
	for _, s := range g.streams {
		if s.receiver != nil {
			s.receiver.AppendCheckpoint(&checkpoint)
		}
	}
	return checkpoint
}
