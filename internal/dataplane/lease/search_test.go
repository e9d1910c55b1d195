package lease

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

var maxSearchTerm = flag.Uint("max-term", 2, "highest term of the exhaustive search")

// The search runs Lease and both tables without their timers. Any event may happen at any step, and any heartbeat
// may be lost or arbitrarily late, under these assumptions, which lease_test.go checks in virtual time:
//
//   - A gateway times out only while it is absent (paused or cut off) or isolated.
//   - A gateway that returns notices that interruption before it acts.
//   - If its partner was down before, and has since timed it out, it notices a long interruption.
//   - No heartbeat is in flight for RejoinTimeout, after which the next run of its sender can take over.
const modelTime = monotime.Time(1)

type modelHeartbeat struct {
	isInFlight bool
	// isFresh: it was sent after the sender's latest interruption. isConfirmation: it answers a heartbeat that is still fresh.
	isFresh, isConfirmation bool
	isFromEarlierRun        bool
	term                    uint8
	rank                    Rank
}

type modelEnd struct {
	state                                   sessionState
	term, partnerTerm                       uint8
	partnerRank                             Rank
	hasClaim, isClaimExpired, hasHeardFresh bool
	isAbsent, isLongAbsent                  bool
	outgoing                                modelHeartbeat
}

type model [2]modelEnd

// runLease calls use with the Lease that end index describes, and stores the result.
func (m *model) runLease(index int, use func(*Lease)) {
	end := &m[index]
	lease := &Lease{
		termState: termState{isFirst: index == 0, term: uint32(end.term)}, hasClaim: end.hasClaim,
		partner: Claim{Term: uint32(end.partnerTerm), Rank: end.partnerRank},
	}
	if !end.isClaimExpired {
		lease.claimDeadline = monotime.Never
	}
	lease.session = &session{set: &Set{}, leases: []*Lease{lease}, state: end.state, contact: contactMonitor{latest: echo{TimeoutMs: 1}}}
	use(lease)
	end.state, end.term, end.hasClaim, end.isClaimExpired = lease.session.state, uint8(lease.term), lease.hasClaim, lease.claimDeadline == 0
	if end.partnerTerm, end.partnerRank = uint8(lease.partner.Term), lease.partner.Rank; end.partnerRank == 0 {
		end.partnerTerm = 0 // it has no effect
	}
	if other := &m[1-index]; lease.session.confirmingSerial != 0 {
		end.outgoing.isFresh, other.hasHeardFresh, other.outgoing.isConfirmation = false, false, false
	}
}

func (m *model) applyEvent(index int, event sessionEvent) {
	m.runLease(index, func(lease *Lease) { lease.session.applyEvent(event) })
}

// updateLease sends a heartbeat unless one is in flight.
func (m *model) updateLease(index int, rank Rank, isLagging bool) (isExclusive bool) {
	end := &m[index]
	m.runLease(index, func(lease *Lease) {
		if isLagging {
			lease.session.set.lag.lostTime = maxLostTime
		}
		isExclusive, rank = lease.Update(modelTime, rank), lease.buildClaim().Rank
	})
	if end.state != isolated && !end.outgoing.isInFlight {
		end.outgoing = modelHeartbeat{isInFlight: true, isFresh: true, isConfirmation: end.hasHeardFresh, term: end.term}
		end.outgoing.rank = rank &^ 1 // like rank 0, rank 1 exceeds no rank of the search
	}
	return isExclusive
}

func (m *model) receiveHeartbeat(index int) {
	heartbeat, event := m[1-index].outgoing, heartbeatReceived
	if !heartbeat.isInFlight {
		return
	}
	if heartbeat.isConfirmation {
		event = confirmationReceived
	}
	m[1-index].outgoing, m[index].hasHeardFresh = modelHeartbeat{}, heartbeat.isFresh
	m.runLease(index, func(lease *Lease) {
		lease.session.applyEvent(event)
		lease.receiveClaim(modelTime, Claim{Term: uint32(heartbeat.term), Rank: heartbeat.rank})
	})
}

func (m *model) endAbsence(index int) {
	if m[index].isAbsent {
		m.applyEvent(index, interruption)
	}
	if m[index].isLongAbsent {
		m.applyEvent(index, longInterruption)
	}
	m[index].isAbsent, m[index].isLongAbsent = false, false
}

