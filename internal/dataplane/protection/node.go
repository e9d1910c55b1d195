package protection

// LoadState tells whether a node has the CPU time for its traffic.
type LoadState uint8

const (
	// OnTime is the normal state.
	OnTime LoadState = iota
	// Overloaded means that neither end of the node's links lends idle capacity, so
	// that its CPU time goes to the guarantees.
	Overloaded
	// Backlogged is Overloaded with datagrams that still wait in the socket. A missing
	// packet may be among them, so the node requests no repair and blames no link.
	Backlogged
	// Saturated is Backlogged for so long that guaranteed traffic is late. A relay
	// signals a degrade to all its children.
	Saturated
)

// LoadInput is the outcome of one iteration of a node's event loop.
type LoadInput uint8

const (
	// LoopOnTime means that the loop has no lateness worth acting on.
	LoopOnTime LoadInput = iota
	// LoopLate means that the loop has drained its socket, but has repeatedly done so late.
	LoopLate
	// SocketBacklog means that the loop is late and has not drained its socket.
	SocketBacklog
	// BacklogTimeout means that SocketBacklog has lasted for plan.MaxLateness.
	BacklogTimeout
)

var loadTransitions = transitions[LoadState, LoadInput]{
	OnTime:     {LoopLate: Overloaded, SocketBacklog: Backlogged},
	Overloaded: {LoopOnTime: OnTime, SocketBacklog: Backlogged},
	Backlogged: {LoopOnTime: OnTime, LoopLate: Overloaded, BacklogTimeout: Saturated},
	Saturated:  {LoopOnTime: OnTime, LoopLate: Overloaded},
}

// Next returns the state that follows input.
func (s LoadState) Next(input LoadInput) LoadState { return loadTransitions.getNext(s, input) }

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
