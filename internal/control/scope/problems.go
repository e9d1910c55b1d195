package scope

import (
	"fmt"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
)

// RedactProblem returns the problem that the token may read. It keeps a detail
// that follows from the request or from the managers alone, and writes any other anew.
func (s *Scope) RedactProblem(current *state.State, problem *api.Problem) *api.Problem {
	if !s.IsSelective() {
		return problem
	}
	redacted := s.rewriteProblem(current, problem)
	if redacted != problem && problem.StreamID != "" { // The request has named or selected that stream.
		redacted.StreamID = problem.StreamID
		redacted.Detail = "stream " + problem.StreamID + ": " + redacted.Detail
		if redacted.Refusal != nil {
			redacted.Refusal.Message = "stream " + problem.StreamID + ": " + redacted.Refusal.Message
		}
	}
	return redacted
}

func (s *Scope) rewriteProblem(current *state.State, problem *api.Problem) *api.Problem {
	if problem.Refusal != nil {
		return s.redactRefusal(current, problem)
	}
	switch problem.Type {
	case api.ProblemMalformed, api.ProblemUnauthenticated, api.ProblemForbidden, api.ProblemNotFound, api.ProblemConflict, api.ProblemStaleVersion,
		api.ProblemPrecondition, api.ProblemTooLarge, api.ProblemInvalid, api.ProblemRateLimited, api.ProblemNoQuorum, api.ProblemAttemptExpired:
		return problem
	case api.ProblemAddressInUse:
		return api.NewProblem(problem.Type, "%s", refusalCauses["address-in-use"])
	case api.ProblemUnknownOutcome:
		return api.NewProblem(problem.Type, "the request may have taken effect and is safe to retry")
	case api.ProblemOverloaded:
		return api.NewProblem(problem.Type, "the request has to wait for other changes; retry later")
	}
	return api.NewProblem(problem.Type, "%s; the cause is outside the token's scope", strings.ToLower(problem.Title))
}

// refusalCauses is keyed by api.Refusal.Reason.
var refusalCauses = map[string]string{
	"capacity":       "the network lacks the capacity",
	"exposed":        "no plan covers every single failure",
	"delay":          "no plan meets max_delay_ms",
	"gap":            "no plan fails over in time",
	"latency":        "no plan meets max_latency_ms",
	"unreachable":    "no path reaches a receiver",
	"address-in-use": "the address or the port of an input or an output is in use",
}

func (s *Scope) redactRefusal(current *state.State, problem *api.Problem) *api.Problem {
	full := problem.Refusal
	refusal := &api.Refusal{
		Reason: full.Reason, Message: refusalCauses[full.Reason], Receivers: s.SelectSites(full.Receivers),
		BlockingStreams: s.SelectStreamIDs(current, full.BlockingStreams), MaxRateMbps: full.MaxRateMbps, MinLatencyMs: full.MinLatencyMs,
		MarginOnly: full.MarginOnly, LatestEndAt: full.LatestEndAt, NearestStartAt: full.NearestStartAt,
	}
	if s.hasElement(full.Link) {
		refusal.Link, refusal.From, refusal.To = full.Link, full.From, full.To
		refusal.ShortfallBps = full.ShortfallBps
		refusal.Message += " on link " + full.Link
	}
	if s.hasElement(full.Node) {
		refusal.Node = full.Node
		refusal.ShortfallBps = full.ShortfallBps
		refusal.Message += " at node " + full.Node
	}
	if len(refusal.Receivers) > 0 {
		refusal.Message += " for " + idlist.Format(refusal.Receivers)
	}
	if s.allowsPriority(full.PreemptPriority) { // Admission suggests only streams that the token controls.
		refusal.PreemptibleStreams, refusal.PreemptPriority = full.PreemptibleStreams, full.PreemptPriority
	}
	redacted := api.NewProblem(problem.Type, "%s", describeRefusal(refusal))
	redacted.Refusal = refusal
	return redacted
}

func describeRefusal(refusal *api.Refusal) string {
	parts := []string{refusal.Message}
	addPart := func(isSet bool, format string, arguments ...any) {
		if isSet {
			parts = append(parts, fmt.Sprintf(format, arguments...))
		}
	}
	addPart(len(refusal.BlockingStreams) > 0, "it conflicts with %s", idlist.Format(refusal.BlockingStreams))
	addPart(refusal.MinLatencyMs > 0, "the lowest max_latency_ms that fits is %v", refusal.MinLatencyMs)
	addPart(!refusal.LatestEndAt.IsZero(), "the latest end that fits is %s", refusal.LatestEndAt.Format(time.RFC3339))
	addPart(!refusal.NearestStartAt.IsZero(), "a start at %s fits", refusal.NearestStartAt.Format(time.RFC3339))
	addPart(len(refusal.PreemptibleStreams) > 0, "with preempt and priority %d it would displace %s", refusal.PreemptPriority, idlist.Format(refusal.PreemptibleStreams))
	addPart(refusal.MaxRateMbps > 0, "rate_mbps %v would fit", refusal.MaxRateMbps)
	return strings.Join(parts, "; ")
}
