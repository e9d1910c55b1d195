package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// LoopCounters describes the event loop since the node started.
type LoopCounters struct {
	IterationCount uint64
	// BusyTime is the time spent in iterations, including any for which the thread was descheduled.
	BusyTime time.Duration
	// MaxLateness is the longest delay of an iteration. A large value means that the host was saturated or paused.
	MaxLateness time.Duration
}

func (n *Node) recordIteration(startedAt monotime.Time, duration time.Duration) {
	n.counters.IterationCount++
	n.counters.BusyTime += duration
	n.moderator.hasLongBatches = n.gateway != nil && !n.gateway.HasPartner() && !n.engine.HasLatencyLimit() && n.engine.GetMeanLag() >= longBatchLag
	n.moderator.recordIteration(startedAt, duration, n.engine.SelectBatchInterval(n.moderator.computeInterval()))
	if n.moderator.IsHostContended(n.moderator.isGateway) {
		n.engine.YieldMinorFeeds()
	}
}

// Status is a consistent view of a node's counters and links.
type Status struct {
	Installed nodeapi.Position
	Links     []forwarding.LinkStatus
	// IsHeld is true for a gateway that does not know whether its table is current.
	IsHeld bool
	// DetouredStreamCount is the number of streams that bypass a link that is down.
	DetouredStreamCount int
	// PlannedFeedCount and FlowingFeedCount are the results of Engine.CountFeeds.
	PlannedFeedCount, FlowingFeedCount int
	Engine                             forwarding.Counters
	Socket                             udpbatch.Counters
	// Loop has the iterations of all shards, and the highest of their times. Shards has each one's own.
	Loop   LoopCounters
	Shards []LoopCounters
}

// GetStatus returns the node's status.
func (n *Node) GetStatus(ctx context.Context) (Status, error) {
	var status Status
	err := n.Execute(ctx, func(now monotime.Time) {
		status = Status{
			Installed: n.GetInstalledPosition(), Links: n.engine.ListLinks(), DetouredStreamCount: len(n.engine.ListDetouredStreams()),
			Engine: n.engine.Counters(), Socket: n.socket.Counters(), Loop: n.counters, IsHeld: n.tables.isGatewayHeld,
		}
		status.PlannedFeedCount, status.FlowingFeedCount = n.engine.CountFeeds(now)
		status.Shards = []LoopCounters{n.counters}
	})
	if err != nil {
		return status, err
	}
	err = n.executeOnOthers(ctx, status.addShard)
	return status, err
}

func (s *Status) addShard(shard *Node, now monotime.Time) {
	shard.engine.AddLinkCounters(s.Links)
	s.DetouredStreamCount += len(shard.engine.ListDetouredStreams())
	plannedCount, flowingCount := shard.engine.CountFeeds(now)
	s.PlannedFeedCount += plannedCount
	s.FlowingFeedCount += flowingCount
	s.Engine.Add(shard.engine.Counters())
	s.Socket.Add(shard.socket.Counters())
	s.Loop.IterationCount += shard.counters.IterationCount
	s.Loop.BusyTime = max(s.Loop.BusyTime, shard.counters.BusyTime)
	s.Loop.MaxLateness = max(s.Loop.MaxLateness, shard.counters.MaxLateness)
	s.Shards = append(s.Shards, shard.counters)
}

// VisitBranches is Engine.VisitBranches for each shard in turn. It calls visit on their event loops.
func (n *Node) VisitBranches(ctx context.Context, visit func(forwarding.BranchStatus)) error {
	if err := n.Execute(ctx, func(monotime.Time) { n.engine.VisitBranches(visit) }); err != nil {
		return err
	}
	return n.executeOnOthers(ctx, func(shard *Node, _ monotime.Time) { shard.engine.VisitBranches(visit) })
}

// FindLinkKey is Engine.FindLinkKey of a shard. Only its event loop may call it, for example in the Read of its socket.
func (n *Node) FindLinkKey(shardIndex int, datagram []byte) string {
	if shardIndex > 0 {
		return n.shards.listOthers()[shardIndex-1].engine.FindLinkKey(datagram)
	}
	return n.engine.FindLinkKey(datagram)
}

// ListLinks is Engine.ListLinks. Only the event loop may call it.
func (n *Node) ListLinks() []forwarding.LinkStatus { return n.engine.ListLinks() }

