package witness

import (
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// makeMembers returns one member for each letter of ids.
func makeMembers(ids string) []Member {
	var members []Member
	for _, id := range ids {
		members = append(members, Member{Node: Node{ID: string(id)}, Incarnation: "recorded"})
	}
	return members
}

func TestTallyEvaluatesAClaim(t *testing.T) {
	term, last, later := Term{Number: 5}, nodeapi.Position{Term: 4, Index: 10}, nodeapi.Position{Term: 4, Index: 11}
	intact, restarted := response{Incarnation: "recorded", Accepted: true}, response{Incarnation: "new", Accepted: true}
	behind := &BehindError{Last: last, Required: later}
	// The replicas are A, B and C. Each key lists the nodes that give a response.
	type responses map[string]response
	tests := []struct {
		name, members, next string
		responses           responses
		expected            error
	}{
		{"majority", "ABCxy", "", responses{"Axy": intact}, nil},
		{"half", "ABCx", "", responses{"Ax": intact}, ErrNoQuorum},
		{"restarted member", "ABCxy", "", responses{"Ax": intact, "y": restarted}, ErrNoQuorum},
		{"joint with both majorities", "Axy", "Ayz", responses{"Ay": intact}, nil},
		{"joint with the old majority", "Axy", "Ayz", responses{"Ax": intact}, ErrNoQuorum},
		{"joint with the new majority", "Axy", "Ayz", responses{"Az": intact}, ErrNoQuorum},
		{"substitution", "ABCwxyz", "", responses{"ABCw": restarted}, nil},
		{"substitution without a replica", "ABCwxyz", "", responses{"ABwxyz": restarted}, ErrNoQuorum},
		{"substitution without most members' nodes", "ABCwxyz", "", responses{"ABC": restarted}, ErrNoQuorum},
		{"new cluster", "", "", responses{"ABC": restarted}, nil},
		{"new cluster without a replica", "", "", responses{"AB": restarted}, ErrNoQuorum},
		{"later mark", "ABC", "", responses{"AB": intact, "C": {Accepted: true, Mark: Mark{Position: later}}}, behind},
		{"longer log beside a majority", "ABC", "", responses{"AB": intact, "C": {Accepted: true, Stored: later}}, nil},
		{"longer log in a substitution", "ABC", "", responses{"AB": restarted, "C": {Accepted: true, Stored: later}}, behind},
		{"claimed term", "ABC", "", responses{"A": intact, "B": {Mark: Mark{Term: term}}}, &SupersededError{term}},
		{
			"table from a later epoch", "ABx", "",
			responses{"AB": intact, "x": {Accepted: true, Stored: nodeapi.Position{Epoch: 1}}},
			&BehindError{Last: last, Required: nodeapi.Position{Epoch: 1}},
		},
	}
	for _, test := range tests {
		votes := tally{
			quorum:    Quorum{Configuration{makeMembers(test.members), makeMembers(test.next)}, []Node{{ID: "A"}, {ID: "B"}, {ID: "C"}}},
			request:   request{Operation: operationClaim, Term: term, Position: last},
			responses: map[Node]response{},
		}
		for ids, result := range test.responses {
			for _, member := range makeMembers(ids) {
				votes.responses[member.Node] = result
			}
		}
		if err := votes.evaluate(); !reflect.DeepEqual(err, test.expected) {
			t.Errorf("%s: evaluate = %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestRoundNeedsTheLocalWitness(t *testing.T) {
	local := newEmptyHandler()
	local.mark.Term = Term{Number: 5}
	// The client has no TLS configuration, because the round must end before it contacts a member.
	client := NewClient("A", local, nil, nil, nil)
	quorum := Quorum{Configuration: Configuration{Members: makeMembers("xyz")}}
	for _, err := range []error{
		client.ClaimTerm(t.Context(), quorum, Term{Number: 5}, nodeapi.Position{}),
		client.SavePosition(t.Context(), quorum, Term{Number: 4}, nodeapi.Position{}),
	} {
		if expected := (&SupersededError{Term{Number: 5}}); !reflect.DeepEqual(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
}
