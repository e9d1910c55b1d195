package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

const (
	managerPeriod = 10 * Period
	// syncProbability is the probability that a node installs and reports in one
	// managerPeriod, so nodes see each change at different times.
	syncProbability = 0.5
	settleTimeout   = 10 * time.Second
)

// ErrNoManager is returned by Submit between KillManager and StartManager.
var ErrNoManager = errors.New("no manager is alive")

// manager is the soft state of one leader. The committed state outlives it.
type manager struct {
	monitor    admission.Monitor
	reconciler *admission.Reconciler
	retries    []pendingRetry
}

// pendingRetry is a request of the reconciler that waits for streams to settle, until deadline at the latest.
type pendingRetry struct {
	admission.Decision
	deadline time.Duration
}

// StartManager elects a new leader, which knows only the committed state.
func (n *Network) StartManager() {
	n.manager = &manager{}
	n.manager.reconciler = admission.NewReconciler(&n.manager.monitor)
}

// KillManager leaves the network without any manager.
func (n *Network) KillManager() { n.manager = nil }

// State returns the committed state. Later steps modify it.
func (n *Network) State() *state.State { return n.state }

// getSnapshot returns an immutable copy of the committed state.
func (n *Network) getSnapshot() *state.State {
	if n.snapshot == nil {
		n.snapshot = n.state.Clone()
	}
	return n.snapshot
}

// Submit decides and commits an operator's request. It advances virtual time
// only if the request has to wait for other streams to move or drain.
func (n *Network) Submit(request admission.Request) error {
	for {
		decision, err := n.execute(request)
		if err != nil || decision.Retry == nil {
			return err
		}
		if timeout := max(settleTimeout, decision.ComputeAwaitTimeout(n.state)); !n.RunUntil(timeout, func() bool { return n.state.IsSettled(decision.Await) }) {
			return fmt.Errorf("streams %v have not settled after %v", decision.Await, timeout)
		}
		request = decision.Retry
	}
}

func (n *Network) registerNodeKey(nodeID string) error {
	publicKey, err := sealedtable.ComputePublicKey(sealedtabletest.Credentials{ID: nodeID})
	if err != nil {
		return err
	}
	return n.Submit(admission.RegisterNodeKey{NodeID: nodeID, PublicKey: publicKey})
}

// AreStreamsActive reports whether no stream has a change in progress.
func (n *Network) AreStreamsActive() bool {
	for _, stream := range n.streams {
		if stream.committed != nil && !stream.committed.IsActive {
			return false
		}
	}
	return true
}

func (n *Network) readWallClock() time.Time { return time.Unix(0, int64(n.now)) }

func (n *Network) execute(request admission.Request) (admission.Decision, error) {
	return n.executeWithToken(api.Token{}, request)
}

func (n *Network) executeWithToken(token api.Token, request admission.Request) (admission.Decision, error) {
	if n.manager == nil {
		return admission.Decision{}, ErrNoManager
	}
	now := n.readWallClock()
	in := admission.Input{State: n.state, Health: n.manager.monitor.AssessHealth(now, n.state), Now: now, Scope: scope.New(token, n.state.Graph())}
	decision, err := admission.Execute(in, request)
	if err == nil && decision.Command != nil {
		n.snapshot = nil
		n.checkLedger()
		n.trackHeldDownLinks()
		n.trackStreams()
	}
	return decision, err
}

func (n *Network) stepManager() {
	if n.manager == nil || n.Elapsed()%managerPeriod != 0 {
		return
	}
	for _, node := range n.nodes {
		if node.canReachManager() && n.random.Float64() < syncProbability {
			node.agent.isSyncDue = true
			node.wakeLoop(n.now)
		}
	}
	for _, request := range n.manager.reconciler.Step(n.readWallClock(), n.getSnapshot()) {
		n.manager.retries = append(n.manager.retries, pendingRetry{Decision: admission.Decision{Retry: request}})
	}
	var waiting []pendingRetry
	for _, retry := range n.manager.retries {
		for retry.Retry != nil && (n.state.IsSettled(retry.Await) || n.Elapsed() >= retry.deadline) {
			decision, _ := n.execute(retry.Retry) // The reconciler repeats a request that is refused.
			retry = pendingRetry{decision, n.Elapsed() + decision.ComputeAwaitTimeout(n.state)}
		}
		if retry.Retry != nil {
			waiting = append(waiting, retry)
		}
	}
	n.manager.retries = waiting
}
