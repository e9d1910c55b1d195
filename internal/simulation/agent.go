package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

// saveDelayPerStream is the mean delay of a real node, whose disk can therefore be behind even if it is intact.
const saveDelayPerStream = 25 * time.Millisecond

// agent connects the production table replica of one process to its engine, its disk and the manager.
type agent struct {
	node    *node
	replica *tablesync.Replica
	port    *tablesync.Port
	// installed is the position of the table that the engine has.
	installed      nodeapi.Position
	stepAt, saveAt monotime.Time

	// feed is the watch on leader, which has sent the tables of watched.
	feed    *tablefeed.Feed
	leader  *manager
	watched *state.State
	// isSyncDue makes the next iteration of the event loop call the manager.
	isSyncDue bool
	// managerClockError, unless zero, is the error of a clock that the other managers do not support.
	managerClockError time.Duration
}

// startAgent gives the node's new engine the tables on its disk.
func (n *node) startAgent() {
	n.agent = &agent{node: n, port: tablesync.NewPort(n.engine), saveAt: monotime.Never}
	n.agent.replica = tablesync.NewReplica(tablesync.Config{NodeID: n.id, IsGateway: n.gateway != nil, Credentials: sealedtabletest.Credentials{ID: n.id}})
	n.engine.SetTableHandler(n.agent.port)
	n.agent.step(n.readClock())
	n.agent.checkError(n.agent.replica.RestoreTables(n.disk))
	n.agent.stepReplica(n.readClock())
}

// step precedes every other use of the gateway in an iteration of the event loop.
func (a *agent) step(now monotime.Time) {
	a.updateHold(now)
	if events := a.port.TakeEvents(); len(events) > 0 || now >= a.stepAt {
		a.replica.HandleEvents(now, events)
		a.stepReplica(now)
	}
	a.port.SendFrames(now)
	if now >= a.saveAt {
		a.node.disk, a.saveAt = a.replica.ListTables(), monotime.Never
	}
}

func (a *agent) updateHold(now monotime.Time) {
	if a.node.gateway != nil {
		a.node.gateway.SetHeld(now, a.port.CheckHold(a.node.engine.GetPause(now)))
	}
}

func (a *agent) stepReplica(now monotime.Time) {
	output := a.replica.Step(now)
	for _, err := range output.Errors {
		a.checkError(err)
	}
	if output.Update != nil {
		a.installed = output.Update.Position
		a.node.install(now, output.Update)
	}
	if a.stepAt = output.Deadline; output.NeedsSave {
		a.saveAt = min(a.saveAt, now.Add(time.Duration(1+a.replica.CountStreams())*saveDelayPerStream))
	}
	a.port.Accept(&output)
	a.updateHold(now)
}

func (a *agent) getDeadline() monotime.Time { return min(a.stepAt, a.saveAt) }

// synchronizeIfDue installs the committed state and reports to the manager.
func (a *agent) synchronizeIfDue(now monotime.Time) {
	if network := a.node.network; a.isSyncDue && a.node.canReachManager() {
		a.receiveWatchUpdate(now)
		a.port.SendFrames(now)
		network.manager.monitor.RecordReport(network.readWallClock(), a.node.id, a.buildReport())
	}
	a.isSyncDue = false
}

// receiveWatchUpdate brings the node's tables to the committed state of the live manager.
func (a *agent) receiveWatchUpdate(now monotime.Time) {
	committed := a.node.network.getSnapshot()
	if a.leader != a.node.network.manager {
		a.openWatch()
	}
	update := must.Get(a.feed.BuildUpdate(committed))
	update.UnixNano, update.IsTimeAgreed = a.node.network.readWallClock().Add(a.managerClockError).UnixNano(), a.managerClockError == 0
	a.checkError(a.replica.ApplyWatchUpdate(now, update))
	a.replica.ReceiveManagerAnswer(a.replica.GetQuery(), committed.Position())
	a.watched = committed
	a.stepReplica(now)
}

func (a *agent) openWatch() {
	request, nonces := must.Get(a.replica.StartWatch()), rand.NewChaCha8([32]byte{})
	a.leader, a.feed = a.node.network.manager, tablefeed.New(sealedtabletest.Credentials{ID: "manager"}, nonces, a.node.id, request.PublicKey)
	if request.Resume {
		a.feed.Resume(request.Position, a.watched)
	}
}

func (a *agent) buildReport() nodeapi.Report {
	report := a.node.engine.BuildReport(a.installed)
	for _, shard := range a.node.shards.all[1:] {
		shard.engine.AddToReport(&report)
	}
	if report.NeighborCopies = a.replica.GetWatchPosition(); a.node.gateway != nil {
		report.DrainingStreams = slices.Clone(a.node.gateway.ListDrainingStreams())
	}
	return report
}

// checkError accepts nil. Nothing in a simulation forges a table, so no replica may reject one.
func (a *agent) checkError(err error) {
	if err != nil {
		a.node.network.recordViolation("table rejected", "%s: %v", a.node.id, err)
	}
}