func (m model) appendSuccessors(successors []model, index int) []model {
	add := func(isEnabled bool, step func(*model)) {
		if isEnabled {
			successors = append(successors, m)
			step(&successors[len(successors)-1])
		}
	}
	other, isRunning := m[1-index], !m[index].isAbsent
	add(true, func(m *model) { m[index].outgoing = modelHeartbeat{} })
	add(true, func(m *model) { m[index].isAbsent = true })
	add(true, func(m *model) { m.endAbsence(index) })
	add(true, func(m *model) { m.receiveHeartbeat(index) })
	add(true, func(m *model) { m.applyEvent(index, echoTimeout) })
	add(isRunning, func(m *model) { m.applyEvent(index, echoReceived) })
	add(isRunning, func(m *model) { m.updateLease(index, 1, true) })
	add(isRunning, func(m *model) { m.updateLease(index, 2, false) })
	add(isRunning && (other.isAbsent || other.state == isolated) && !m[index].outgoing.isFromEarlierRun, func(m *model) {
		m[1-index].isLongAbsent = other.isLongAbsent || other.state == partnerDown
		m.applyEvent(index, partnerTimeout)
	})
	add(true, func(m *model) {
		m[index] = modelEnd{outgoing: m[index].outgoing}
		m[index].outgoing.isFromEarlierRun = m[index].outgoing.isInFlight
		m.applyEvent(index, longInterruption)
	})
	return successors
}

func (m model) canAct(index int) bool { return !m[index].isAbsent && m.updateLease(index, 2, false) }

// runRound is one exchange of heartbeats without a fault, in which the end preferredIndex has the higher rank.
func (m model) runRound(preferredIndex int) model {
	for index := range m {
		m.endAbsence(index)
		m.applyEvent(index, echoReceived)
		m.receiveHeartbeat(index)
		m.updateLease(index, Rank(2-(index^preferredIndex)), false)
	}
	return m
}

// converges reports whether rounds without a fault end with preferredIndex acting. known caches the results.
func (m model) converges(preferredIndex int, known map[model]bool) bool {
	next := m.runRound(preferredIndex)
	if next == m {
		return m.canAct(preferredIndex) && m[0].term == m[1].term
	}
	if _, isKnown := known[next]; !isKnown {
		known[next] = false // a cycle never converges
		known[next] = next.converges(preferredIndex, known)
	}
	return known[next]
}

// searchStates returns the number of reachable states, or the first that violates a property.
func searchStates() (int, error) {
	isVisited, known := map[model]bool{{}: true}, [2]map[model]bool{{}, {}}
	var successors []model
	for queue := []model{{}}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if current.canAct(0) && current.canAct(1) {
			return 0, fmt.Errorf("both ends can act in %+v", current)
		}
		if !current.converges(0, known[0]) || !current.converges(1, known[1]) {
			return 0, fmt.Errorf("no convergence from %+v", current)
		}
		successors = current.appendSuccessors(current.appendSuccessors(successors[:0], 0), 1)
		for _, next := range successors {
			if uint(max(next[0].term, next[1].term)) <= *maxSearchTerm && !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return len(isVisited), nil
}

func TestEveryStateIsExclusiveAndConverges(t *testing.T) {
	stateCount, err := searchStates()
	if t.Logf("%d states", stateCount); err != nil {
		t.Error(err)
	}
}

func expectViolation[T any](t *testing.T, cell *T, wrong T, expected string) {
	t.Helper()
	original := *cell
	defer func() { *cell = original }()
	*cell = wrong
	if _, err := searchStates(); err == nil || !strings.HasPrefix(err.Error(), expected) {
		t.Errorf("the search returned %v, expected %q", err, expected)
	}
}

func TestSearchFindsAWrongTransition(t *testing.T) {
	expectViolation(t, &sessionTransitions[interruption][partnerUp], partnerUp, "both ends")
	expectViolation(t, &sessionTransitions[heartbeatReceived][unconfirmed], partnerUp, "both ends")
	expectViolation(t, &sessionTransitions[longInterruption][partnerDown], partnerDown, "both ends")
	expectViolation(t, &sessionTransitions[confirmationReceived][unconfirmed], unconfirmed, "no convergence")
	expectViolation(t, &leaseTransitions[holder][partnerUnknown], hold, "both ends")
	expectViolation(t, &leaseTransitions[holder][partnerPreferred], hold, "no convergence")
}
