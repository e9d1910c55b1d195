package lease

// sessionState is what a gateway knows of its partner. All the leases that the two share have one.
type sessionState uint8

const (
	// isolated means that no neighbour echoes this gateway. It sends no heartbeats, so that a partner which still hears it takes over.
	isolated sessionState = iota
	// unconfirmed follows any absence of this gateway in which the partner may have taken over.
	unconfirmed
	partnerUp
	partnerDown
	sessionStateCount
)

type sessionEvent uint8

const (
	// echoReceived: a neighbour has returned an echo request in time.
	echoReceived sessionEvent = iota
	// echoTimeout: no neighbour has, for longer than any round trip.
	echoTimeout
	// interruption: the heartbeats that reached a neighbour have a gap of maxInterruption.
	interruption
	// longInterruption: that gap has reached RejoinTimeout, after which even a restarted partner takes over.
	longInterruption
	heartbeatReceived
	// confirmationReceived: the partner has answered a heartbeat that was sent after the latest interruption.
	confirmationReceived
	// partnerTimeout: the partner has been silent for too long, while this gateway has contact.
	partnerTimeout
	sessionEventCount
)

var sessionTransitions = [sessionEventCount][sessionStateCount]sessionState{
	// The columns are isolated, unconfirmed, partnerUp and partnerDown.
	echoReceived:         {unconfirmed, unconfirmed, partnerUp, partnerDown},
	echoTimeout:          {isolated, isolated, isolated, partnerDown},
	interruption:         {isolated, unconfirmed, unconfirmed, partnerDown},
	longInterruption:     {isolated, isolated, isolated, isolated},
	heartbeatReceived:    {isolated, unconfirmed, partnerUp, partnerUp},
	confirmationReceived: {isolated, partnerUp, partnerUp, partnerUp},
	partnerTimeout:       {isolated, partnerDown, partnerDown, partnerDown},
}

// role is a gateway's part in one lease.
type role uint8

const (
	// initiator is the first gateway of a lease that has had no term.
	initiator role = iota
	standby
	holder
	roleCount
)

// partnerStatus is what a gateway knows of its partner's part in one lease.
type partnerStatus uint8

const (
	// partnerUnknown: this gateway lacks contact or a current claim.
	partnerUnknown partnerStatus = iota
	// partnerAbsent: the partner is down, or does not have the stream.
	partnerAbsent
	partnerPresent
	// partnerPreferred: the partner claims a higher rank in the current term.
	partnerPreferred
	partnerStatusCount
)

type action uint8

const (
	// wait changes nothing, and the gateway must not act.
	wait action = iota
	// hold and takeOver raise the term to this gateway's, and let it act. takeOver lacks the partner's consent.
	hold
	takeOver
	// handOver raises the term to the partner's.
	handOver
	actionCount
)

var leaseTransitions = [roleCount][partnerStatusCount]action{
	// The columns are partnerUnknown, partnerAbsent, partnerPresent and partnerPreferred.
	initiator: {wait, takeOver, hold, handOver},
	standby:   {wait, takeOver, wait, wait},
	holder:    {wait, hold, hold, handOver},
}

// termState is the part of a Lease that no timer affects.
//
// The term alone names the holder: odd terms belong to the first gateway, and even ones to the
// second. A handover and a takeover both add one, and each end adopts the higher term. So the two
// never hold the same term, and they agree again as soon as they hear each other.
type termState struct {
	isFirst bool
	// takeoverTerm is the latest term that this gateway took without its partner's consent.
	term, takeoverTerm uint32
}

// GetTerm returns the highest term that this gateway knows.
func (t *termState) GetTerm() uint32 { return t.term }

// IsHolder reports whether the term belongs to this gateway.
func (t *termState) IsHolder() bool { return t.term != 0 && (t.term%2 == 1) == t.isFirst }

// WasTakenOver reports whether this gateway holds the lease because its partner stopped answering.
func (t *termState) WasTakenOver() bool { return t.term != 0 && t.term == t.takeoverTerm }

func (t *termState) getRole() role {
	switch {
	case t.IsHolder():
		return holder
	case t.term == 0 && t.isFirst:
		return initiator
	}
	return standby
}

// adoptTerm takes the term of a claim. hasRestarted tells that the previous claim came from another run of the partner.
func (t *termState) adoptTerm(term uint32, hasRestarted bool) {
	if hasRestarted && t.term != 0 && !t.IsHolder() {
		t.takeoverTerm = t.term + 1
	}
	isNew := t.term == 0
	if t.term = max(t.term, term); isNew && t.IsHolder() {
		t.term++ // the term may be that of this gateway's previous run
	}
}

// compareRanks ignores the rank of a partner that has missed a takeover, because it is out of date.
func (t *termState) compareRanks(rank Rank, partner Claim) partnerStatus {
	if partner.Rank > rank && (partner.Term == t.term || partner.Term == 0) {
		return partnerPreferred
	}
	return partnerPresent
}

// applyStatus makes one of the leaseTransitions, and reports whether this gateway may act.
func (t *termState) applyStatus(status partnerStatus) (isExclusive bool) {
	action := leaseTransitions[t.getRole()][status]
	if action == wait {
		return false
	}
	target := holder
	if action == handOver {
		target = standby
	}
	for t.getRole() != target {
		t.term++
	}
	if action == takeOver {
		t.takeoverTerm = t.term
	}
	return target == holder
}
