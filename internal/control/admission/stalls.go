package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A node that stalls takes its links down, although their circuits work. A bypass would cure
// nothing and add traffic (I14), so such an outage is no evidence against a link. See journal/unstable-links.md.

// stallMargin is the longest time between a stall and the recording of an outage that it has caused, in either order.
const stallMargin = ReportTimeout

// stallRecoveryMessage is that of a link-up event. It tells the next leader, and the followers, what only the reports have shown.
const stallRecoveryMessage = "up again after a stall of one of its ends"

// hasLostAllLinks reports whether each of several links has gone down between two reports of a node.
// That is how a stall of the host's network looks to a process that has kept running.
func hasLostAllLinks(before, after []nodeapi.LinkState) bool {
	return len(after) > 1 && slices.EqualFunc(before, after, func(a, b nodeapi.LinkState) bool {
		return isSameLink(a, b) && b.DownCount > a.DownCount
	})
}

// hasStallNear reports whether the node has stalled within stallMargin of at. r may be nil.
func (r *nodeRecord) hasStallNear(at time.Time) bool {
	if r == nil {
		return false
	}
	isNear := func(stalledAt time.Time) bool { return stalledAt.Sub(at).Abs() < stallMargin }
	return isNear(r.isolatedAt) || slices.ContainsFunc(r.report.StallAges, func(age time.Duration) bool {
		return isNear(r.receivedAt.Add(-age))
	})
}

// isExplainedByStall reports whether an end of a link has stalled at about the time at which its outage began.
func (h *Health) isExplainedByStall(linkID string, startedAt time.Time) bool {
	link, found := h.graph.FindLink(linkID)
	if !found {
		return false
	}
	ends := h.graph.Arc(link.Arcs()[0])
	return h.records[ends.From].hasStallNear(startedAt) || h.records[ends.To].hasStallNear(startedAt)
}

func (h *Health) isOverloaded(node topology.NodeIndex) bool {
	record := h.records[node]
	return record != nil && (record.report.IsOverloaded || len(record.report.ShedStreams) > 0)
}

// selectReplanConditions returns current as re-protection sees it: without the outages that start no plan,
// and with the bypassedLinks unavailable. h may be nil.
func (h *Health) selectReplanConditions(current *state.State) *state.State {
	if h == nil {
		return current
	}
	current = h.dampOutage(current)
	if len(h.stalledLinks) > 0 {
		current = current.SelectOutage(subtractIDs(current.Outage().IDs(), h.stalledLinks))
	}
	return h.avoidBypassedLinks(current)
}

// outageAges holds since when each node or link of the outage has been in it.
type outageAges map[string]time.Time

// selectLasting returns what is unavailable in current, without what has been down for less than reprotectionDelay.
func (a *outageAges) selectLasting(now time.Time, current *state.State) *coverage.Outage {
	downSince := outageAges{}
	var briefIDs []string
	for _, id := range current.Outage().IDs() {
		downSince[id] = cmp.Or((*a)[id], now)
		if now.Sub(downSince[id]) < reprotectionDelay {
			briefIDs = append(briefIDs, id)
		}
	}
	*a = downSince
	if len(briefIDs) == 0 {
		return current.Unavailable()
	}
	return coverage.NewOutage(current.Graph(), mergeIDs(subtractIDs(current.Unavailable().IDs(), briefIDs), current.Excluded().IDs())...)
}

// awaitsLastingFailure postpones the first attempt for a stream that is affected by failures, none of which is in lasting.
// The stalls of many nodes can affect a stream all the time, although each has ended before a bypass could be installed.
func (t *replanTimer) awaitsLastingFailure(current *state.State, lasting *coverage.Outage, stream *state.Stream) bool {
	if t.backoff > 0 || t.isCutOff {
		return false
	}
	isAffected := func(outage *coverage.Outage) bool {
		return outage.Intersects(stream.Newest().Plan) || (stream.Newest().IsPartial && outage.Intersects(stream.Base().Plan))
	}
	if isAffected(current.Outage()) {
		return !isAffected(lasting)
	}
	return needsCover(stream) && lasting.IsEmpty()
}
