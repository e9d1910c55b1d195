package witness

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Node is a relay or manager and the address at which it serves Path.
type Node struct {
	ID      string `json:"id"`
	Address string `json:"address"`
}

// Member is one incarnation of a Node.
type Member struct {
	Node
	Incarnation string `json:"incarnation"`
}

// Configuration names the witnesses. It is stored in the Raft log, and a
// candidate uses the last one in its own log, committed or not.
type Configuration struct {
	Members []Member `json:"members,omitempty"`
	// Next is set during a change, when a quorum needs a majority of both sets.
	Next []Member `json:"next,omitempty"`
}

// Quorum defines whose acceptance completes a request. There are two ways:
//
//   - A majority of the members accepts, each in its recorded incarnation.
//   - A majority of the members' nodes accepts in any incarnation, and so does
//     every replica. What they have stored then substitutes for the lost marks.
//
// A new cluster epoch starts without members, so it needs every replica.
type Quorum struct {
	Configuration
	Replicas []Node
}

// ErrNoQuorum means that too few witnesses responded.
var ErrNoQuorum = errors.New("no quorum of witnesses")

// SupersededError means that a witness has accepted the same or a higher term from another replica.
type SupersededError struct{ Term Term }

func (e *SupersededError) Error() string {
	return fmt.Sprintf("a witness has already accepted term %d of epoch %d", e.Term.Number, e.Term.Epoch)
}

// BehindError means that the candidate's log may lack a committed entry.
type BehindError struct{ Last, Required nodeapi.Position }

func (e *BehindError) Error() string {
	return fmt.Sprintf("the log ends at %+v, but the witnesses require %+v", e.Last, e.Required)
}

func (q Quorum) listNodes() []Node {
	nodes := slices.Clone(q.Replicas)
	for _, member := range slices.Concat(q.Members, q.Next) {
		if !slices.Contains(nodes, member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// tally holds the responses to one request.
type tally struct {
	quorum    Quorum
	request   request
	responses map[Node]response
}

// evaluate returns nil if the responses so far complete the request.
func (t *tally) evaluate() error {
	intact := t.hasMajorities(true)
	complete := intact || (t.hasMajorities(false) && t.hasAllReplicas())

	var highest Mark
	for _, result := range t.responses {
		highest.raise(result.Mark)
		if (complete && !intact) || result.Stored.Epoch > t.request.Term.Epoch {
			highest.raise(Mark{Term: getTerm(result.Stored), Position: result.Stored})
		}
	}
	isSave := t.request.Operation == operationSave
	switch {
	case !isSave && t.request.Position.Compare(highest.Position) < 0:
		return &BehindError{Last: t.request.Position, Required: highest.Position}
	case intact:
		return nil
	case highest.Term.Compare(t.request.Term) > 0, !complete && t.hasRejection():
		return &SupersededError{Term: highest.Term}
	case complete:
		return nil
	}
	return ErrNoQuorum
}

func (m *Mark) raise(other Mark) {
	if m.Term.Compare(other.Term) < 0 {
		m.Term = other.Term
	}
	m.Position = selectLater(m.Position, other.Position)
}

func (t *tally) hasMajorities(sameIncarnation bool) bool {
	return t.hasMajority(t.quorum.Members, sameIncarnation) &&
		(len(t.quorum.Next) == 0 || t.hasMajority(t.quorum.Next, sameIncarnation))
}

func (t *tally) hasMajority(members []Member, sameIncarnation bool) bool {
	if len(members) == 0 {
		return !sameIncarnation
	}
	acceptedCount := 0
	for _, member := range members {
		result := t.responses[member.Node]
		if result.Accepted && (!sameIncarnation || result.Incarnation == member.Incarnation) {
			acceptedCount++
		}
	}
	return 2*acceptedCount > len(members)
}

func (t *tally) hasAllReplicas() bool {
	isMissing := func(node Node) bool { return !t.responses[node].Accepted }
	return len(t.quorum.Replicas) > 0 && !slices.ContainsFunc(t.quorum.Replicas, isMissing)
}

func (t *tally) hasRejection() bool {
	for _, result := range t.responses {
		if !result.Accepted {
			return true
		}
	}
	return false
}
