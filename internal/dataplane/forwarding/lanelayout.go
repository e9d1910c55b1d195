package forwarding

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// minLaneBps is the capacity whose control share pays for one lane's hellos at their shortest interval.
	minLaneBps = 25_000_000
	// laneSlackBytes is the room that a policer's bucket keeps for the hello of each further lane.
	laneSlackBytes = 128
)

// laneLayout is how the shards divide one link. The first shard decides it.
type laneLayout struct {
	entry nodeapi.Link
	// openCount lanes have sessions. It is zero while the table lacks the link. The streams use activeCount
	// lanes, which is fewer while further lanes of a link that is up have yet to come up.
	openCount, activeCount int
	// shared is nil for the single lane of a node with one shard, and hub is set for that of any other.
	shared *sharedLink
	hub    *link.Hub
	// ledger is the same for all shards, and for the life of the link.
	ledger *restoration.Ledger
}

// sharedLink is the state of a link that all its lanes and proxies use.
type sharedLink struct {
	budget scheduler.Budget
	test   sharedTest
	// burstLostAt is the latest monotime.Time at which a deep burst has lost packets on any lane.
	burstLostAt atomic.Int64
}

// laneHealth is the verdict of one lane's session.
type laneHealth struct {
	health link.Health
	reason link.Reason
}

// countAllowedLanes returns the most lanes that a link can afford.
func countAllowedLanes(entry nodeapi.Link) int {
	count := min(max(plan.GetPacingBudget().ComputeUsableBps(entry)/minLaneBps, 1), wire.MaxLaneCount)
	return 1 << (bits.Len64(uint64(count)) - 1)
}

// updateLayout follows a change of the link's entry, of its handshake or of its lanes' health.
func (l *laneSet) updateLayout(now monotime.Time) {
	shard := &l.first.engine.shard
	if shard.index > 0 {
		return
	}
	layout := laneLayout{activeCount: 1, ledger: l.layout.ledger}
	if l.first.session != nil {
		layout = l.buildLayout()
	}
	if layout == l.layout {
		return
	}
	if layout.shared != nil {
		layout.shared.budget.SetCapacity(now, layout.entry.CapacityBps, (layout.openCount-1)*laneSlackBytes)
	}
	key := nodeapi.FormatLinkKey(l.first.id, l.first.linkID)
	for shardIndex := 1; shardIndex < shard.count; shardIndex++ {
		shard.group.Post(shardIndex, func(e *Engine, now monotime.Time) { e.getOrAddPeer(key).lanes.applyLayout(now, layout) })
	}
	l.applyLayout(now, layout)
	l.mergeHealth(now)
}

func (l *laneSet) buildLayout() laneLayout {
	session, shard, layout := l.first.session, &l.first.engine.shard, l.layout
	layout.entry = l.first.entry
	if shard.isPending {
		session.OfferLanes(1, 1)
	} else {
		session.OfferLanes(shard.count, countAllowedLanes(layout.entry))
	}
	layout.openCount = session.CountLanes()
	isDown := func(lane laneHealth) bool { return lane.health == link.Down }
	if layout.openCount < layout.activeCount || l.health == link.Down || !slices.ContainsFunc(l.healths[:layout.openCount], isDown) {
		layout.activeCount = layout.openCount
	}
	switch needsHub := shard.count > 1 && layout.activeCount == 1; {
	case needsHub && layout.hub == nil:
		layout.hub = link.NewHub(shard.count, shard.group.wake)
	case !needsHub && layout.hub != nil:
		layout.hub, layout.shared = nil, nil // The batches in the hub never release their claims.
	}
	if shard.count == 1 && layout.openCount == 1 {
		layout.shared = nil
	} else if layout.shared == nil {
		layout.shared = &sharedLink{}
	}
	return layout
}

// reportHealth passes the verdict of a lane to the first shard.
func (l *laneSet) reportHealth(at monotime.Time, lane uint8, verdict laneHealth) {
	if shard := &l.first.engine.shard; shard.index > 0 {
		key := nodeapi.FormatLinkKey(l.first.id, l.first.linkID)
		shard.group.Post(0, func(e *Engine, now monotime.Time) { e.getOrAddPeer(key).lanes.reportHealth(now, lane, verdict) })
		return
	}
	l.healths[lane] = verdict
	l.mergeHealth(at)
	l.updateLayout(at)
}

// getWorstLane returns the verdict that stands for the whole link.
func (l *laneSet) getWorstLane() laneHealth {
	return slices.MinFunc(l.healths[:l.layout.activeCount], func(a, b laneHealth) int { return int(a.health) - int(b.health) })
}

func (l *laneSet) mergeHealth(now monotime.Time) {
	previous, worst := l.health, l.getWorstLane()
	l.health = worst.health
	if worst.health != previous && l.first.session != nil {
		l.first.reportLinkHealth(now, previous, worst)
	}
}
