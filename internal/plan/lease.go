package plan

import "time"

// The planner and the lease between two gateways must agree on these budgets.
const (
	// MinLeaseTimeout is the shortest silence after which a gateway takes over from its partner.
	MinLeaseTimeout = 80 * time.Millisecond
	// LeaseRerouteTime bounds the time from the last heartbeat that a failing path delivers to the next on another path.
	LeaseRerouteTime = 40 * time.Millisecond
)

// ComputeLeaseTimeout returns the silence after which a gateway takes over, if its slowest
// path from the partner has extraDelay more than the fastest.
func ComputeLeaseTimeout(rerouteTime, extraDelay time.Duration) time.Duration {
	return max(MinLeaseTimeout, rerouteTime+extraDelay)
}
