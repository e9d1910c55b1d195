package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// ErrOutcomeUnknown is wrapped by the error of a change if one of its attempts may have
// been committed or may still be, whatever the response to the last attempt was.
var ErrOutcomeUnknown = errors.New("the outcome of an attempt is unknown")

const (
	minRetryDelay   = 10 * time.Millisecond
	maxRetryDelay   = 100 * time.Millisecond
	maxProblemBytes = 1 << 20
)

// request is one call of an API route.
type request struct {
	route api.Route
	id    string
	query url.Values
	// body is encoded as JSON unless it is nil.
	body any
	// isSlow starts the retry timeout when the first attempt with an unknown outcome ends, because that alone may take longer.
	isSlow bool
}

// callJSON sends a request and decodes its JSON response.
func callJSON[Response any](ctx context.Context, c *Client, call request) (Response, error) {
	var response Response
	data, err := c.sendRequest(ctx, call)
	if err != nil {
		return response, err
	}
	if err := json.Unmarshal(data, &response); err != nil {
		return response, fmt.Errorf("decode response of %s %s: %w", call.route.Method, call.route.Path, err)
	}
	return response, nil
}

// sendRequest repeats a request until it has a final response, and returns the response body.
func (c *Client) sendRequest(ctx context.Context, call request) ([]byte, error) {
	var body []byte
	if call.body != nil {
		var err error
		if body, err = json.Marshal(call.body); err != nil {
			return nil, api.NewProblem(api.ProblemMalformed, "encode request: %v", err)
		}
	}
	deadline := time.Now().Add(c.retryTimeout)
	target := c.formatTarget(call)
	sender := &fence.Sender{Transport: c.transport, LeaderClock: c.leaderClock}
	transport, header := http.RoundTripper(c.transport), http.Header{}
	if call.route.Method != http.MethodGet {
		transport = sender
		header.Set(api.HeaderIdempotencyKey, rand.Text())
	}
	isOutcomeUnknown := false
	var lastProblem error
	for attemptCount, delay := 1, minRetryDelay; ; attemptCount, delay = attemptCount+1, min(2*delay, maxRetryDelay) {
		index := c.replicaIndex.Load()
		result := c.sendAttempt(ctx, transport, call.route.Method, c.baseURLs[index]+target, header, body)
		if result.isStale {
			result = c.replaceStaleAnswer(ctx, index, target, result)
		}
		if result.err == nil {
			return result.body, nil
		}
		if call.isSlow && result.isOutcomeUnknown && !isOutcomeUnknown {
			deadline = time.Now().Add(c.retryTimeout)
		}
		isOutcomeUnknown = isOutcomeUnknown || (result.isOutcomeUnknown && call.route.Method != http.MethodGet)
		err := result.err
		if _, isProblem := errors.AsType[*api.Problem](err); isProblem {
			lastProblem = err
		} else if lastProblem != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w after: %w", ctx.Err(), lastProblem)
		}
		if isRetryable(err, attemptCount < len(c.baseURLs)) {
			c.replicaIndex.CompareAndSwap(index, (index+1)%int64(len(c.baseURLs)))
			if err = waitForRetry(ctx, pki.RoleManager, delay, deadline, err); err == nil {
				continue
			}
		}
		if isOutcomeUnknown {
			_ = sender.WaitForExpiry(ctx) // If ctx ends first, ErrOutcomeUnknown covers the attempt.
			err = markOutcomeUnknown(err)
		}
		return nil, err
	}
}

// markOutcomeUnknown replaces a problem whose type states that the request had no effect, because that holds only for the last attempt.
func markOutcomeUnknown(err error) error {
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.IsRetryable() {
		*problem = *api.NewProblem(api.ProblemUnknownOutcome, "%s", problem.Detail)
	}
	return fmt.Errorf("%w (%w)", err, ErrOutcomeUnknown)
}

