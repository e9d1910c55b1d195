package schedule

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	openRetryInterval = 500 * time.Millisecond
	// PendingRetryInterval is the time between two attempts at what another goroutine completes.
	PendingRetryInterval = 5 * time.Millisecond
)

type closer interface{ Close() }

// Endpoint is an Input or an Output. It outlives its stream if another one needs the same URL.
type Endpoint[T closer, Adapter any] struct {
	Handle T
	IsOpen bool
	// info is the handle's copy of its current stream's.
	info *driver.StreamInfo
	// Adapter connects handle to the event loop: the poller of an input, or the queue of a pooled output.
	Adapter Adapter
}

// Binding is one stream's interval in the schedule of an address. It has the endpoint while its access is granted.
type Binding[T closer, Adapter, Owner any] struct {
	Endpoint[T, Adapter]
	// Access and holder are the results of decideAccess at the latest reconcile.
	Access access
	Holder *Binding[T, Adapter, Owner]
	// IsOver is set while the stream has no more use for the address, and IsRemoved if it never will.
	IsOver, IsRemoved bool
	// IsStandby keeps the endpoint closed, because the site's other gateway has its connection.
	IsStandby bool
	// TakeRank is above that of each output interval that this one displaces. CutRank is the rank in effect, which is lower until the take cuts.
	TakeRank, CutRank uint64
	// isTailTaken is set once a take has displaced the stream after its end.
	isTailTaken bool

	Stream *pipeline.Stream
	// Owner is the pipeline's state for this interval.
	Owner Owner
	// Rivals holds the other intervals of the schedule.
	Rivals   []*Binding[T, Adapter, Owner]
	URL      string
	Address  endpoint.Endpoint
	OpenWith func(driver.Driver, monotime.Time, *driver.StreamInfo, endpoint.Endpoint) (T, error)
	// BeforeClose, if set, gets an endpoint that passes to no other stream.
	BeforeClose func(T)
	// ActivateOwner makes the next step visit owner.
	ActivateOwner func()

	redactedURL string
	OpenErr     error
	retryAt     monotime.Time
	// SampledDropCount is the endpoint's count of drops at the history's latest sample.
	SampledDropCount uint64
}

// Remove takes b out of its schedule at the next reconcile.
func (b *Binding[T, Adapter, Owner]) Remove() { b.IsOver, b.IsRemoved = true, true }

// NeedsEndpoint reports whether the endpoint must be open.
func (b *Binding[T, Adapter, Owner]) NeedsEndpoint() bool {
	return b.Access == AccessGranted && !b.IsStandby
}

// IsWaiting reports whether another stream has the address.
func (b *Binding[T, Adapter, Owner]) IsWaiting() bool {
	return b.Access == AccessQueued || b.Access == AccessDisplaced
}

// GetRedactedURL caches its result, because redaction is too slow for each measurement on the event loop.
func (b *Binding[T, Adapter, Owner]) GetRedactedURL() string {
	if b.redactedURL == "" {
		b.redactedURL = b.Address.String()
	}
	return b.redactedURL
}

// EnsureOpen opens the endpoint if an attempt is due, and returns the time of the next attempt.
func (b *Binding[T, Adapter, Owner]) EnsureOpen(now monotime.Time) monotime.Time {
	// A URL without a scheme did not parse: it comes from a newer manager.
	if b.IsOpen || b.Address.Scheme == "" || !b.NeedsEndpoint() || b.Stream.Env.IsHeld {
		return monotime.Never
	}
	if now >= b.retryAt {
		b.retryAt = b.attemptOpen(now)
	}
	return b.retryAt
}

func (b *Binding[T, Adapter, Owner]) attemptOpen(now monotime.Time) (retryAt monotime.Time) {
	switch err := b.openHandle(now); {
	case err == nil:
		if b.OpenErr != nil {
			b.Stream.Logger.Info("endpoint is open", "url", b.Address.String())
		}
		b.IsOpen, b.OpenErr = true, nil
		return monotime.Never
	case errors.Is(err, driver.ErrPending):
		return now.Add(PendingRetryInterval)
	default:
		if b.OpenErr == nil {
			b.Stream.Logger.Warn("cannot open endpoint, retrying", "url", b.Address.String(), "error", err)
		}
		b.OpenErr = fmt.Errorf("open %s: %w", b.Address, err)
		return now.Add(openRetryInterval)
	}
}

func (b *Binding[T, Adapter, Owner]) openHandle(now monotime.Time) (err error) {
	driver := b.Stream.Env.Options.Drivers[b.Address.Scheme]
	if driver == nil {
		return fmt.Errorf("this gateway does not support the scheme %s", b.Address.Scheme)
	}
	b.info = new(b.Stream.Info)
	b.Handle, err = b.OpenWith(driver, now, b.info, b.Address)
	return err
}

func (b *Binding[T, Adapter, Owner]) close() {
	if b.IsOpen {
		if b.BeforeClose != nil {
			b.BeforeClose(b.Handle)
		}
		b.Handle.Close()
	}
	b.Endpoint, b.OpenErr, b.retryAt = Endpoint[T, Adapter]{}, nil, 0
}

// Access is what a binding may do with its address.
type access uint8

const (
	// accessNone follows the end of the interval.
	accessNone access = iota
	// AccessGranted lets the stream use the address.
	AccessGranted
	// AccessQueued means that an earlier interval is not over. The messages for an output wait.
	AccessQueued
	// AccessDisplaced means that a concurrent interval has the output. The messages for it are discarded.
	AccessDisplaced
)
