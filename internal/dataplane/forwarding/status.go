package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// EventKind names a change in an engine.
type EventKind string

// Event kinds.
const (
	LinkUp        EventKind = "link-up"
	LinkDown      EventKind = "link-down"
	LinkSuspected EventKind = "link-suspected"
	// LinkDiagnosed means that the cause that keeps a link down has become known, or has changed.
	LinkDiagnosed EventKind = "link-diagnosed"
	// SegmentationFailed means that a link sends without segmentation offload, because that loses its datagrams.
	SegmentationFailed EventKind = "segmentation-failed"
	// LinkDegraded starts a signal degrade. LinkRestored ends it, after the wait to restore.
	LinkDegraded EventKind = "link-degraded"
	LinkRestored EventKind = "link-restored"
	// LinkCleared ends a suspicion after which the link is still up.
	LinkCleared   EventKind = "link-cleared"
	DetourStarted EventKind = "detour-started"
	DetourStopped EventKind = "detour-stopped"
	// GraftStarted and GraftStopped name a parent outside the plan.
	GraftStarted EventKind = "graft-started"
	GraftStopped EventKind = "graft-stopped"
	// StreamShed and StreamRestored tell that the node has stopped carrying a stream for lack of CPU time, or has resumed.
	StreamShed     EventKind = "stream-shed"
	StreamRestored EventKind = "stream-restored"
	// GenerationConfirmed means that the first marker of a generation reached this receiver.
	GenerationConfirmed EventKind = "generation-confirmed"
)

// Event is a change of a link or a stream. For a detour, Peer is the primary parent.
type Event struct {
	Time monotime.Time
	Kind EventKind
	Peer string
	// LinkID is the nodeapi.Link.ID of the link to Peer.
	LinkID string
	Stream uint32
	Reason string
	// Detail describes the Reason of LinkDiagnosed. For StreamShed and StreamRestored, it is the id of the stream.
	Detail string
}

// Counters counts what an engine dropped or did since it started.
type Counters struct {
	// MalformedCount counts truncated datagrams and those of an unknown type or version.
	MalformedCount       uint64
	UnauthenticatedCount uint64
	ReplayedCount        uint64
	// UnknownSessionCount counts the datagrams that name no open session, as after a restart of this node.
	UnknownSessionCount uint64
	// DuplicateCount counts packets that the log already had, which is normal with two upstreams.
	DuplicateCount uint64
	// DuplicateBytes counts the payload of those duplicates that no standby feed has caused.
	DuplicateBytes   uint64
	ControlDropCount uint64
	// ShardDropCount counts what one shard has read for another, which had too much waiting.
	ShardDropCount uint64
	DetourCount    uint64
	// QueryCount counts the queries sent to a neighbour, and GraftCount the grafts started.
	QueryCount, GraftCount uint64
	// GrantVerificationCount counts the signatures verified, and InvalidGrantCount the grafts refused for their signature or key.
	GrantVerificationCount, InvalidGrantCount uint64
	// OverloadTime is how long the node has lacked CPU time.
	OverloadTime time.Duration
}

// Counters returns the engine's counters.
func (e *Engine) Counters() Counters { return e.counters }

// LinkCounters counts the traffic and the failures of one link.
type LinkCounters struct {
	// SentBytes and ReceivedBytes include all headers.
	SentBytes, ReceivedBytes uint64
	// SentPayloadBytes counts the payload of packets that were sent in order.
	SentPayloadBytes uint64
	// SentFeedBytes is the part of SentPayloadBytes that standby feeds have sent.
	SentFeedBytes uint64
	// ResentCount counts the packets that were sent again or to fill a hole, and ResentBytes their payload.
	ResentCount, ResentBytes uint64
	DownCount                uint64
	SuspicionCount           uint64
	DegradeCount             uint64
}

// LinkStatus is the local view of one link.
type LinkStatus struct {
	// LinkID is the nodeapi.Link.ID.
	Peer, LinkID  string
	Up, Suspected bool
	// DownReason is a link.Reason while the link is down.
	DownReason string
	// DegradeReason is a link.Reason while the traffic from the peer is degraded, or waits to be restored after that.
	DegradeReason string
	// DownDetail describes what keeps the link down, if that is known.
	DownDetail string
	RoundTrip  time.Duration
	// Delay and Test are those of nodeapi.LinkState.
	Delay time.Duration
	Test  *nodeapi.LinkTestResult
	LinkCounters
}