// formatTarget returns the path and the query of a request.
func (c *Client) formatTarget(call request) string {
	query := url.Values{}
	maps.Copy(query, call.query)
	if isRead := call.route.Method == http.MethodGet; isRead && c.isStale {
		query.Set(api.QueryStale, "true")
	} else if !isRead && c.isDryRun {
		query.Set(api.QueryDryRun, "true")
	}
	if len(query) == 0 {
		return call.route.FormatPath(call.id)
	}
	return call.route.FormatPath(call.id) + "?" + query.Encode()
}

// isRetryable reports whether another attempt can succeed after err.
func isRetryable(err error, hasUntriedReplica bool) bool {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.IsRetryable()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted || hasUntriedReplica
}

// waitForRetry sleeps for delay. If deadline or ctx forbids a retry, it returns an error that wraps cause.
// serverRole is the role of the node that the request is for.
func waitForRetry(ctx context.Context, serverRole pki.Role, delay time.Duration, deadline time.Time, cause error) error {
	if time.Until(deadline) < delay {
		return fmt.Errorf("no %s completed the request: %w", serverRole, cause)
	}
	err := ctxtime.Sleep(ctx, delay)
	if err != nil && !errors.Is(cause, err) {
		return fmt.Errorf("%w after: %w", err, cause)
	}
	if _, hasProblem := errors.AsType[*api.Problem](cause); err != nil && hasProblem {
		return cause
	}
	return err
}

type attemptResult struct {
	body []byte
	err  error
	// isOutcomeUnknown is true if a manager may have executed the request despite err.
	isOutcomeUnknown bool
	// isStale is true for a final answer with api.HeaderStale.
	isStale bool
}

// sendAttempt sends one HTTP request. It follows no redirect, so the token reaches only a manager.
func (c *Client) sendAttempt(ctx context.Context, transport http.RoundTripper, method, target string, header http.Header, body []byte) attemptResult {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	httpRequest, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return attemptResult{err: err}
	}
	maps.Copy(httpRequest.Header, header)
	httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	if c.ifMatch != "" {
		httpRequest.Header.Set("If-Match", c.ifMatch)
	}
	if body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	response, err := transport.RoundTrip(httpRequest)
	if err != nil {
		mayBeExecuted := isConnected.Load() && !api.IsProblem(err, api.ProblemNoQuorum)
		return attemptResult{err: fmt.Errorf("manager at %s: %w", httpRequest.Host, err), isOutcomeUnknown: mayBeExecuted}
	}
	defer response.Body.Close()
	c.leaderClock.AddSample(response.Header)
	isError := response.StatusCode >= http.StatusMultipleChoices
	var reader io.Reader = response.Body
	if isError {
		reader = io.LimitReader(reader, maxProblemBytes)
	}
	data, err := io.ReadAll(reader)
	if err != nil {
		return attemptResult{err: fmt.Errorf("read response of manager at %s: %w", httpRequest.Host, err), isOutcomeUnknown: true}
	}
	isStale := response.Header.Get(api.HeaderStale) != ""
	if isError {
		problem := decodeProblem(response, data)
		mayBeExecuted := problem.Type == api.ProblemUnknownOutcome || problem.Type == api.ProblemInternal
		return attemptResult{err: problem, isOutcomeUnknown: mayBeExecuted, isStale: isStale && !problem.IsRetryable()}
	}
	return attemptResult{body: data, isStale: isStale}
}

// decodeProblem returns the problem document of an error response, or one that states only its status.
func decodeProblem(response *http.Response, body []byte) *api.Problem {
	problem := &api.Problem{}
	if err := json.Unmarshal(body, problem); err != nil || problem.Detail == "" {
		problem = &api.Problem{Type: "about:blank", Detail: "unexpected response status " + response.Status}
	}
	problem.Status = response.StatusCode
	return problem
}

// callDelete sends a DELETE request. If a retry finds nothing to delete after an attempt
// with an unknown outcome, the call succeeds and returns fallback.
func callDelete[Response any](ctx context.Context, c *Client, call request, fallback Response) (Response, error) {
	response, err := callJSON[Response](ctx, c, call)
	if api.IsProblem(err, api.ProblemNotFound) && errors.Is(err, ErrOutcomeUnknown) {
		return fallback, nil
	}
	return response, err
}
