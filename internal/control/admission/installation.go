package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// InstallationTimeout is how long an answer waits for a live node. It exceeds the interval of a node's reports.
const InstallationTimeout = 2 * time.Second

// clusterWideRequest is a request that changes the table of every node.
type clusterWideRequest interface{ reachesEveryNode() }

func (ApplyTopology) reachesEveryNode() {}
func (RevokeNode) reachesEveryNode()    {}
func (RevokeToken) reachesEveryNode()   {}

// Installation decides when a committed request may be acknowledged, which is when
// it takes effect even if every manager dies (I10). It is not safe for concurrent use.
type Installation struct {
	// graph is the topology that the indices in pending refer to.
	graph    *topology.Graph
	pending  []delivery
	deadline time.Time
	// tokenStreams holds the streams on which a revoked token may have connections.
	tokenStreams []*state.Stream
	// changesInput is set if the request frees an input's address for another stream.
	changesInput bool
	// awaitedReport is the result of GetAwaitedReport.
	awaitedReport <-chan struct{}
}

// NewInstallation returns the Installation of a request that applied already includes. It reads what is
// unconfirmed from the state, so a repeated request waits like the first, also on another leader.
func NewInstallation(now time.Time, applied *state.State, request Request) *Installation {
	i := &Installation{graph: applied.Graph(), deadline: now.Add(InstallationTimeout)}
	switch request := request.(type) {
	case CreateStream:
		i.addStreamOrDeletion(applied, request.ID)
	case UpdateStream:
		i.changesInput = request.Patch.Input != nil || request.Patch.BackupInput != nil
		i.addStreamOrDeletion(applied, request.ID)
	case DeleteStream:
		i.addDeletion(applied, request.ID)
	case DeleteStreams:
		for _, stream := range request.SelectStreams(applied.ListDeletedStreams()) {
			i.addStream(stream)
		}
	case TakeRequest:
		i.addTakes(applied, request.GetTakerID())
	case LineupRequest:
		i.addLineup(applied, request)
	case clusterWideRequest:
		for node := range topology.NodeIndex(i.graph.NodeCount()) {
			i.pending = append(i.pending, delivery{node: node, position: applied.Position()})
		}
		if _, revokesToken := request.(RevokeToken); revokesToken {
			i.tokenStreams = applied.ListStreams()
		}
	}
	return i
}

// addStreamOrDeletion waits for the deletion of a stream that a concurrent request has deleted, because that includes the change.
func (i *Installation) addStreamOrDeletion(applied *state.State, id string) {
	if stream := applied.FindStream(id); stream != nil {
		i.addStream(stream)
	} else {
		i.addDeletion(applied, id)
	}
}

func (i *Installation) addDeletion(applied *state.State, id string) {
	for _, stream := range applied.ListStreamsWithID(id) {
		if stream.IsDeleted {
			i.addStream(stream)
		}
	}
}

func (i *Installation) addStream(stream *state.Stream) {
	i.pending = append(i.pending, listDeliveries(i.graph, stream)...)
}

// IsOverdue reports whether InstallationTimeout has passed.
func (i *Installation) IsOverdue(now time.Time) bool { return !now.Before(i.deadline) }

// GetAwaitedReport returns a channel that is closed by the next report of the node at which the last
// Check stopped. A failure or the timeout closes no channel, so the caller must also Check periodically.
func (i *Installation) GetAwaitedReport() <-chan struct{} { return i.awaitedReport }

// Check returns true once the answer is known, which is after InstallationTimeout at the
// latest. The error is then nil for a success, or a problem that names the late nodes.
func (i *Installation) Check(now time.Time, applied *state.State, monitor *Monitor) (isDone bool, err error) {
	health := monitor.GetRecentHealth(now, applied)
	for len(i.pending) > 0 && i.isComplete(i.pending[0], monitor, health) {
		i.pending = i.pending[1:]
	}
	if len(i.pending) == 0 || !i.IsOverdue(now) {
		return len(i.pending) == 0, nil
	}
	if lateIDs := i.listLateNodes(monitor.AssessHealth(now, applied)); len(lateIDs) > 0 {
		return true, api.NewProblem(api.ProblemUnknownOutcome,
			"the change is committed, but after %v neither %s nor all their live neighbours have it; the request is safe to retry",
			InstallationTimeout, formatIDs(lateIDs))
	}
	return true, nil
}

// isComplete reports whether the node of d gets it from its neighbours whenever it returns. A live node must
// also have installed it. That alone is not enough, because the node may restart before it has saved the change.
func (i *Installation) isComplete(d delivery, monitor *Monitor, health *Health) bool {
	isDown := func(node topology.NodeIndex) bool {
		index, found := health.graph.FindNode(i.graph.NodeID(node))
		return !found || health.isKnownDown(index)
	}
	record := monitor.getRecord(i.graph.NodeID(d.node))
	isInstalled := record.report.Installed.Compare(d.position) >= 0
	i.awaitedReport = record.replaced
	switch {
	case isInstalled && d.plan != nil:
		return true // Its neighbours in the plan have deliveries of their own.
	case !isInstalled && !isDown(d.node):
		return false
	}
	var hasCopy, lacksCopy bool
	for _, holder := range d.listHolders(i.graph) {
		if isDown(holder.Node) {
			continue
		}
		switch record = monitor.getRecord(i.graph.NodeID(holder.Node)); {
		case record.report.NeighborCopies.Compare(d.position) < 0:
			lacksCopy, i.awaitedReport = true, record.replaced
		case !isInstalled && !slices.Contains(health.records, record) && reportsLinkUp(record.report, i.graph.NodeID(d.node)):
			return false // The node has returned since health was assessed.
		default:
			hasCopy = true
		}
	}
	return !lacksCopy || (isInstalled && hasCopy)
}

func reportsLinkUp(report nodeapi.Report, peerID string) bool {
	return slices.ContainsFunc(report.Links, func(link nodeapi.LinkState) bool { return link.Up && link.Peer == peerID })
}

// mayKeepConnection reports whether the node of d is cut off, and may still serve a stream to the revoked token.
func (i *Installation) mayKeepConnection(health *Health, d delivery) bool {
	return health.isLagging(d.node, d.position) && !health.getLiveNodes()[d.node] && slices.ContainsFunc(i.tokenStreams, func(stream *state.Stream) bool {
		return stream.IsInTables() && health.mayCarryInIsolation(d.node, stream)
	})
}

// mayKeepInput reports whether the node of d is a source that is cut off together with a relay. It
// then does not hold its inputs (I11), and its log reaches the old receivers when the region returns.
func (i *Installation) mayKeepInput(health *Health, d delivery) bool {
	if !i.changesInput || !health.isLagging(d.node, d.position) || health.getLiveNodes()[d.node] || health.isKnownDown(d.node) {
		return false
	}
	components := health.getComponents()
	return slices.Contains(d.stream.Base().Plan.ListOrigins(i.graph), d.node) && slices.Contains(components[:i.graph.RelayCount()], components[d.node])
}

func (i *Installation) listLateNodes(health *Health) []string {
	var late []topology.NodeIndex
	for _, d := range i.pending {
		// After a change of the topology the indices differ, and only a repeated request can succeed.
		if health.graph != i.graph || !health.isDelivered(d) || i.mayKeepConnection(health, d) || i.mayKeepInput(health, d) {
			late = append(late, d.node)
		}
	}
	slices.Sort(late)
	return listNodeIDs(i.graph, slices.Compact(late))
}
