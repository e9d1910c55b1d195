// Package tablesync keeps a node's table current with or without a manager (I10, I11).
//
// A Replica holds the node's own table and a sealed copy of each neighbour's. It gets
// them from a manager's watch (watch.go), from the disk (saved.go) and from the
// neighbours (exchange.go), decides whether the node is current (query.go), and says
// what the node must install (install.go) and when (clock.go, bookings.go, takes.go).
// A Port connects it to the forwarding engine, and holds a gateway's inputs and outputs while it is not current.
//
// The package does no I/O and reads no clock. No method is safe for concurrent use,
// but a Replica and its Port may run on different goroutines.
package tablesync

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// pollInterval is the time between two Steps while a query or a transfer is in progress.
const pollInterval = 50 * time.Millisecond

// Config describes the node that a Replica runs in.
type Config struct {
	NodeID      string
	IsGateway   bool
	Credentials sealedtable.Credentials
}

// Frame is the body of a Table frame and the neighbour that it goes to.
type Frame struct {
	Peer string
	Body []byte
}

// Output is the result of a Step. The caller installs Update, and then passes the Output to Port.Accept.
type Output struct {
	// Update is nil if there is nothing to install. Its Position is the latest one whose changes the node then has all of.
	Update *nodeapi.Update
	Frames []Frame
	// AnsweredQuery is zero, except in the Step in which the node becomes current.
	AnsweredQuery uint64
	// IsCutOff is true while no channel of a gateway leads beyond its partner.
	IsCutOff bool
	// NeedsSave is true if the result of ListTables has changed in more than its positions.
	NeedsSave bool
	// Errors describes the frames and tables that were rejected.
	Errors []error
	// Deadline is the time of the next Step.
	Deadline monotime.Time
}

// Replica is the table state of one node. Call Step after each other method that changes it.
type Replica struct {
	config Config
	opener *sealedtable.Opener

	own tableCopy
	// position is the latest one whose changes are all in the node's table. A relay's
	// manifest is ahead of it until the relay has the records of all its neighbours.
	position nodeapi.Position
	// catchUpPosition is where the node was after it last caught up with entries that it had
	// missed. A copy in held that is older may lack a change that the managers have acknowledged.
	catchUpPosition nodeapi.Position
	// held has the copies of the neighbours' tables, by owner.
	held      map[string]tableCopy
	installed installedTable
	watch     watchState
	query     query
	clock     managerClock
	schedule  bookingSchedule
	takes     takeSchedule

	// neighbors has each node to which a channel is open, in the order of opening.
	neighbors      []*neighbor
	lastTransferID uint64
	// statusSentAt is when all neighbours last got a status, and disagreedAt when one last needed that.
	statusSentAt, disagreedAt monotime.Time
	reachability              reachability
	output                    Output
	// Until expediteDeadline, the node fetches a newer table without waiting for its watch.
	expediteDeadline monotime.Time
}

// NewReplica returns the replica of a node that has just started. It has no table and is not current.
func NewReplica(config Config) *Replica {
	replica := &Replica{config: config, held: map[string]tableCopy{}, query: query{number: firstQuery}}
	replica.resetOpener()
	return replica
}

// resetOpener makes the replica verify the managers' certificates again.
func (r *Replica) resetOpener() {
	r.opener = sealedtable.NewOpener(r.config.NodeID, r.config.Credentials)
}

// HandleEvents takes the events of the node's Port, in their order.
func (r *Replica) HandleEvents(now monotime.Time, events []Event) {
	for _, event := range events {
		switch event.Kind {
		case ChannelOpened:
			r.neighbors = append(r.neighbors, &neighbor{id: event.Peer, isStatusDue: true})
		case ChannelClosed:
			r.neighbors = slices.DeleteFunc(r.neighbors, func(n *neighbor) bool { return n.id == event.Peer })
		case FrameReceived:
			if sender := r.findNeighbor(event.Peer); sender != nil {
				r.receiveFrame(now, sender, event.Body)
			}
		case Interrupted:
			r.startQuery()
		case UnknownDetour:
			r.expediteFetch(now)
		}
	}
}

// Step runs the timers and returns what the node has to do.
func (r *Replica) Step(now monotime.Time) Output {
	r.installTable()
	r.evaluateQuery(now)
	previous := r.reachability
	r.reachability = r.computeReachability()
	r.output.IsCutOff = r.reachability.isCutOff
	if r.reachability != previous || slices.ContainsFunc(r.neighbors, func(n *neighbor) bool { return n.isStatusDue || !r.hasSamePositions(n) }) {
		r.disagreedAt = now
	}
	isStatusDue := now >= r.computeStatusDeadline(now) || r.reachability != previous
	if isStatusDue {
		r.statusSentAt = now
	}
	r.output.Deadline = r.computeStatusDeadline(now)
	r.applyBookings(now)
	r.applyTakes(now)
	for _, neighbor := range r.neighbors {
		neighbor.isStatusDue = neighbor.isStatusDue || isStatusDue
		r.pollNeighbor(now, neighbor)
		if !r.IsCurrent() || neighbor.own.download != nil || neighbor.held.download != nil {
			r.output.Deadline = min(r.output.Deadline, now.Add(pollInterval))
		}
	}
	output := r.output
	r.output = Output{}
	return output
}

func (r *Replica) findNeighbor(id string) *neighbor {
	if index := slices.IndexFunc(r.neighbors, func(n *neighbor) bool { return n.id == id }); index >= 0 {
		return r.neighbors[index]
	}
	return nil
}

func (r *Replica) reportError(err error) { r.output.Errors = append(r.output.Errors, err) }
