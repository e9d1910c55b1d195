package protection

import "github.com/palomar-broadcast/treecast/internal/dataplane/wire"

// RouteState tells whether a node uses its detour, and why. The node stays subscribed
// to its primary parent in every state, and the first copy of a packet wins.
type RouteState uint8

const (
	// Normal uses no detour.
	Normal RouteState = iota
	// Suspecting starts the detour before a failure is certain.
	Suspecting
	// ProtectingFailure uses the detour because the primary parent or its link has failed.
	ProtectingFailure
	// ProtectingLocalFailure is ProtectingFailure where the node may have caused the failure itself.
	ProtectingLocalFailure
	// ProtectingDegrade uses the detour because the primary path does not keep up.
	ProtectingDegrade
	// ProtectingStarvation uses the detour because the primary parent sends nothing over a link that is up.
	ProtectingStarvation
	// Reverting keeps the detour until a working primary path has caught up with it.
	Reverting
	// WaitingToRestore keeps the detour as a precaution, beside a working primary path.
	WaitingToRestore
)

// Request is the condition of a route's primary path. As in RFC 6378, only the
// highest request that applies is an input. They are listed from the highest.
type Request uint8

const (
	// Lockout means that the node has no detour, or must not use it.
	Lockout Request = iota
	// SignalFail means that the link to the parent is down.
	SignalFail
	// LocalFail means that the link is down or the parent is silent, possibly because of the node's own failure.
	LocalFail
	// SignalDegrade means that the parent or the link is late, or loses more than can be repaired in time.
	SignalDegrade
	// Starvation means that the parent has long sent no packet, while the detour has.
	Starvation
	// Suspicion means that the link shows the first signs of a failure, or that the parent does not answer.
	Suspicion
	// NoFeed means that the link is up, but the parent has not delivered anything yet.
	NoFeed
	// Unsynchronized means that the parent delivers, but has not caught up with the detour.
	Unsynchronized
	// Unstable means that the primary path works, but has failed repeatedly.
	Unstable
	// NoRequest means that the primary path works.
	NoRequest
)

var routeTransitions = transitions[RouteState, Request]{
	Normal: {
		SignalFail: ProtectingFailure, LocalFail: ProtectingLocalFailure, SignalDegrade: ProtectingDegrade, Suspicion: Suspecting,
		Starvation: ProtectingStarvation, Unsynchronized: Reverting,
	},
	Suspecting: {
		SignalFail: ProtectingFailure, LocalFail: ProtectingLocalFailure, SignalDegrade: ProtectingDegrade,
		Starvation:     ProtectingStarvation,
		Unsynchronized: WaitingToRestore, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	ProtectingFailure: {
		SignalDegrade: ProtectingDegrade, Starvation: ProtectingStarvation,
		Unsynchronized: Reverting, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	ProtectingLocalFailure: {
		SignalFail: ProtectingFailure, SignalDegrade: ProtectingDegrade, Starvation: ProtectingStarvation,
		Unsynchronized: Reverting, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	ProtectingDegrade: {
		SignalFail: ProtectingFailure, Starvation: ProtectingStarvation, NoFeed: Reverting,
		Unsynchronized: Reverting, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	ProtectingStarvation: {
		SignalFail: ProtectingFailure, LocalFail: ProtectingLocalFailure, SignalDegrade: ProtectingDegrade,
		Unsynchronized: Reverting, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	Reverting: {
		SignalFail: ProtectingFailure, LocalFail: ProtectingLocalFailure, SignalDegrade: ProtectingDegrade,
		Starvation: ProtectingStarvation, Unstable: WaitingToRestore, NoRequest: Normal, Lockout: Normal,
	},
	WaitingToRestore: {
		SignalFail: ProtectingFailure, LocalFail: ProtectingLocalFailure, SignalDegrade: ProtectingDegrade, Suspicion: Suspecting,
		Starvation: ProtectingStarvation, NoRequest: Normal, Lockout: Normal,
	},
}

var detourPriorities = [...]wire.Priority{
	ProtectingFailure:      wire.PrioritySignalFail,
	ProtectingDegrade:      wire.PrioritySignalDegrade,
	ProtectingStarvation:   wire.PrioritySignalDegrade,
	ProtectingLocalFailure: wire.PriorityRecovery,
	Reverting:              wire.PriorityRecovery,
	Suspecting:             wire.PriorityPrecaution,
	WaitingToRestore:       wire.PriorityPrecaution,
}

// Next returns the state that follows request.
func (s RouteState) Next(request Request) RouteState { return routeTransitions.getNext(s, request) }

// GetDetourPriority returns the claim of the detour on spare capacity, and false if there is no detour.
func (s RouteState) GetDetourPriority() (priority wire.Priority, hasDetour bool) {
	return detourPriorities[s], s != Normal
}

// IsRestoring reports whether the node is on its way back to Normal.
func (s RouteState) IsRestoring() bool { return s == Reverting || s == WaitingToRestore }
