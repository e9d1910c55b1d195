package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// minRetentionBytes lets the log of a slow stream hold two messages of the largest size.
	minRetentionBytes = 144 << 10
	maxUpdateInterval = time.Second
)

// Stream is one node's state for one stream. All generations share its log.
type Stream struct {
	// The fields before entry are those that each packet touches. The pipeline prefetches them.
	engine *Engine
	number uint32
	// epoch is the epoch of the log. It is zero while the node has no position in the stream.
	epoch      wire.Epoch
	precedence wire.Precedence
	// takenCount counts the new packets since deferral.sampledAt.
	takenCount uint32
	// receivedAt is when a packet or marker of epoch last arrived.
	receivedAt monotime.Time
	// positionedAt is when a parent or a child last showed the end of the log to be current.
	positionedAt monotime.Time
	log          streamlog.Log
	cache        relayCache
	source       *source // set at the source gateway
	output       *output // set at a receiving gateway
	// isTransit is set if the table gives the node children.
	isTransit bool
	// isOnStandby is set at a relay that carries the stream only as a standby feed.
	isOnStandby bool
	// branches and upstreams have one element for each peer, however many routes use it.
	branches  []*branch
	upstreams []*upstream
	// These are the first storage of output, branches and upstreams, because each
	// further object that a packet touches is a cache miss.
	outputStorage  output
	firstBranches  [4]*branch
	firstUpstreams [2]*upstream
	firstUpstream  upstream

	entry          nodeapi.Stream
	keys           streamkey.Ring
	previousEpoch  wire.Epoch
	epochStartedAt monotime.Time
	routes         []*route
	repair         repairState
	access         accessState
	yieldState
	restorationState

	// earlierEpochs precede previousEpoch, newest first. A source gateway that was absent may return with one of them.
	earlierEpochs [8]wire.Epoch

	rate        streamRate
	repairCount uint64
	deadline    monotime.Time
	timerIndex  int
}

func newStream(engine *Engine, number uint32) *Stream {
	stream := &Stream{engine: engine, number: number, log: *streamlog.New(&engine.pool), deadline: monotime.Never}
	stream.branches = stream.firstBranches[:0]
	stream.upstreams = stream.firstUpstreams[:0]
	return stream
}

func (s *Stream) configure(now monotime.Time, entry nodeapi.Stream) {
	s.countInTotals(-1)
	s.configureYield(now, &entry)
	s.entry, s.precedence = entry, wire.NewPrecedence(int32(entry.Priority), entry.Number&^contributionBit)
	s.isTransit = slices.ContainsFunc(entry.Routes, func(r nodeapi.Route) bool { return len(r.PrimaryChildren)+len(r.BackupChildren) > 0 })
	reservedBps, maxAge := s.computeReservedBps(), s.getRetention()
	s.log.SetLimits(now, streamlog.Limits{MaxAge: maxAge, MaxBytes: minRetentionBytes + int(float64(reservedBps)/8*maxAge.Seconds())})
	s.repair.setRate(reservedBps)
	s.countInTotals(1)
	if s.rate.epoch == 0 {
		s.rate.packetRate = s.getNominalPacketRate()
	}
	s.cache.nanosecondsPerByte = 8 * float64(time.Second) / float64(reservedBps)
	s.setRoutes(now, entry.Routes)

	switch {
	case entry.Input == nil && entry.BackupInput == nil:
		s.StopPublishing(now)
	case s.source != nil:
		s.source.shaper.configure(reservedBps, entry.Burst)
	case entry.Partner == nil: // otherwise their lease decides
		s.StartPublishing(now, 0)
	}
	if entry.Output == nil || entry.Input != nil { // a source gateway feeds its own outputs
		s.output = nil
	} else if s.output == nil {
		s.clearEpoch()
		s.output, s.outputStorage = &s.outputStorage, output{stream: s, sink: discardSink{}}
	}
	s.scheduleUpdate(now)
}

// countInTotals adds the stream's entry to the engine's sums, or with a negative sign removes it.
func (s *Stream) countInTotals(sign int) {
	s.engine.inflowBps += int64(sign) * s.computeInflowBps()
	if s.entry.HasMaxLatency {
		s.engine.maxLatencyStreamCount.Add(int64(sign))
	}
}

// isRelayed reports whether the node forwards the stream for another, so that a detour can lead around it.
func (s *Stream) isRelayed() bool { return s.isTransit && s.source == nil }

