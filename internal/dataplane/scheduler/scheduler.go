// Package scheduler divides one outgoing link among its flows, with the two
// criteria of H-FSC: guaranteed rates first, class by class, and then idle
// capacity in proportion to rate. It does no I/O and reads no clock.
package scheduler

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// MaxBurstTime is the longest wait of the event loop that costs a link no capacity.
	MaxBurstTime = 24 * time.Millisecond
	// burstSeconds is the pacer's depth. After a late wake-up of the event loop it
	// grows to the time since the last Run, up to maxBurstSeconds, or a busy host
	// would lose part of the link's capacity and starve the backup class. The
	// carrier's policer limits both.
	burstSeconds    = 0.010
	maxBurstSeconds = float64(MaxBurstTime) / float64(time.Second)
	// Idle capacity is lent for the time since the last Run, or for idleBurstSeconds. A
	// deeper burst would queue in the network, ahead of the first packets of a later detour.
	idleBurstSeconds = 0.001
	// idleShareLimit is the load at which a link stops lending capacity. The rest
	// drains the queue that a burst leaves in the network, so greedy flows add no
	// standing delay to compliant ones.
	idleShareLimit = 0.98
)

// Scheduler paces one link. Call SetCapacity before Run.
type Scheduler struct {
	// Every datagram is charged to both buckets. pacer gates the guarantees, idlePacer the rest.
	pacer, idlePacer Bucket
	maxDepth         float64
	// burst has no depth, so its debt is what exceeds the link's capacity.
	burst Bucket
	// chargedBytes counts all that pacer was charged, and chargedBeforeRun is its value at the start of the latest Run.
	chargedBytes, chargedBeforeRun uint64
	// active holds each class's flows that may have a backlog, in round-robin order.
	active      [Standby + 1][]*Flow
	spare       []*Flow
	contenders  flowHeap
	virtualTime float64
	ranAt       monotime.Time
	// window is what remains of the argument of the latest Run.
	window Window
	// isStandbyContended is set if the previous Run left Standby flows unserved. Only then does their order matter.
	isStandbyContended bool
	// claimant is nil unless the scheduler has joined a Budget.
	claimant *claimant
}

// SetCapacity sets the link's wire rate. The flows never exceed it by more than maxDepthBytes and one datagram.
func (s *Scheduler) SetCapacity(capacityBps int64, maxDepthBytes int) {
	s.pacer.Rate, s.maxDepth = float64(capacityBps)/8, float64(maxDepthBytes)
	s.burst.Rate = s.pacer.Rate
	s.idlePacer.Rate = s.pacer.Rate * idleShareLimit
}

// Configure sets a flow's class and its positive wire rate.
func (s *Scheduler) Configure(flow *Flow, class Class, rateBps int64) {
	if flow.isActive && flow.class != class {
		s.active[flow.class] = slices.DeleteFunc(s.active[flow.class], func(other *Flow) bool { return other == flow })
		s.active[class] = append(s.active[class], flow)
		flow.refill(s.ranAt, idleCreditSeconds) // The new class owes nothing for the wait in the old one.
	}
	flow.class, flow.guarantee.Rate = class, float64(rateBps)/8
}

// Activate tells the scheduler that flow has something to send. The flow stays
// active until its Sender reports no backlog.
func (s *Scheduler) Activate(now monotime.Time, flow *Flow) {
	if flow.isActive {
		return
	}
	flow.isActive = true
	flow.refill(now, s.extendCredit(now, idleCreditSeconds))
	s.active[flow.class] = append(s.active[flow.class], flow)
}

// extendCredit returns seconds, or more after a late wake-up.
func (s *Scheduler) extendCredit(now monotime.Time, seconds float64) float64 {
	if elapsed := float64(now-s.ranAt) * 1e-9; elapsed > seconds {
		return min(elapsed, maxBurstSeconds)
	}
	return seconds
}

// Charge accounts for size bytes that were sent on the link outside any flow.
func (s *Scheduler) Charge(size int) { s.ChargeFraming(size, size) }

// ChargeFraming accounts for the framing of one datagram, which has size bytes. Lending leaves room for assumedSize bytes.
func (s *Scheduler) ChargeFraming(size, assumedSize int) {
	s.pacer.Tokens -= float64(size)
	s.burst.Tokens -= float64(size)
	s.idlePacer.Tokens -= float64(assumedSize)
	s.chargedBytes += uint64(size)
}

// GetIdleBytes returns the capacity that the latest Run has left unused.
func (s *Scheduler) GetIdleBytes() int { return max(int(s.idlePacer.Tokens), 0) }

