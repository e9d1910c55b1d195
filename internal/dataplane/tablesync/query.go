package tablesync

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// firstQuery is the number of the query at the start of the process. Each interruption starts the next.
	firstQuery = 1
	// answerTimeout is how long a node waits for its other neighbours after the first answer. It
	// covers ten attempts at a handshake, and leaves half of the second that P5 allows.
	answerTimeout = 500 * time.Millisecond
	// stalledDownloadTimeout is how long a download without progress keeps the node waiting.
	stalledDownloadTimeout = time.Second
)

// query finds out whether the node has missed a change. An answer is the position at which a
// manager or a neighbour has the node's table, and it counts once the node has fetched that table.
type query struct {
	number     uint64
	isAnswered bool
	// managerPosition is the answer of a manager, or nil.
	managerPosition *nodeapi.Position
	// startPosition is the node's position when it was last current.
	startPosition nodeapi.Position
}

// answer is a neighbour's answer to the query in progress. The zero value means that there is none.
type answer struct {
	receivedAt monotime.Time
	position   nodeapi.Position
	// These are the fields of the status.
	catchUpPosition nodeapi.Position
	isHeld          bool
}

func (a answer) isFinal() bool { return a.receivedAt != 0 && !a.isHeld }

// isInconclusive reports whether the answer is that of a partner which may have missed the same changes as a node at position.
func (a answer) isInconclusive(position nodeapi.Position) bool {
	return a.isHeld || position.Compare(a.catchUpPosition) < 0
}

// reachability is what a gateway must tell its partner and its Port without delay.
type reachability struct{ isLeaf, isHeld, isCutOff bool }

func (r *Replica) computeReachability() (result reachability) {
	if r.config.IsGateway {
		result.isLeaf = len(r.neighbors) == 1
		result.isCutOff = len(r.neighbors) > 0 && !slices.ContainsFunc(r.neighbors, func(n *neighbor) bool { return !n.isLeaf })
		result.isHeld = result.isCutOff || !r.IsCurrent()
	}
	return result
}

// IsCurrent reports whether the node has caught up since it started or was last interrupted.
func (r *Replica) IsCurrent() bool { return r.query.isAnswered }

// GetQuery returns the number of the latest query.
func (r *Replica) GetQuery() uint64 { return r.query.number }

// ReceiveManagerAnswer takes the position of a linearizable read that began after GetQuery returned number.
func (r *Replica) ReceiveManagerAnswer(number uint64, position nodeapi.Position) {
	if number == r.query.number && r.query.managerPosition == nil {
		r.query.managerPosition = &position
	}
}

func (r *Replica) startQuery() {
	for _, neighbor := range r.neighbors {
		neighbor.hasStayedConnected = neighbor.hasStayedConnected || r.IsCurrent()
		neighbor.answer, neighbor.isStatusDue = answer{}, true
	}
	if r.IsCurrent() {
		r.query.startPosition = r.position
	}
	r.query = query{number: r.query.number + 1, startPosition: r.query.startPosition}
}

func (r *Replica) evaluateQuery(now monotime.Time) {
	if r.query.isAnswered || r.installed.position != r.position {
		return
	}
	hasManagerAnswer := r.query.managerPosition != nil && r.position.Compare(*r.query.managerPosition) >= 0
	if hasManagerAnswer || r.haveNeighborsAnswered(now) {
		r.query.isAnswered, r.output.AnsweredQuery = true, r.query.number
		if r.position != r.query.startPosition {
			r.catchUpPosition = r.position
		}
	}
}

// haveNeighborsAnswered reports whether every neighbour has answered, or one has and answerTimeout
// has passed. One answer alone proves little, because that neighbour may have restarted on an old
// disk too. If its link has stayed up it has not, so the node then does not wait for links that are down.
func (r *Replica) haveNeighborsAnswered(now monotime.Time) bool {
	var hasDownLink, hasMissingAnswer, hasStayedConnected bool
	firstAnswerAt := monotime.Never
	for _, link := range r.installed.settings.Links {
		switch neighbor := r.findNeighbor(link.Peer); {
		case neighbor == nil:
			hasDownLink = true
		case neighbor.answer.receivedAt != 0 && r.getFetchedPosition(neighbor).Compare(neighbor.answer.position) >= 0:
			if neighbor.answer.isInconclusive(r.position) {
				continue // It is not missing either, or the gateways of a pair would wait for each other.
			}
			firstAnswerAt = min(firstAnswerAt, neighbor.answer.receivedAt)
			hasStayedConnected = hasStayedConnected || neighbor.hasStayedConnected
		case neighbor.own.download != nil && now.Sub(neighbor.own.download.progressAt) < stalledDownloadTimeout+2*link.Delay:
			return false // A newer table is arriving.
		default:
			hasMissingAnswer = true
		}
	}
	if firstAnswerAt == monotime.Never {
		return false
	}
	return now.Sub(firstAnswerAt) >= answerTimeout || (!hasMissingAnswer && (!hasDownLink || hasStayedConnected))
}
