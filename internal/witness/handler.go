// Package witness protects the managers' Raft log against disks that come back
// empty or rolled back (I6).
//
// A witness is a relay or manager process that holds a Mark in memory. A Raft
// candidate claims its term on a Quorum of witnesses before it requests votes,
// and a leader saves each position there before it commits it. The two quorums
// intersect, so a candidate whose log lacks a committed entry finds out.
// docs/internals/consensus.md describes the protocol and model/ checks it.
package witness

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const protocolVersion = 1

// Term is a Raft term within a cluster epoch.
type Term struct {
	Epoch  uint64 `json:"epoch"`
	Number uint64 `json:"number"`
}

// getTerm returns the term in which the entry at position was created.
func getTerm(position nodeapi.Position) Term {
	return Term{Epoch: position.Epoch, Number: position.Term}
}

// Compare orders terms by epoch, then number.
func (t Term) Compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Number, other.Number))
}

// Mark is the highest term and the highest position that a witness has accepted.
type Mark struct {
	Term     Term             `json:"term"`
	Position nodeapi.Position `json:"position"`
}

type operation string

const (
	// operationCheck is answered like operationSave and changes nothing.
	operationCheck operation = "check"
	// operationClaim is accepted at most once for each term.
	operationClaim operation = "claim"
	// operationSave is accepted unless a higher term has been accepted.
	operationSave operation = "save"
)

type request struct {
	Version   int       `json:"version"`
	Operation operation `json:"operation"`
	Term      Term      `json:"term"`
	// Position is the position to save, or the candidate's last log entry.
	Position nodeapi.Position `json:"position"`
}

type response struct {
	Incarnation string           `json:"incarnation"`
	Accepted    bool             `json:"accepted"`
	Mark        Mark             `json:"mark"`
	Stored      nodeapi.Position `json:"stored"`
}

// getEpoch returns the highest cluster epoch that the witness has seen.
func (r response) getEpoch() uint64 { return max(r.Mark.Term.Epoch, r.Stored.Epoch) }

// Handler is one witness. It never writes to a disk: each Handler has a random
// incarnation, so a restarted process is a different witness.
type Handler struct {
	incarnation string
	getStored   func() nodeapi.Position

	mutex sync.Mutex
	mark  Mark
}

// NewHandler returns a witness with an empty mark. getStored returns the highest
// position that the process holds apart from the mark: that of a relay's table
// or of a replica's last log entry. It is called from any goroutine.
func NewHandler(getStored func() nodeapi.Position) *Handler {
	return &Handler{incarnation: rand.Text(), getStored: getStored}
}

func (h *Handler) handleRequest(message request) (response, error) {
	if message.Version != protocolVersion {
		return response{}, fmt.Errorf("witness protocol version is %d, this program supports %d", message.Version, protocolVersion)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()

	order := message.Term.Compare(h.mark.Term)
	accepted := order >= 0
	switch message.Operation {
	case operationCheck:
	case operationClaim:
		if accepted = order > 0; accepted {
			h.mark.Term = message.Term
		}
	case operationSave:
		if accepted {
			h.mark = Mark{Term: message.Term, Position: selectLater(h.mark.Position, message.Position)}
		}
	default:
		return response{}, fmt.Errorf("unknown witness operation %q", message.Operation)
	}
	return response{Incarnation: h.incarnation, Accepted: accepted, Mark: h.mark, Stored: h.getStored()}, nil
}

func selectLater(a, b nodeapi.Position) nodeapi.Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// IsMember reports whether a quorum of configuration can count on this process.
func (h *Handler) IsMember(configuration Configuration) bool {
	isOwn := func(member Member) bool { return member.Incarnation == h.incarnation }
	return slices.ContainsFunc(configuration.Members, isOwn)
}
