package client

import (
	"context"
	"net/http"
)

// WithStaleAnswerCallback returns a copy of c that calls callback before it returns a report
// that may be out of date, because no replica that it reaches has a leader.
func (c *Client) WithStaleAnswerCallback(callback func()) *Client {
	derived := *c
	derived.onStaleAnswer = callback
	return &derived
}

// replaceStaleAnswer asks each replica but the one at staleIndex once. It returns the first current answer, or else stale.
func (c *Client) replaceStaleAnswer(ctx context.Context, staleIndex int64, target string, stale attemptResult) attemptResult {
	for offset := 1; offset < len(c.baseURLs) && c.retryTimeout > 0; offset++ {
		index := (staleIndex + int64(offset)) % int64(len(c.baseURLs))
		result := c.sendAttempt(ctx, c.transport, http.MethodGet, c.baseURLs[index]+target, nil, nil)
		if !result.isStale && (result.err == nil || !isRetryable(result.err, true)) {
			c.replicaIndex.CompareAndSwap(staleIndex, index)
			return result
		}
	}
	if c.onStaleAnswer != nil {
		c.onStaleAnswer()
	}
	return stale
}
