package scheduler

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxClaimBytes is one batch of the kernel.
	maxClaimBytes = 64 << 10
	// One Run claims at most maxRunShare of the budget's depth, which leaves the rest to the others if its shard then stalls.
	maxRunShare = 0.5
)

// claimant is the state of a Scheduler that has joined a Budget. The tokens of its own pacers are then what remains of its latest claim.
type claimant struct {
	budget *Budget
	member *member
	// class is that of the latest claim in the current Run, if hasClaimed is set.
	class                 Class
	hasClaimed, isRefused bool
	// heldBytes is all that was claimed since TakeClaim. unusedBytes and unusedIdleBytes have yet to be returned.
	heldBytes, unusedBytes, unusedIdleBytes float64
	// depth and idleDepth are those of the current Run, and burstBytes is the result of GetBurstBytes after it.
	depth, idleDepth float64
	burstBytes       int
	// reportedBytes is the part of Scheduler.chargedBytes that the budget has seen. excludedBytes is
	// the part of Budget.chargedBytes that is this scheduler's own, or from before it joined.
	reportedBytes, excludedBytes uint64
	// If the latest Run was refused, the next one can send at readyAt, and loses capacity after pacingDeadline.
	readyAt, pacingDeadline monotime.Time
}

// JoinBudget makes the scheduler share the link with the other members of budget. With nil, it has the link to itself.
func (s *Scheduler) JoinBudget(budget *Budget) {
	if c := s.claimant; c != nil {
		if c.budget == budget {
			return
		}
		claim := s.TakeClaim()
		claim.Release(0)
		s.chargedBytes = s.ChargedBytes()
		c.budget.mutex.Lock()
		c.budget.members = slices.DeleteFunc(c.budget.members, func(m *member) bool { return m == c.member })
		c.budget.mutex.Unlock()
		s.claimant = nil
	}
	if budget != nil {
		s.pacer.Tokens, s.idlePacer.Tokens = 0, 0
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		s.claimant = &claimant{
			budget: budget, member: &member{}, pacingDeadline: monotime.Never, reportedBytes: s.chargedBytes, excludedBytes: budget.chargedBytes,
		}
		budget.members = append(budget.members, s.claimant.member)
	}
}

// TakeClaim returns what the scheduler has sent since the previous call. A member of a Budget calls it after each Run.
func (s *Scheduler) TakeClaim() Claim {
	c := s.claimant
	if s.pacer.Tokens != 0 || c.unusedBytes != 0 {
		c.budget.mutex.Lock()
		s.settleClaim()
		c.budget.mutex.Unlock()
	}
	claim := Claim{budget: c.budget, byteCount: c.heldBytes}
	c.heldBytes = 0
	return claim
}

// dropClaim keeps what one class has left of a claim from the next class.
func (s *Scheduler) dropClaim() {
	if c := s.claimant; c != nil {
		c.unusedBytes += s.pacer.Tokens
		c.unusedIdleBytes += s.idlePacer.Tokens
		s.pacer.Tokens, s.idlePacer.Tokens = 0, 0
	}
}

// settleClaim returns the unused bytes, or pays the debt. The caller holds the budget's mutex.
func (s *Scheduler) settleClaim() {
	c := s.claimant
	s.dropClaim()
	c.budget.take(c.member, c.class, -c.unusedBytes, -c.unusedIdleBytes)
	c.heldBytes -= c.unusedBytes
	c.unusedBytes, c.unusedIdleBytes = 0, 0
	c.budget.burst.Tokens -= float64(s.chargedBytes - c.reportedBytes)
	c.budget.chargedBytes += s.chargedBytes - c.reportedBytes
	c.excludedBytes += s.chargedBytes - c.reportedBytes
	c.reportedBytes = s.chargedBytes
}

// refillBudget is settleClaim during a Run.
func (s *Scheduler) refillBudget() {
	c := s.claimant
	s.settleClaim()
	c.member.depth = c.depth
	c.budget.refill(s.ranAt, c.idleDepth)
}

func (s *Scheduler) takeFromBudget(class Class, bytes float64) {
	c := s.claimant
	c.budget.take(c.member, class, bytes, bytes)
	c.class = class
	c.heldBytes += bytes
	s.pacer.Tokens, s.idlePacer.Tokens = bytes, bytes
}

// claim reports whether a shared budget lets flows of class send more.
func (s *Scheduler) claim(class Class) bool {
	c := s.claimant
	if c == nil || c.isRefused {
		return false
	}
	b := c.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.refillBudget()
	allowance := b.computeAllowance(s.ranAt, c.member, class, !c.hasClaimed || c.class != class)
	allowance = min(allowance, maxRunShare*b.depth-c.heldBytes, maxClaimBytes, b.depth/float64(2*len(b.members)))
	c.hasClaimed = true
	if allowance > 0 {
		s.takeFromBudget(class, allowance)
		return true
	}
	c.isRefused = true
	pacerReadyAt := b.selectPacer(class).GetReadyTime()
	c.readyAt = max(pacerReadyAt, s.ranAt.Add(b.getFillTime(maxRunShare/4)))
	c.pacingDeadline = max(pacerReadyAt, s.ranAt).Add(b.getFillTime(maxRunShare / 2))
	c.member.waitingClass, c.member.waitEnd = class, pacerReadyAt.Add(b.getFillTime(1))
	return false
}

// getPacerReadyTime returns when the guarantees can send again.
func (c *claimant) getPacerReadyTime(now monotime.Time) monotime.Time {
	if c.isRefused && c.member.waitingClass < Opportunistic { // Only this Scheduler writes waitingClass.
		return c.readyAt
	}
	return now
}

func (s *Scheduler) startSharedRun(depth, idleDepth float64) {
	c := s.claimant
	s.dropClaim()
	c.hasClaimed, c.isRefused = false, false
	c.depth, c.idleDepth = depth, idleDepth
	c.readyAt, c.pacingDeadline = s.ranAt, monotime.Never
}

// finishSharedRun claims the scheduler's share of the idle capacity, which GetIdleBytes offers to padding and probes.
func (s *Scheduler) finishSharedRun() {
	c, b := s.claimant, s.claimant.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.refillBudget()
	c.burstBytes = int(-b.burst.Tokens)
	if c.isRefused {
		return
	}
	c.member.waitEnd = 0
	idleBytes := b.computeAllowance(s.ranAt, c.member, Standby, true) / float64(len(b.members))
	s.takeFromBudget(Standby, max(0, min(idleBytes, maxRunShare*b.depth-c.heldBytes)))
}
