package protection

// NodeState tells whether a node may take a link that is down for its neighbour's
// failure. If the node has itself failed, the spare capacity belongs to its children.
type NodeState uint8

const (
	// Isolated means that every link is down, as at the start.
	Isolated NodeState = iota
	// Rejoining follows the node's start or isolation, while its links come up one by one.
	Rejoining
	// Stalled is Rejoining after a stall, which is then the likely cause if a neighbour declares a link down.
	Stalled
	// Joined is the normal state.
	Joined
)

// NodeInput is a change in a node's links or in its event loop.
type NodeInput uint8

const (
	// LastLinkDown means that no link is up any more.
	LastLinkDown NodeInput = iota
	// LinkUp means that a link has come up.
	LinkUp
	// Stall means that the node did not run for so long that neighbours may declare it down.
	Stall
	// RejoinTimeout means that every working link has had the time to come up.
	RejoinTimeout
)

var nodeTransitions = transitions[NodeState, NodeInput]{
	Isolated:  {LinkUp: Rejoining},
	Rejoining: {LastLinkDown: Isolated, RejoinTimeout: Joined, Stall: Stalled},
	Stalled:   {LastLinkDown: Isolated, RejoinTimeout: Joined},
	Joined:    {LastLinkDown: Isolated, Stall: Stalled},
}

// Next returns the state that follows input.
func (s NodeState) Next(input NodeInput) NodeState { return nodeTransitions.getNext(s, input) }
