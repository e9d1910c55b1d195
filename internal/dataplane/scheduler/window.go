package scheduler

import "github.com/palomar-broadcast/treecast/internal/monotime"

// Window is how much the link's peer can take in one Run. Control flows are exempt.
type Window struct {
	// GuaranteedBytes limits what flows send within their rates, and IdleBytes what they send on idle capacity.
	GuaranteedBytes, IdleBytes int
}

// ChargeWindow takes size bytes from the window of the current Run.
func (s *Scheduler) ChargeWindow(size int) {
	s.window.GuaranteedBytes -= size
	s.window.IdleBytes -= size
}

// GetWindow returns what the latest Run has left of its window.
func (s *Scheduler) GetWindow() Window { return s.window }

// IsBlocked reports whether the latest Run has used up the window.
func (s *Scheduler) IsBlocked() bool { return s.window.GuaranteedBytes <= 0 }

// shareWindow serves the guarantees while the window is the bottleneck. Classes do
// not count then, because they rank the claims on the link's capacity, which is not short.
func (s *Scheduler) shareWindow(now monotime.Time) {
	if s.IsBlocked() || !s.collectContenders(s.active[Primary:Opportunistic]) {
		return
	}
	for _, flow := range s.contenders {
		flow.refill(now, backlogCreditSeconds)
	}
	for len(s.contenders) > 0 && s.canServe(Primary) {
		flow := s.contenders[0]
		if flow.guarantee.Tokens > 0 {
			flow.guarantee.Tokens -= s.sendInTurn(now, flow)
		}
		s.requeueFirstContender(flow.isActive && flow.guarantee.Tokens > 0)
	}
	s.removeInactiveFlows()
}