func (s *Stream) computeReservedBps() int64 {
	reservedBps := max(plan.ComputeReservedBps(s.entry.RateBps), s.entry.Grant.ReservedBps)
	for _, route := range s.entry.Routes {
		reservedBps = max(reservedBps, route.ReservedBps)
	}
	return reservedBps
}

// setRoutes replaces the generations. A route that stays keeps its subscriptions.
func (s *Stream) setRoutes(now monotime.Time, entries []nodeapi.Route) {
	routes := make([]*route, len(entries))
	for index, entry := range entries {
		if routes[index] = s.findRoute(entry.Generation); routes[index] == nil {
			routes[index] = &route{stream: s, installedAt: now}
		}
		routes[index].configure(entry)
	}
	hasRetiredRoute := false
	for _, old := range s.routes {
		if !slices.Contains(routes, old) {
			old.cancelSubscriptions(now)
			for _, arc := range old.children {
				arc.announceDrop()
			}
			hasRetiredRoute = true
		}
	}
	s.routes = routes
	s.removeUnusedUpstreams()
	for _, branch := range slices.Clone(s.branches) {
		branch.reconfigure()
	}
	// A parent that lags would send what the retired route has delivered, at a rate that may now be much lower.
	for _, upstream := range s.upstreams {
		if hasRetiredRoute && upstream.isSubscribed && upstream.next < s.log.Next() {
			s.sendPosition(now, upstream, false)
		}
	}
}

func (s *Stream) close(now monotime.Time) {
	s.endGraftBranches(now)
	s.cancelGraft(now)
	s.countInTotals(-1)
	s.setRoutes(now, nil)
	s.StopPublishing(now)
	s.output = nil
	s.clearEpoch()
}

func (s *Stream) findRoute(generation uint32) *route {
	for _, route := range s.routes {
		if route.entry.Generation == generation {
			return route
		}
	}
	return nil
}

func (s *Stream) getPacketID(sequence uint64) wire.PacketID {
	return wire.PacketID{Stream: s.number, Epoch: s.epoch, Sequence: sequence}
}

// handleLinkChange reacts to a change of peer's health. A link that goes down
// clears the subscriptions in both directions.
func (s *Stream) handleLinkChange(now monotime.Time, peer *peer) {
	branch := s.findBranch(peer)
	if s.findUpstream(peer) != nil || (branch != nil && peer.health == link.Down) {
		s.scheduleUpdate(now)
	}
	if peer.health != link.Down {
		return
	}
	for _, route := range s.routes {
		route.clearPeerSubscriptions(now, peer)
	}
	if branch != nil {
		branch.endGraft(now)
	}
}

// update brings the subscriptions in line with the demand, runs the stream's
// timers, and returns the time of the next update.
func (s *Stream) update(now monotime.Time) monotime.Time {
	deadline := min(s.updateYield(now), getNextIdleTick(now.Add(maxUpdateInterval)))
	deadline = min(deadline, s.checkGraftBranches(now))
	s.checkGraft(now)
	for _, upstream := range s.upstreams {
		if upstream.isReliedOn {
			upstream.releasedAt = now
		} else {
			upstream.reliedAt = now
		}
		upstream.isSubscribed, upstream.isReliedOn, upstream.needsSynchronization = false, false, false
		upstream.awaitsDelivery, upstream.awaitsPacket = false, false
	}
	for _, route := range s.routes {
		deadline = min(deadline, route.update(now))
	}
	deadline = min(deadline, s.updateGraft(now))
	deadline = min(deadline, s.updateStarvation(now))
	s.cache.heldAt = s.findOldestInterruption(now)
	s.updateStandby(now)
	switch {
	case s.source != nil:
		s.evictPackets(now)
		return min(deadline, s.source.shaper.release(now, s.sealPacket), s.sendMarkers(now))
	case s.output != nil:
		if deadline = min(deadline, s.output.release(now)); s.isTransit {
			s.evictPackets(now)
		}
	case len(s.branches) == 0 && !slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isSubscribed }) && !s.isAwaitingResumption(now):
		// A relay that is out of the stream must not later ask for all that it missed.
		s.clearEpoch()
	default:
		s.evictPackets(now)
	}
	return min(deadline, s.requestRepairs(now), s.synchronizeUpstreams(now))
}
