// Package admission makes the manager's decisions. It turns a request and a
// state into a command for the state machine, and turns the nodes' reports into
// the requests that finish, abandon and re-protect plan generations. It does no
// I/O and reads no clock.
package admission

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxRetryCount bounds how often one request waits for changes of other streams.
	maxRetryCount = 2
	// settleTimeout bounds each of those waits for a stream that has nothing left to deliver.
	settleTimeout = 3 * time.Second
)

// Options adjusts admission. The zero value is the manager's default.
type Options struct {
	Planner planner.Options
	// DisableDefragmentation refuses a request without moving other streams, to measure a planner by itself.
	DisableDefragmentation bool
	// DisableRateSearch omits the rate and the start that a refusal suggests, which saves
	// about ten plans for each refusal where no caller reads them.
	DisableRateSearch bool
	// DefersRearrangement lets a Decision on a create have a Refusal.
	DefersRearrangement bool
	// AllowProbes admits probe:// URLs, which only the gateways of an emulated cluster can open.
	AllowProbes bool
}

// Input is everything that a decision depends on, besides the request.
type Input struct {
	// State is only read, so decisions may share one.
	State *state.State
	// Health may be nil.
	Health *Health
	// ChurningCircuits is the result of the leader's Health.ListChurningCircuits on a follower, which has no Health.
	ChurningCircuits []string
	// HasReplanBacklog tells that many streams on air wait for protection. A new stream's bypass then waits in the same queue.
	HasReplanBacklog bool
	// Now is the managers' time. Actor is a token's name, for events.
	Now     time.Time
	Actor   string
	Options Options
	// Scope is that of the token, on the topology of State. It is nil for a request without limits.
	Scope *scope.Scope
	// GetCancellation, unless nil, returns an error once the answer is no longer needed. Decide then returns that error.
	GetCancellation func() error
	// IsSuggestionOverdue, unless nil, limits the search for a refusal's other times and victims, which first calls it.
	IsSuggestionOverdue func() bool

	// After selectStream, State is the selection for subject, and allTime is the state that it came from.
	allTime *state.State
	subject *state.Stream
	// mayPreempt is set for a request that may displace other streams.
	mayPreempt bool
	// mayRearrange is set in the decision of a rearrangement.
	mayRearrange bool

	retryCount int
	// clearedPlan is the plan for which an earlier decision on the request made room, or that of a PlanSuggestion.
	clearedPlan *plan.Plan
	// suggestion, unless nil, may have the result of planBypass.
	suggestion *PlanSuggestion
	// awaitedDeletions holds the numbers of the deleted streams that the request has already waited for.
	awaitedDeletions []uint32
	// mustFitDeratings refuses a plan that stays on an overbooked arc.
	mustFitDeratings bool
	// searchesForBypass is set if a partial repair of the base plan is not enough.
	searchesForBypass bool
	// isSimulated is set in simulateRemainder.
	isSimulated bool
}

// Request is a change that an operator or the Reconciler asks for.
type Request interface {
	decide(in Input) (Decision, error)
}

// Decision is the answer to an accepted Request.
type Decision struct {
	// Command is nil if there is nothing to change. If the state machine rejects
	// it, the caller decides the same request again on the newer state.
	Command *state.Command
	// Retry is set if the request is not complete. The caller commits Command,
	// waits at most ComputeAwaitTimeout until State.IsSettled(Await), and then decides Retry.
	Retry Request
	Await []string
	// Refusal, unless nil, tells that Retry is a rearrangement, and is the answer if the caller has no time for that.
	Refusal error
	// Claim, unless nil, replaces the request's claim from Command on.
	Claim *Claim

	// requesterID is set if Command prepares a create or an update of that stream, and starts a new series of commands for it.
	requesterID string
}

// ComputeAwaitTimeout returns how long the streams in d.Await may take to settle.
func (d Decision) ComputeAwaitTimeout(current *state.State) time.Duration {
	var drainTime time.Duration
	for _, id := range d.Await {
		for _, stream := range current.ListStreamsWithID(id) {
			// The marker that confirms a generation follows any burst that preceded it.
			drainTime = max(drainTime, stream.Burst())
			if stream.IsDeleted {
				drainTime = max(drainTime, computeDrainTimeout(stream))
			}
		}
	}
	return settleTimeout + drainTime
}

// Decide answers request. An error that the client caused is an *api.Problem.
// A create or update that takes several commands is refused before the first one.
func Decide(in Input, request Request) (Decision, error) {
	if _, isBootstrap := request.(Bootstrap); !isBootstrap && !in.State.HasTopology() {
		return Decision{}, api.NewProblem(api.ProblemNoQuorum, "the cluster has no topology yet")
	}
	decision, err := request.decide(in)
	if in.isCancelled() { // The searches have given up, so a refusal may be wrong.
		return Decision{}, in.GetCancellation()
	}
	if decision.Command != nil {
		decision.Command.TopologyVersion = in.State.TopologyVersion()
		if changes := decision.Command.Streams; len(changes) > 0 {
			decision.Command.Precondition = newStreamPrecondition(in.State, changes)
			in.addRatePrecondition(decision.Command)
		}
		scope.AddAudiences(in.State, decision.Command)
		if decision.requesterID != "" && decision.Retry != nil && !in.isSimulated {
			if decision.Claim, err = in.simulateRemainder(decision); err != nil {
				return Decision{}, err
			}
		}
	}
	return decision, err
}

func (in Input) isCancelled() bool { return in.GetCancellation != nil && in.GetCancellation() != nil }

// retriedRequest carries what earlier decisions on a request have found.
type retriedRequest struct {
	request          Request
	retryCount       int
	clearedPlan      *plan.Plan
	topologyVersion  uint64
	awaitedDeletions []uint32
}

func (in Input) newRetry(request Request, clearedPlan *plan.Plan) Request {
	return retriedRequest{request, in.retryCount + 1, clearedPlan, in.State.TopologyVersion(), in.awaitedDeletions}
}

func (r retriedRequest) decide(in Input) (Decision, error) {
	in.retryCount, in.awaitedDeletions = r.retryCount, r.awaitedDeletions
	if r.topologyVersion == in.State.TopologyVersion() {
		in.clearedPlan = r.clearedPlan
	}
	return r.request.decide(in)
}

// CommandFunc is a request that another package decides. It returns nil if there is nothing to change.
type CommandFunc func(Input) *state.Command

func (f CommandFunc) decide(in Input) (Decision, error) { return Decision{Command: f(in)}, nil }

// RecordEvent appends to the event log.
type RecordEvent struct {
	Kind             api.EventKind
	Subject, Message string
}

func (r RecordEvent) decide(in Input) (Decision, error) {
	return commitWithEvent(state.Command{}, in.newEvent(r.Kind, r.Subject, "%s", r.Message)), nil
}

func (in Input) newEvent(kind api.EventKind, subject, format string, arguments ...any) api.Event {
	return api.Event{Time: in.Now.UTC(), Kind: kind, Actor: in.Actor, Subject: subject, Message: fmt.Sprintf(format, arguments...)}
}

func commitWithEvent(command state.Command, event api.Event) Decision {
	command.Events = append(command.Events, event)
	return Decision{Command: &command}
}

func commitChanges(changes ...state.StreamChange) Decision {
	if len(changes) == 0 {
		return Decision{}
	}
	return Decision{Command: &state.Command{Streams: changes}}
}

func newInvalidProblem(format string, arguments ...any) error {
	return api.NewProblem(api.ProblemInvalid, format, arguments...)
}