// GetBurstBytes returns the bucket that a policer at the link's capacity needs for what has been sent.
func (s *Scheduler) GetBurstBytes() int {
	if s.claimant != nil {
		return s.claimant.burstBytes
	}
	return int(-s.burst.Tokens)
}

// ChargedBytes returns the size of all that was sent, with its framing. It includes the other members of a Budget.
func (s *Scheduler) ChargedBytes() uint64 {
	if c := s.claimant; c != nil {
		c.budget.mutex.Lock()
		defer c.budget.mutex.Unlock()
		return s.chargedBytes + c.budget.chargedBytes - c.excludedBytes
	}
	return s.chargedBytes
}

// RecordSendTime tells the scheduler that the datagrams of the latest Run had left at sentAt. A thread can be descheduled
// between the two. The policer's bucket then overflows, so the pacer must not keep the tokens of that time either.
func (s *Scheduler) RecordSendTime(sentAt monotime.Time) {
	if sentAt > s.ranAt && s.claimant == nil {
		s.pacer.Refill(sentAt, s.maxDepth-float64(s.chargedBytes-s.chargedBeforeRun))
	}
}

// GetPacingDeadline returns the latest time for the next Run, if the latest one has used all the link's time. It is
// when the pacer is half full, which leaves the other half for a late wake-up before capacity is lost.
func (s *Scheduler) GetPacingDeadline() monotime.Time {
	if s.claimant != nil {
		return s.claimant.pacingDeadline
	}
	if s.idlePacer.Tokens > 0 {
		return monotime.Never
	}
	return s.pacer.GetReadyTime().Add(time.Duration(s.maxDepth / 2 / s.pacer.Rate * float64(time.Second)))
}

// Run sends what the link's capacity and window allow, and returns when it can send more within that window.
func (s *Scheduler) Run(now monotime.Time, window Window) monotime.Time {
	s.refillPacers(now)
	wasBlocked := s.IsBlocked()
	s.window = window
	for class := range Opportunistic {
		if class == Primary && wasBlocked {
			s.shareWindow(now)
			s.dropClaim()
			break
		}
		if len(s.active[class]) > 0 {
			for s.serveGuarantees(now, class) {
				continue
			}
			s.dropClaim()
		}
	}
	if s.claimant == nil {
		if s.canLend(Opportunistic) {
			s.shareIdleCapacity(now)
			s.serveStandby(now)
		}
		return s.getDeadline(s.pacer.GetReadyTime(), s.idlePacer.GetReadyTime())
	}
	s.shareIdleCapacity(now)
	s.dropClaim()
	s.serveStandby(now)
	s.finishSharedRun()
	return s.getDeadline(s.claimant.getPacerReadyTime(now), s.claimant.readyAt)
}

func (s *Scheduler) refillPacers(now monotime.Time) {
	s.burst.Refill(now, 0)
	depth := min(s.pacer.Rate*s.extendCredit(now, burstSeconds), s.maxDepth)
	idleDepth := s.pacer.Rate * s.extendCredit(now, idleBurstSeconds)
	s.ranAt, s.chargedBeforeRun = now, s.chargedBytes
	if s.claimant != nil {
		s.startSharedRun(depth, idleDepth)
		return
	}
	s.pacer.Refill(now, depth)
	s.idlePacer.Refill(now, idleDepth)
	// Guaranteed traffic above idleShareLimit must not build up an unbounded debt, and lending must stay within the pacer.
	s.idlePacer.Tokens = min(max(s.idlePacer.Tokens, s.pacer.Tokens-2*depth), s.pacer.Tokens)
}

// GetLateness returns how far the link is behind its primary guarantees after a Run: the
// time that it needs to send what the flows with a backlog were entitled to and did not get.
//
// On a lightly reserved link that time stays short, however rarely the node runs. So it is
// at least what any one flow is owed beyond half of its credit, before that flow loses rate.
func (s *Scheduler) GetLateness() time.Duration {
	var owedBytes, maxOwedSeconds float64
	for _, flow := range s.active[Primary] {
		owedBytes += max(flow.guarantee.Tokens, 0)
		maxOwedSeconds = max(maxOwedSeconds, flow.guarantee.Tokens/flow.guarantee.Rate)
	}
	return time.Duration(max(owedBytes/s.pacer.Rate, maxOwedSeconds-backlogCreditSeconds/2) * float64(time.Second))
}

