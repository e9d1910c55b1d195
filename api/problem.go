package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

// ProblemType is the URI that identifies a class of error.
type ProblemType string

// Problem types.
const (
	ProblemMalformed        ProblemType = "urn:treecast:problem:malformed-request"
	ProblemUnauthenticated  ProblemType = "urn:treecast:problem:unauthenticated"
	ProblemForbidden        ProblemType = "urn:treecast:problem:forbidden"
	ProblemNotFound         ProblemType = "urn:treecast:problem:not-found"
	ProblemMethodNotAllowed ProblemType = "urn:treecast:problem:method-not-allowed"
	ProblemRefused          ProblemType = "urn:treecast:problem:refused"
	ProblemConflict         ProblemType = "urn:treecast:problem:id-conflict"
	ProblemAddressInUse     ProblemType = "urn:treecast:problem:address-in-use"
	ProblemStaleVersion     ProblemType = "urn:treecast:problem:stale-version"
	ProblemPrecondition     ProblemType = "urn:treecast:problem:precondition-failed"
	ProblemAttemptExpired   ProblemType = "urn:treecast:problem:attempt-expired"
	ProblemTooLarge         ProblemType = "urn:treecast:problem:request-too-large"
	ProblemInvalid          ProblemType = "urn:treecast:problem:invalid-request"
	ProblemRateLimited      ProblemType = "urn:treecast:problem:rate-limited"
	ProblemInternal         ProblemType = "urn:treecast:problem:internal-error"
	ProblemNoQuorum         ProblemType = "urn:treecast:problem:no-quorum"
	ProblemUnknownOutcome   ProblemType = "urn:treecast:problem:outcome-unknown"
	ProblemOverloaded       ProblemType = "urn:treecast:problem:overloaded"
)

var problemTemplates = map[ProblemType]Problem{
	ProblemMalformed:        {Status: http.StatusBadRequest, Title: "Malformed request"},
	ProblemUnauthenticated:  {Status: http.StatusUnauthorized, Title: "Missing or unknown credentials"},
	ProblemForbidden:        {Status: http.StatusForbidden, Title: "Operation not permitted"},
	ProblemNotFound:         {Status: http.StatusNotFound, Title: "Not found"},
	ProblemMethodNotAllowed: {Status: http.StatusMethodNotAllowed, Title: "Method not allowed"},
	ProblemRefused:          {Status: http.StatusConflict, Title: "Refused by admission control"},
	ProblemConflict:         {Status: http.StatusConflict, Title: "The id has another specification"},
	ProblemAddressInUse:     {Status: http.StatusConflict, Title: "The address is in use"},
	ProblemStaleVersion:     {Status: http.StatusConflict, Title: "The change is based on a stale version"},
	ProblemPrecondition:     {Status: http.StatusPreconditionFailed, Title: "If-Match does not match"},
	ProblemAttemptExpired:   {Status: http.StatusPreconditionRequired, Title: "The attempt has expired"},
	ProblemTooLarge:         {Status: http.StatusRequestEntityTooLarge, Title: "Request too large"},
	ProblemInvalid:          {Status: http.StatusUnprocessableEntity, Title: "Invalid request"},
	ProblemRateLimited:      {Status: http.StatusTooManyRequests, Title: "Request rate limit exceeded"},
	ProblemInternal:         {Status: http.StatusInternalServerError, Title: "Internal error"},
	ProblemNoQuorum:         {Status: http.StatusServiceUnavailable, Title: "No manager quorum"},
	ProblemUnknownOutcome:   {Status: http.StatusServiceUnavailable, Title: "Outcome unknown"},
	ProblemOverloaded:       {Status: http.StatusServiceUnavailable, Title: "Manager overloaded"},
}

// Problem is an RFC 9457 problem document: the body of every error response.
type Problem struct {
	Type   ProblemType `json:"type"`
	Title  string      `json:"title"`
	Status int         `json:"status"`
	Detail string      `json:"detail"`
	// StreamID names the stream that has made a change of many streams fail.
	StreamID string `json:"stream_id,omitempty"`
	// Refusal is set when admission control refuses a stream.
	Refusal *Refusal `json:"refusal,omitempty"`
}

// Refusal explains what blocks a request.
type Refusal struct {
	// Reason is "capacity", "exposed", "delay", "gap", "latency", "unreachable" or "address-in-use".
	Reason string `json:"reason"`
	// Message is the cause alone. The problem's Detail adds the times and remedies that the other fields hold.
	Message string `json:"message,omitempty"`
	// Link is the id of the link that lacks capacity, in the direction From to To.
	Link string `json:"link,omitempty"`
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	// Node, in place of Link, is the id of the node that lacks throughput.
	Node string `json:"node,omitempty"`
	// Failure is the node, link or risk group whose failure cannot be covered.
	Failure      string `json:"failure,omitempty"`
	ShortfallBps int64  `json:"shortfall_bps,omitempty"`
	// BlockingStreams hold the capacity of Link or Node under Failure, highest rate first.
	BlockingStreams []string `json:"blocking_streams,omitempty"`
	// Receivers are the receivers of the request that cause the refusal.
	Receivers []string `json:"receivers,omitempty"`
	// MaxRateMbps is the highest rate that was found to fit, or zero.
	MaxRateMbps float64 `json:"max_rate_mbps"`
	// MinLatencyMs is the lowest max_latency_ms that was found to fit.
	MinLatencyMs float64 `json:"min_latency_ms,omitempty"`
	// ConflictAt is when the capacity is lacking, if bookings are involved.
	ConflictAt time.Time `json:"conflict_at,omitzero" required:"false"`
	// MarginOnly means that the request conflicts only with the margins that surround each booking.
	MarginOnly bool `json:"margin_only,omitempty"`
	// LatestEndAt is the latest end_at that was found to fit, with the same start.
	LatestEndAt time.Time `json:"latest_end_at,omitzero" required:"false"`
	// PreemptibleStreams, unless empty, are the streams that the request would displace with QueryPreempt and the priority PreemptPriority.
	PreemptibleStreams []string `json:"preemptible_streams,omitempty"`
	PreemptPriority    int      `json:"preempt_priority,omitempty"`
	// NearestStartAt is the nearest start_at that was found to fit, with the same duration.
	NearestStartAt time.Time `json:"nearest_start_at,omitzero" required:"false"`
}

// NewProblem returns a Problem with the status and title of problemType and a formatted detail.
func NewProblem(problemType ProblemType, format string, arguments ...any) *Problem {
	problem := problemTemplates[problemType]
	problem.Type = problemType
	problem.Detail = fmt.Sprintf(format, arguments...)
	return &problem
}

// IsProblem reports whether err wraps a Problem of problemType.
func IsProblem(err error, problemType ProblemType) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Type == problemType
}

// Error returns the detail.
func (p *Problem) Error() string { return p.Detail }

// IsRetryable reports whether the same request may succeed later.
func (p *Problem) IsRetryable() bool {
	return p.Status == http.StatusServiceUnavailable || p.Status == http.StatusTooManyRequests
}

// GetStatus returns the HTTP status code.
func (p *Problem) GetStatus() int { return p.Status }

// ContentType returns ProblemContentType for any negotiated media type.
func (*Problem) ContentType(string) string { return ProblemContentType }
