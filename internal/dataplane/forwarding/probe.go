package forwarding

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A starved node asks before it switches: it starts its detour only if a node on that detour is ahead.
// So a source that has stalled starts none.

const (
	// longPause is the time without a packet after which markers alone show that a parent has recovered.
	longPause = time.Second
	// silentParentTime outlasts the refresh of a subscription that a change of the parent's table has ended.
	silentParentTime = epochTimeout + plan.DetectionTime
)

// probeDetours asks along each detour that the node could start, and reports whether there is one.
func (s *Stream) probeDetours(now monotime.Time) (hasAsked bool) {
	for _, route := range s.routes {
		if route.canStartDetour() {
			route.sendProbe(now, s.getPosition(), uint8(min(route.entry.DetourHops, math.MaxUint8)))
			hasAsked = true
		}
	}
	return hasAsked
}

func (r *route) canStartDetour() bool {
	return !r.entry.Hitless && r.entry.DetourHops > 0 && r.primary.upstream != nil && r.backup.upstream != nil &&
		r.backup.upstream.peer.health != link.Down && !r.isDetoured() && r.hasDependents()
}

// sendProbe lets one probe stand for those of all the children that a failure has starved at once.
func (r *route) sendProbe(now monotime.Time, position wire.PacketID, hopLimit uint8) {
	probe := wire.DetourProbe{Position: position, Generation: r.entry.Generation, HopLimit: hopLimit}
	if probe == r.sentProbe && now.Sub(r.probedAt) < link.IdleHelloInterval {
		return
	}
	r.sentProbe = probe
	r.probedAt = now
	r.backup.upstream.peer.control.enqueue(now, probe.Append(r.stream.engine.sendBuffer[:0]))
}

func (s *Stream) receiveDetourProbe(now monotime.Time, peer *peer, probe wire.DetourProbe) {
	route := s.findRoute(probe.Generation)
	if route == nil || peer.isOverloaded {
		return
	}
	if probe.HopLimit == 0 {
		route.receiveProbeAnswer(now, peer, probe)
		return
	}
	arc := route.findChild(peer, wire.BackupTree)
	switch {
	case arc == nil:
	case s.isAhead(now, probe.Position):
		answer := wire.DetourProbe{Position: s.getPacketID(s.log.Next()), Generation: probe.Generation}
		peer.control.enqueue(now, answer.Append(s.engine.sendBuffer[:0]))
	case probe.HopLimit > 1 && route.backup.upstream != nil:
		arc.awaitsAnswer = true
		route.sendProbe(now, probe.Position, probe.HopLimit-1)
	}
}

func (r *route) receiveProbeAnswer(now monotime.Time, peer *peer, answer wire.DetourProbe) {
	if !r.backup.isTo(peer) {
		return
	}
	s := r.stream
	r.probedAt = 0
	for index := range r.children {
		if arc := &r.children[index]; arc.awaitsAnswer {
			arc.awaitsAnswer = false
			arc.peer.control.enqueue(now, answer.Append(s.engine.sendBuffer[:0]))
		}
	}
	if s.awaitsAnswer() && r.canStartDetour() && restoration.IsAhead(answer.Position, s.getPosition()) {
		r.starvedAt = now
		s.scheduleUpdate(now)
	}
}

// awaitsAnswer reports whether the node has asked, and has had no packet since.
func (s *Stream) awaitsAnswer() bool {
	monitor := s.starvation.monitor
	return monitor != nil && monitor.HasAsked() && s.getSilenceStart() <= s.starvation.since
}

// hasDetourFailed reports whether a detour that was ahead has brought neither a packet nor a notice.
func (r *route) hasDetourFailed(now monotime.Time) bool {
	return r.starvedAt != 0 && now.Sub(r.starvedAt) >= restoration.AttemptTime && r.backup.state.IsServed() &&
		max(r.backup.upstream.advancedAt, r.backup.upstream.noticeAt) < r.starvedAt
}

// isBypassingSilentParent reports whether the detour delivers, and the primary parent has long sent nothing over a link that is up.
func (r *route) isBypassingSilentParent() bool {
	primary := r.primary.upstream
	return primary.peer.health == link.Up && r.backup.upstream.advancedAt.Sub(max(primary.advancedAt, r.starvedAt)) > silentParentTime
}

// getStarvationRequest claims spare capacity only once the detour has shown that the fault is not the node's own.
func (r *route) getStarvationRequest() protection.Request {
	if r.isBypassingSilentParent() {
		return protection.Starvation
	}
	return protection.LocalFail
}

// hasRecovered takes a marker from upstream, and reports whether that parent, which was silent at starvedAt, works again.
// A relay that forwards no packet may still forward markers.
func (s *Stream) hasRecovered(now monotime.Time, upstream *upstream, starvedAt monotime.Time) bool {
	if upstream.advancedAt > starvedAt && now.Sub(upstream.advancedAt) < plan.MaxGap {
		return true
	}
	return s.isIdle() && now.Sub(max(s.getPacketTime(), starvedAt)) > longPause
}

// addStarvingParents adds, in order and once each, the keys of the links to the parents that isBypassingSilentParent describes.
func (e *Engine) addStarvingParents(keys []string) []string {
	for _, stream := range e.timers {
		for _, route := range stream.routes {
			if route.state == protection.ProtectingStarvation && route.isBypassingSilentParent() {
				keys = append(keys, route.entry.PrimaryParent)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