// serveGuarantees offers one datagram to each flow of a class that is within
// its rate, and reports whether another round could send more.
func (s *Scheduler) serveGuarantees(now monotime.Time, class Class) bool {
	flows := s.active[class]
	visitedCount, keptCount, canSendMore := 0, 0, false
	for ; visitedCount < len(flows) && s.canServe(class); visitedCount++ {
		flow := flows[visitedCount]
		prefetchFlows(flows[visitedCount+1:])
		if flow.refill(now, backlogCreditSeconds); flow.guarantee.Tokens > 0 {
			flow.guarantee.Tokens -= s.send(now, flow)
		}
		if flow.isActive {
			flows[keptCount] = flow
			keptCount++
			canSendMore = canSendMore || flow.guarantee.Tokens > 0
		}
	}
	// The flows that the round did not reach go first in the next one.
	s.active[class] = append(append(s.spare[:0], flows[visitedCount:]...), flows[:keptCount]...)
	s.spare = flows
	return canSendMore && s.canServe(class)
}

func (s *Scheduler) canServe(class Class) bool {
	return (class == Control || !s.IsBlocked()) && (s.pacer.Tokens > 0 || s.claim(class))
}

// canLend takes Standby, or Opportunistic for all other classes.
func (s *Scheduler) canLend(class Class) bool {
	return s.window.IdleBytes > 0 && (s.idlePacer.Tokens > 0 || s.claim(class))
}

// shareIdleCapacity is start-time fair queueing over the flows of all classes but Standby.
func (s *Scheduler) shareIdleCapacity(now monotime.Time) {
	if !s.collectContenders(s.active[:Standby]) {
		return
	}
	for len(s.contenders) > 0 && s.canLend(Opportunistic) {
		flow := s.contenders[0]
		s.sendInTurn(now, flow)
		s.requeueFirstContender(flow.isActive)
	}
	s.removeInactiveFlows()
}

// collectContenders fills the heap with the flows of classes, and reports whether there are any.
func (s *Scheduler) collectContenders(classes [][]*Flow) bool {
	s.contenders = s.contenders[:0]
	for _, flows := range classes {
		for _, flow := range flows {
			flow.virtualTime = max(flow.virtualTime, s.virtualTime)
			s.contenders = append(s.contenders, flow)
		}
	}
	heap.Init(&s.contenders)
	return len(s.contenders) > 0
}

// sendInTurn is send for the first contender.
func (s *Scheduler) sendInTurn(now monotime.Time, flow *Flow) float64 {
	size := s.send(now, flow)
	s.virtualTime = flow.virtualTime
	flow.virtualTime += size / flow.guarantee.Rate
	return size
}

func (s *Scheduler) requeueFirstContender(isContending bool) {
	if !isContending {
		heap.Pop(&s.contenders)
		return
	}
	s.contenders[0].Sender.Prefetch(PrefetchLevelCount - 1)
	heap.Fix(&s.contenders, 0)
}

func (s *Scheduler) removeInactiveFlows() {
	for class, flows := range &s.active {
		s.active[class] = slices.DeleteFunc(flows, func(flow *Flow) bool { return !flow.isActive })
	}
}

func (s *Scheduler) serveStandby(now monotime.Time) {
	flows := s.active[Standby]
	if s.isStandbyContended {
		slices.SortStableFunc(flows, func(a, b *Flow) int { return cmp.Compare(b.Rank, a.Rank) })
	}
	finishedCount := 0
	for finishedCount < len(flows) && s.canLend(Standby) {
		prefetchFlows(flows[finishedCount+1:])
		if s.send(now, flows[finishedCount]); !flows[finishedCount].isActive {
			finishedCount++
		}
	}
	s.active[Standby], s.isStandbyContended = slices.Delete(flows, 0, finishedCount), finishedCount < len(flows)
}

func (s *Scheduler) send(now monotime.Time, flow *Flow) float64 {
	var size int
	size, flow.isActive = flow.Sender.SendNext(now)
	s.Charge(size)
	return float64(size)
}

func (s *Scheduler) getDeadline(pacerReadyAt, idleReadyAt monotime.Time) monotime.Time {
	deadline := monotime.Never
	for class, flows := range &s.active {
		if len(flows) > 0 && s.window.IdleBytes > 0 {
			deadline = min(deadline, idleReadyAt)
		}
		if Class(class) >= Opportunistic || (Class(class) != Control && s.IsBlocked()) {
			continue
		}
		for _, flow := range flows {
			deadline = min(deadline, flow.guarantee.GetReadyTime())
		}
	}
	return max(deadline, pacerReadyAt)
}
