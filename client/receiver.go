package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/native"
)

// DiscontinuityError marks a position in a stream at which messages are or may be
// missing. The Receiver stays usable.
type DiscontinuityError struct {
	Reason api.DiscontinuityReason
}

func (e *DiscontinuityError) Error() string { return fmt.Sprintf("discontinuity (%s)", e.Reason) }

// Receiver reads the messages of a stream from a receiving gateway. Only Close is safe for concurrent use.
type Receiver struct {
	connection frameSource
	connect    func() (frameSource, error)
	ctx        context.Context
	cancel     context.CancelFunc
	// getNativeInput asks the managers.
	getNativeInput func(context.Context) api.InputStatus
	phase          transmissionPhase
	finishes       finishTracker
	// current follows the latest end, and ended, which is nil before the first end, precedes it.
	current reception
	ended   *reception
	// mayHaveMissedEnd is set if the latest result was a discontinuity that can include the end of a transmission.
	mayHaveMissedEnd bool
	// pendingFrame is set while another goroutine reads the next frame.
	pendingFrame chan frame
}

// frameSource is a receiver's connection to the one or two gateways of its site.
type frameSource interface {
	readFrame() (native.FrameType, []byte, error)
	hasFrame() bool
	disconnect()
}

// OpenReceiver attaches to a stream at site, which may be empty if the stream has
// one receiver. The Receiver gets every message that is sent after OpenReceiver
// returns, and closes when ctx ends. At a site with two gateways it reads from both,
// so it misses nothing when one of them fails.
func (c *Client) OpenReceiver(ctx context.Context, id, site string) (*Receiver, error) {
	ctx, cancel := context.WithCancel(ctx)
	createTicket := func(ctx context.Context) (api.Ticket, error) {
		return c.CreateTicket(ctx, id, api.TicketRequest{Direction: api.DirectionReceive, Site: site})
	}
	connect := func() (frameSource, error) {
		switch ticket, err := createTicket(ctx); {
		case err != nil:
			return nil, err
		case ticket.Partner != nil:
			return c.connectPair(ctx, ticket, createTicket)
		default:
			return c.connectWithTicket(ctx, ticket)
		}
	}
	receiver := &Receiver{connect: connect, ctx: ctx, cancel: cancel}
	receiver.getNativeInput = func(ctx context.Context) api.InputStatus { return selectNativeInput(c.GetStream(ctx, id)) }
	var err error
	if receiver.connection, err = connect(); err != nil {
		cancel()
		return nil, err
	}
	status := receiver.getNativeInput(ctx)
	if receiver.finishes.accept(status.LastFinish); status.HasFinished {
		receiver.phase = afterTransmission
	}
	return receiver, nil
}

// Receive waits for the next message, which is valid until the next call. It
// returns io.EOF when a sender has finished, and a *DiscontinuityError in place of
// missing messages. After either, the next call continues with the stream. A broken
// connection is reopened and reported as a discontinuity. io.EOF also follows the
// discontinuity of a transmission that a restart of the source gateway has cut off.
// VerifyTransmission tells whether a discontinuity has cost any message.
func (r *Receiver) Receive() ([]byte, error) {
	next := r.waitForFrame()
	switch r.mayHaveMissedEnd = next.err != nil; {
	case next.err != nil:
		r.current.mayBeIncomplete = true
		return nil, convertToUnexpectedEOF(r.reconnect(next.err))
	case next.frameType == native.FrameEnd:
		r.endReception(next.finish)
		return nil, io.EOF
	case next.frameType == native.FrameDiscontinuity:
		reason := api.DiscontinuityReason(next.payload)
		r.current.mayBeIncomplete = true
		if r.mayHaveMissedEnd = reason != api.DiscontinuitySenderAbort; !r.mayHaveMissedEnd {
			r.phase = beforeTransmission
		} else if reason == api.DiscontinuityLoss {
			r.phase = midTransmission
		}
		return nil, &DiscontinuityError{Reason: reason}
	default:
		r.phase = midTransmission
		native.UpdateChecksum(&r.current.checksum, next.payload)
		return next.payload, nil
	}
}

// endReception takes the managers' latest end if they have reported this one, and otherwise nil.
func (r *Receiver) endReception(reported *api.Finish) {
	r.current.finishes = r.finishes
	if r.current.finishes.laterCount++; reported == nil {
		r.finishes = r.current.finishes
	} else {
		r.finishes.accept(*reported)
	}
	r.phase, r.ended, r.current = afterTransmission, new(r.current), reception{mayBeIncomplete: reported != nil}
}

// IsReady reports whether Receive can return without waiting. A caller that
// buffers its output flushes when it is false.
func (r *Receiver) IsReady() bool { return r.pendingFrame == nil && r.connection.hasFrame() }

// Close ends the connection.
func (r *Receiver) Close() { r.cancel() }

// convertToUnexpectedEOF keeps a connection that ends during its handshake from looking like a finished transmission.
func convertToUnexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", err.Error(), io.ErrUnexpectedEOF)
	}
	return err
}

func (r *Receiver) reconnect(cause error) error {
	if r.ctx.Err() != nil {
		return cause
	}
	r.connection.disconnect()
	connection, err := r.connect()
	if err != nil {
		return fmt.Errorf("%w; reconnect: %w", cause, err)
	}
	r.connection = connection
	return &DiscontinuityError{Reason: api.DiscontinuityReconnect}
}