// SetBlackhole is Engine.SetBlackhole. Only the event loop may call it.
func (n *Node) SetBlackhole(isBlackhole bool) {
	n.engine.SetBlackhole(isBlackhole)
	for index := range n.shards.listOthers() {
		n.shards.group.Post(1+index, func(engine *forwarding.Engine, _ monotime.Time) { engine.SetBlackhole(isBlackhole) })
	}
}

// Changes returns a channel that gets a value after a field of the report, other
// than its measurements, may have changed without an Apply. It serves one receiver.
func (n *Node) Changes() <-chan struct{} { return n.changes }

func (n *Node) signalChange() {
	select {
	case n.changes <- struct{}{}:
	default:
	}
}

func (n *Node) handleEvent(event forwarding.Event) {
	switch logger, peer := n.options.Logger, nodeapi.FormatLinkKey(event.Peer, event.LinkID); event.Kind {
	case forwarding.LinkUp:
		logger.Info("link is up", "peer", peer)
		n.signalChange()
	case forwarding.LinkDown:
		logger.Warn("link is down", "peer", peer, "reason", event.Reason)
		n.signalChange()
	case forwarding.LinkDegraded:
		logger.Warn("traffic from the peer is degraded", "peer", peer, "reason", event.Reason)
		n.signalChange()
	case forwarding.LinkRestored:
		logger.Info("traffic from the peer is no longer degraded", "peer", peer)
		n.signalChange()
	case forwarding.StreamShed:
		logger.Warn("node lacks CPU time, and stops carrying a stream", "stream", event.Detail)
		n.signalChange()
	case forwarding.StreamRestored:
		logger.Info("node carries a stream again", "stream", event.Detail)
		n.signalChange()
	case forwarding.LinkDiagnosed:
		logger.Warn("link cannot come up", "peer", peer, "reason", event.Reason, "detail", event.Detail)
		n.signalChange()
	case forwarding.SegmentationFailed:
		logger.Warn("datagrams with segmentation offload do not reach the peer, so the link sends without it, at a higher CPU cost", "peer", peer)
	case forwarding.DetourStopped, forwarding.GenerationConfirmed:
		n.signalChange()
	case forwarding.LinkSuspected, forwarding.LinkCleared, forwarding.DetourStarted, forwarding.GraftStarted, forwarding.GraftStopped:
		// A report shows no suspicion, and sending one would compete with the failover for CPU.
	}
	if n.options.OnEvent != nil {
		n.options.OnEvent(event)
	}
}

// BuildReport returns the node's report for the managers. The rates among its
// measurements cover the time since the previous report that had measurements.
func (n *Node) BuildReport(ctx context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	report := &nodeapi.Report{}
	var links []forwarding.LinkStatus
	var measuredAt monotime.Time
	err := n.Execute(ctx, func(now monotime.Time) {
		*report = n.engine.BuildReport(n.GetInstalledPosition())
		if n.gateway != nil {
			report.DrainingStreams = slices.Clone(n.gateway.ListDrainingStreams())
		}
		if !hasMeasurements {
			return
		}
		report.Measurements = &nodeapi.Measurements{}
		links = n.engine.ListLinks()
		measuredAt = now
		if n.gateway != nil {
			n.gateway.Measure(now, report.Measurements)
		}
	})
	if err == nil {
		err = n.executeOnOthers(ctx, func(shard *Node, _ monotime.Time) {
			shard.engine.AddToReport(report)
			shard.engine.AddLinkCounters(links)
		})
	}
	if err == nil && hasMeasurements {
		report.Measurements.SentBps = n.rates.measure(measuredAt, links)
	}
	return report, err
}

// rateMeter turns the links' byte counters into rates. It is safe for concurrent use.
type rateMeter struct {
	mutex      sync.Mutex
	measuredAt monotime.Time
	sentBytes  map[string]uint64
}

func (m *rateMeter) measure(now monotime.Time, links []forwarding.LinkStatus) map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sentBps, sentBytes := make(map[string]int64, len(links)), make(map[string]uint64, len(links))
	for _, status := range links {
		key := nodeapi.FormatLinkKey(status.Peer, status.LinkID)
		sentBytes[key] = status.SentBytes
		if previous, ok := m.sentBytes[key]; ok && now > m.measuredAt {
			sentBps[key] = int64(float64(status.SentBytes-previous) * 8 / now.Sub(m.measuredAt).Seconds())
		}
	}
	m.measuredAt, m.sentBytes = now, sentBytes
	return sentBps
}
