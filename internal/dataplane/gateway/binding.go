package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	openRetryInterval    = 500 * time.Millisecond
	pendingRetryInterval = 5 * time.Millisecond
)

type closer interface{ Close() }

// openEndpoint is an Input or an Output. It outlives its stream if another one needs the same URL.
type openEndpoint[T closer] struct {
	handle T
	isOpen bool
	// info is the handle's copy of its current stream's.
	info *StreamInfo
	// poller is set for an input, and queue for a PooledOutput.
	poller *inputPoller
	queue  *sendpool.Queue
}

// binding is one stream's interval in the schedule of an address. It has the endpoint while its access is granted.
type binding[T closer, Owner any] struct {
	openEndpoint[T]
	// access and holder are the results of decideAccess at the latest reconcile.
	access access
	holder *binding[T, Owner]
	// isOver is set while the stream has no more use for the address, and isRemoved if it never will.
	isOver, isRemoved bool
	// isStandby keeps the endpoint closed, because the site's other gateway has its connection.
	isStandby bool
	// takeRank is above that of each output interval that this one displaces. cutRank is the rank in effect, which is lower until the take cuts.
	takeRank, cutRank uint64
	// isTailTaken is set once a take has displaced the stream after its end.
	isTailTaken bool

	stream *streamState
	// owner is the pipeline's state for this interval.
	owner Owner
	// rivals holds the other intervals of the schedule.
	rivals   []*binding[T, Owner]
	url      string
	address  endpoint.Endpoint
	openWith func(Driver, monotime.Time, *StreamInfo, endpoint.Endpoint) (T, error)
	// beforeClose, if set, gets an endpoint that passes to no other stream.
	beforeClose func(T)
	// activateOwner makes the next step visit owner.
	activateOwner func()

	redactedURL string
	openErr     error
	retryAt     monotime.Time
	// sampledDropCount is the endpoint's count of drops at the history's latest sample.
	sampledDropCount uint64
}

// remove takes b out of its schedule at the next reconcile.
func (b *binding[T, Owner]) remove() { b.isOver, b.isRemoved = true, true }

func (b *binding[T, Owner]) needsEndpoint() bool { return b.access == accessGranted && !b.isStandby }

// isWaiting reports whether another stream has the address.
func (b *binding[T, Owner]) isWaiting() bool {
	return b.access == accessQueued || b.access == accessDisplaced
}

// getRedactedURL caches its result, because redaction is too slow for each measurement on the event loop.
func (b *binding[T, Owner]) getRedactedURL() string {
	if b.redactedURL == "" {
		b.redactedURL = b.address.String()
	}
	return b.redactedURL
}

// ensureOpen opens the endpoint if an attempt is due, and returns the time of the next attempt.
func (b *binding[T, Owner]) ensureOpen(now monotime.Time) monotime.Time {
	// A URL without a scheme did not parse: it comes from a newer manager.
	if b.isOpen || b.address.Scheme == "" || !b.needsEndpoint() || b.stream.env.isHeld {
		return monotime.Never
	}
	if now >= b.retryAt {
		b.retryAt = b.attemptOpen(now)
	}
	return b.retryAt
}

func (b *binding[T, Owner]) attemptOpen(now monotime.Time) (retryAt monotime.Time) {
	switch err := b.openHandle(now); {
	case err == nil:
		if b.openErr != nil {
			b.stream.logger.Info("endpoint is open", "url", b.address.String())
		}
		b.isOpen, b.openErr = true, nil
		return monotime.Never
	case errors.Is(err, ErrPending):
		return now.Add(pendingRetryInterval)
	default:
		if b.openErr == nil {
			b.stream.logger.Warn("cannot open endpoint, retrying", "url", b.address.String(), "error", err)
		}
		b.openErr = fmt.Errorf("open %s: %w", b.address, err)
		return now.Add(openRetryInterval)
	}
}

func (b *binding[T, Owner]) openHandle(now monotime.Time) (err error) {
	driver := b.stream.env.options.Drivers[b.address.Scheme]
	if driver == nil {
		return fmt.Errorf("this gateway does not support the scheme %s", b.address.Scheme)
	}
	b.info = new(b.stream.info)
	b.handle, err = b.openWith(driver, now, b.info, b.address)
	return err
}

func (b *binding[T, Owner]) close() {
	if b.isOpen {
		if b.beforeClose != nil {
			b.beforeClose(b.handle)
		}
		b.handle.Close()
	}
	b.openEndpoint, b.openErr, b.retryAt = openEndpoint[T]{}, nil, 0
}

// access is what a binding may do with its address.
type access uint8

const (
	// accessNone follows the end of the interval.
	accessNone access = iota
	// accessGranted lets the stream use the address.
	accessGranted
	// accessQueued means that an earlier interval is not over. The messages for an output wait.
	accessQueued
	// accessDisplaced means that a concurrent interval has the output. The messages for it are discarded.
	accessDisplaced
)
