package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// route is the node's state for one plan generation.
type route struct {
	stream          *Stream
	entry           nodeapi.Route
	installedAt     monotime.Time
	primary, backup subscription
	children        []child
	state           protection.RouteState
	// reversionSequence is where the primary parent takes over from the detour: the end of the log when it recovered.
	reversionSequence uint64
	// markerSerial is the newest marker that has crossed the generation to this node.
	markerSerial uint64
	// isMarkerLate is wire.Marker.IsLate of that marker.
	isMarkerLate bool
	isConfirmed  bool
	// Until rejoinEnd the detour has no reservation, because the links to both parents were down.
	rejoinEnd monotime.Time
	// primaryDelay is that of the primary tree from the source to this node.
	primaryDelay time.Duration
	// starvedAt is when the detour proved to be ahead of a silent primary parent. It is zero once that has recovered.
	starvedAt monotime.Time
	// sentProbe is the latest probe to the backup parent, and probedAt its time until it is answered.
	sentProbe wire.DetourProbe
	probedAt  monotime.Time
}

// child is an outgoing arc that the table allows, with the demand of the peer at its end.
type child struct {
	peer        *peer
	tree        wire.Tree
	isUncovered bool
	serial      uint64
	demand      wire.Demand
	markers     markerQueue
	// isJoining and isReceiver are those of the latest wire.Subscribe.
	isJoining, isReceiver bool
	// interruptedAt is when the link went down under the peer's subscription. It is zero once the peer has subscribed again.
	interruptedAt monotime.Time
	// awaitsAnswer is set once the node has passed on the peer's wire.DetourProbe.
	awaitsAnswer bool
}

func (r *route) configure(entry nodeapi.Route) {
	r.entry = entry
	r.primary.setParent(r.stream.getOrAddUpstream(entry.PrimaryParent), wire.PrimaryTree)
	r.backup.setParent(r.stream.getOrAddUpstream(entry.BackupParent), wire.BackupTree)

	children := make([]child, 0, len(entry.PrimaryChildren)+len(entry.BackupChildren))
	for tree, ids := range [...][]string{wire.PrimaryTree: entry.PrimaryChildren, wire.BackupTree: entry.BackupChildren} {
		for _, id := range ids {
			arc := child{peer: r.stream.findLane(id), tree: wire.Tree(tree)}
			if existing := r.findChild(arc.peer, arc.tree); existing != nil {
				arc = *existing
			}
			arc.isUncovered = slices.Contains(entry.UncoveredChildren, id)
			children = append(children, arc)
		}
	}
	for _, previous := range r.children {
		if !slices.ContainsFunc(children, func(arc child) bool { return arc.peer == previous.peer && arc.tree == previous.tree }) {
			previous.announceDrop()
		}
	}
	r.children = children
}

// announceDrop follows the removal of the arc from the table.
func (c *child) announceDrop() {
	if c.demand.Active && c.peer.session != nil {
		c.peer.session.AnnounceDrop()
	}
}

func (r *route) findChild(peer *peer, tree wire.Tree) *child {
	for index := range r.children {
		if arc := &r.children[index]; arc.peer == peer && arc.tree == tree {
			return arc
		}
	}
	return nil
}

// getClass returns the scheduler class that a child's demand is entitled to.
func (r *route) getClass(arc *child) scheduler.Class {
	switch priority, hasDetour := arc.demand.GetPriority(); {
	case arc.tree == wire.PrimaryTree || r.entry.Hitless:
		return scheduler.Primary
	case !hasDetour:
		return scheduler.Standby
	case priority == wire.PriorityPrecaution:
		return scheduler.Opportunistic
	case priority == wire.PriorityRecovery || arc.isUncovered:
		return scheduler.Uncovered
	case priority == wire.PrioritySignalDegrade:
		return scheduler.Degraded
	}
	return scheduler.Backup
}

func (r *route) listSubscriptions() [2]*subscription {
	return [...]*subscription{&r.primary, &r.backup}
}

func (r *route) clearPeerSubscriptions(now monotime.Time, peer *peer) {
	for index := range r.children {
		if arc := &r.children[index]; arc.peer == peer {
			if arc.demand.Active && !isStandbyDemand(arc.demand) {
				arc.interruptedAt = now
			}
			arc.serial, arc.demand, arc.markers = 0, wire.Demand{}, markerQueue{}
		}
	}
	for _, parent := range r.listSubscriptions() {
		if parent.isTo(peer) {
			parent.handleLinkDown(now.Add(r.stream.getHoldTime(r.stream.output != nil)))
		}
	}
}

// cancelSubscriptions sends each cancellation once. If it is lost, the parent
// stops when its own table drops the generation.
func (r *route) cancelSubscriptions(now monotime.Time) {
	for _, parent := range r.listSubscriptions() {
		r.requestDemand(now, parent, wire.Demand{})
	}
}

// update derives the demand on both parents from the children and the health of
// the primary parent. It returns the time of the route's next timer.
func (r *route) update(now monotime.Time) monotime.Time {
	for _, parent := range r.listSubscriptions() {
		previous := parent.state
		if parent.observeParent(now); parent.state != previous && r.stream.isCatchingUpInPair() {
			r.stream.retryHoles(now) // the partner, whose link may have returned last, has not been asked yet
		}
	}
	primaryDemand, backupDemand := wire.Demand{Active: true}, wire.Demand{Active: true}
	deadline := monotime.Never
	needsFeed := !r.stream.IsPublishing() && !r.stream.hasYielded
	if !r.entry.Hitless {
		hasDependents, passed := r.sumChildDemand()
		r.updateDetour(now, hasDependents && needsFeed)
		backupDemand = r.addDetourDemand(now, passed)
	}
	if r.isPrimaryReplaced(now) {
		primaryDemand, deadline = wire.Demand{}, r.backup.upstream.receivedAt.Add(plan.DetectionTime)
	}
	if !needsFeed {
		primaryDemand, backupDemand = wire.Demand{}, wire.Demand{}
	}
	if r.primary.state.IsServed() && (r.state != protection.Normal || r.primary.upstream.peer.health == link.Degraded) {
		deadline = min(deadline, now.Add(synchronizationInterval)) // neither a packet nor a change of lag schedules an update
	}
	return min(deadline, r.requestDemand(now, &r.primary, primaryDemand), r.requestDemand(now, &r.backup, backupDemand))
}

// isRooted reports whether the generation starts at this node.
func (r *route) isRooted() bool { return r.primary.upstream == nil && r.backup.upstream == nil }

func (r *route) hasDependents() bool {
	hasDependents, _ := r.sumChildDemand()
	return hasDependents
}

// sumChildDemand reports whether an output or a child relies on this node's own
// feed, and returns the detours that pass through to the backup parent.
func (r *route) sumChildDemand() (hasDependents bool, passed wire.Demand) {
	hasDependents = r.stream.output != nil || r.stream.entry.Selection != nil // a standby source feeds the routes that start at it
	for index := range r.children {
		arc := &r.children[index]
		hasDependents = hasDependents || (arc.demand.Active && arc.tree == wire.PrimaryTree)
		for priority, hops := range arc.demand.Hops {
			hasDependents = hasDependents || hops == 1
			passed.Hops[priority] = max(passed.Hops[priority], max(hops, 1)-1)
		}
	}
	return hasDependents, passed
}