// ListLinks returns the status of each link in the table.
func (e *Engine) ListLinks() []LinkStatus {
	statuses := make([]LinkStatus, 0, len(e.peers))
	for _, peer := range e.peers {
		if peer.session == nil || !peer.ownsLink() {
			continue
		}
		worst := peer.lanes.getWorstLane()
		status := LinkStatus{
			Peer: peer.id, LinkID: peer.linkID, Up: worst.health != link.Down, Suspected: worst.health == link.Suspected, DegradeReason: string(peer.degradeReason),
			RoundTrip: peer.session.RoundTrip(), Delay: peer.session.GetMeasuredDelay(), Test: peer.test.getResult(), LinkCounters: peer.lanes.sumCounters(),
		}
		if !status.Up {
			status.DownReason, status.DownDetail = string(cmp.Or(peer.diagnosis.Reason, worst.reason, link.ReasonStarting)), peer.diagnosis.FormatDetail()
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// BuildReport returns the engine's part of a report to the managers, for the table at position installed.
func (e *Engine) BuildReport(installed nodeapi.Position) nodeapi.Report {
	report := nodeapi.Report{Installed: installed, Unconfirmed: e.listUnconfirmed(), DetouredStreams: e.ListDetouredStreams(), ShedStreams: e.listShedStreams()}
	e.addLateness(&report)
	report.StarvingParents = e.addStarvingParents(nil)
	for _, status := range e.ListLinks() {
		report.Links = append(report.Links, nodeapi.LinkState{
			Peer: status.Peer, LinkID: status.LinkID, Up: status.Up, Delay: status.Delay, Test: status.Test,
			DownReason: status.DownReason, DownDetail: status.DownDetail, DownCount: status.DownCount, DegradeReason: status.DegradeReason,
		})
	}
	return report
}

// listUnconfirmed returns, in order, the generations in which this node is a
// receiver that no marker has reached.
func (e *Engine) listUnconfirmed() []nodeapi.StreamGeneration {
	var unconfirmed []nodeapi.StreamGeneration
	for _, stream := range e.timers {
		for _, route := range stream.routes {
			if stream.output != nil && !route.isConfirmed && !stream.hasYielded && !stream.isContribution() {
				unconfirmed = append(unconfirmed, nodeapi.StreamGeneration{Stream: stream.number, Generation: route.entry.Generation})
			}
		}
	}
	slices.SortStableFunc(unconfirmed, func(a, b nodeapi.StreamGeneration) int { return cmp.Compare(a.Stream, b.Stream) })
	return unconfirmed
}

// ListDetouredStreams returns, in order, the streams for which this node uses
// its own detour around a link that is down or degraded.
func (e *Engine) ListDetouredStreams() []uint32 {
	var numbers []uint32
	for _, stream := range e.timers {
		if !stream.isContribution() && slices.ContainsFunc(stream.routes, (*route).isDetoured) {
			numbers = append(numbers, stream.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// CountFeeds returns how many standby feeds to this node the table plans, and how many of them flow.
// The feed of an idle stream flows while its markers arrive.
func (e *Engine) CountFeeds(now monotime.Time) (plannedCount, flowingCount int) {
	for _, stream := range e.timers {
		for _, route := range stream.routes {
			if route.entry.StandbyRank == 0 || route.backup.upstream == nil {
				continue
			}
			if plannedCount++; now.Sub(route.backup.upstream.receivedAt) < epochTimeout {
				flowingCount++
			}
		}
	}
	return plannedCount, flowingCount
}

// StreamStatus is the local view of one stream.
type StreamStatus struct {
	// Path tells which parents serve the node: "primary", "backup", "both" or "none".
	Path string
	// RepairCount counts the packets that filled a hole.
	RepairCount uint64
	// StoredBytes is the size of the packets in the log.
	StoredBytes int
}

// Status returns the local view of the stream.
func (s *Stream) Status() StreamStatus {
	treeMask := 0
	if s.graft != nil {
		treeMask = 1 << wire.BackupTree
	}
	for _, route := range s.routes {
		for _, parent := range route.listSubscriptions() {
			if parent.state.IsServed() && !parent.isStandby() {
				treeMask |= 1 << parent.tree
			}
		}
	}
	return StreamStatus{
		Path:        [...]string{"none", "primary", "backup", "both"}[treeMask],
		RepairCount: s.repairCount,
		StoredBytes: s.log.ByteCount(),
	}
}

// BranchStatus is the share of an outgoing arc that a stream now claims.
type BranchStatus struct {
	Stream  uint32
	Peer    PeerIndex
	Class   scheduler.Class
	RateBps int64
	// StreamID and Priority are the stream's. PeerID and LinkID name the link.
	StreamID       string
	Priority       int
	PeerID, LinkID string
	// LoggedByteCount is the total size of the packets in the stream's log.
	LoggedByteCount int
	// IsGraft is set if the peer has a graft on the branch, which may serve the plan too.
	IsGraft bool
}

// BranchRevision changes whenever the result of VisitBranches may have changed.
func (e *Engine) BranchRevision() uint64 { return e.branchRevision }

// VisitBranches calls visit for each stream and peer that the node sends it to.
func (e *Engine) VisitBranches(visit func(BranchStatus)) {
	for _, stream := range e.timers {
		for _, branch := range stream.branches {
			class, rateBps := branch.getEntitlement()
			visit(BranchStatus{
				Stream: stream.number &^ contributionBit, Peer: branch.peer.lanes.first.index, Class: class, RateBps: rateBps,
				StreamID: stream.entry.ID, Priority: stream.entry.Priority, PeerID: branch.peer.id, LinkID: branch.peer.linkID,
				LoggedByteCount: stream.log.ByteCount(), IsGraft: branch.graft.isActive,
			})
		}
	}
}
