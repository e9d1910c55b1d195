package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	openRetryInterval    = 500 * time.Millisecond
	pendingRetryInterval = 5 * time.Millisecond
)

// binding ties a URL to its Input or Output, and retries opening it until that succeeds.
type binding[T interface{ Close() }] struct {
	// handle and isOpen share a cache line, because each message reads them.
	handle T
	isOpen bool

	url      string
	address  endpoint.Endpoint
	openWith func(Driver, monotime.Time, *StreamInfo, endpoint.Endpoint) (T, error)

	redactedURL string
	openErr     error
	retryAt     monotime.Time
	// dropCount counts the messages for an output that never reached its handle.
	dropCount uint64
	// sampledDropCount is the endpoint's count of drops at the history's latest sample. An output
	// reports a send error only once, so unreportedError keeps that sample's for the next measurement.
	sampledDropCount uint64
	unreportedError  string
	// refusedAt is the latest refusal of a RefusableOutput that the history has.
	refusedAt monotime.Time
	// backlog is set while an output waits for its peer.
	backlog *outputBacklog
	// isWaiting is set while an earlier booking needs the address.
	isWaiting bool
	// info is the handle's copy of the stream's, so that the handle can pass to another stream.
	info *StreamInfo
}

func newInputBinding(url string) *binding[Input] {
	address, err := endpoint.ParseInput(url)
	return &binding[Input]{url: url, address: address, openWith: Driver.OpenInput, openErr: err}
}

func newOutputBinding(url string) *binding[Output] {
	address, err := endpoint.ParseOutput(url)
	return &binding[Output]{url: url, address: address, openWith: Driver.OpenOutput, openErr: err}
}

func hasOutput(outputs []*binding[Output], url string) bool {
	return slices.ContainsFunc(outputs, func(output *binding[Output]) bool { return output.url == url })
}

// closeRemovedOutputs returns the outputs that are native or among urls, and closes the others.
func closeRemovedOutputs(outputs []*binding[Output], urls []string) []*binding[Output] {
	return slices.DeleteFunc(outputs, func(output *binding[Output]) bool {
		isRemoved := output.address.Scheme != endpoint.SchemeNative && !slices.Contains(urls, output.url)
		if isRemoved {
			output.close()
		}
		return isRemoved
	})
}

// getRedactedURL caches its result, because redaction is too slow for each measurement on the event loop.
func (b *binding[T]) getRedactedURL() string {
	if b.redactedURL == "" {
		b.redactedURL = b.address.String()
	}
	return b.redactedURL
}

// ensureOpen opens the endpoint if an attempt is due, and returns the time of the next attempt.
func (b *binding[T]) ensureOpen(now monotime.Time, owner *stream) monotime.Time {
	// A URL without a scheme did not parse: it comes from a newer manager.
	if b.isOpen || b.address.Scheme == "" || owner.gateway.isHeld || owner.isDeleted {
		return monotime.Never
	}
	if b.isWaiting {
		return monotime.Never
	}
	if now >= b.retryAt {
		b.retryAt = b.attemptOpen(now, owner)
	}
	return b.retryAt
}

func (b *binding[T]) attemptOpen(now monotime.Time, owner *stream) (retryAt monotime.Time) {
	switch err := b.openHandle(now, owner); {
	case err == nil:
		if b.openErr != nil {
			owner.logger.Info("endpoint is open", "url", b.address.String())
		}
		b.isOpen, b.openErr = true, nil
		return monotime.Never
	case errors.Is(err, ErrPending):
		return now.Add(pendingRetryInterval)
	default:
		if b.openErr == nil {
			owner.logger.Warn("cannot open endpoint, retrying", "url", b.address.String(), "error", err)
		}
		b.openErr = fmt.Errorf("open %s: %w", b.address, err)
		return now.Add(openRetryInterval)
	}
}

func (b *binding[T]) openHandle(now monotime.Time, owner *stream) (err error) {
	options := &owner.gateway.options
	driver := options.Drivers[b.address.Scheme]
	if driver == nil {
		return fmt.Errorf("this gateway does not support the scheme %s", b.address.Scheme)
	}
	b.info = new(owner.info)
	if b.handle, err = b.openWith(driver, now, b.info, b.address); err != nil {
		return err
	}
	if input, isAsync := any(b.handle).(AsyncInput); isAsync && options.Poller != nil {
		if err = input.SetPoller(options.Poller); err != nil {
			input.Close()
		}
	}
	return err
}

func (b *binding[T]) close() {
	if b.isOpen {
		b.handle.Close()
		b.isOpen = false
	}
}
