// Package protection holds the state machines of failover, in the vocabulary of
// linear protection switching (RFC 6378 and RFC 7271):
//
//   - A node has a NodeState (node.go).
//   - Each of its subscriptions to a parent has a SubscriptionState (subscription.go).
//   - Each route, which is its part of one plan generation, has a RouteState (route.go).
//
// Each machine is one table of transitions. The package has no clock and no other
// state. Package forwarding derives the inputs and acts on the states.
package protection

// transitions gives the next state for a state and an input. An input that a
// state does not list leaves that state unchanged.
type transitions[State, Input comparable] map[State]map[Input]State

func (t transitions[State, Input]) getNext(state State, input Input) State {
	if next, isListed := t[state][input]; isListed {
		return next
	}
	return state
}
