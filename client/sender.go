package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/native"
)

// Sender writes messages to a stream through its source gateway. Send and
// Finish must not be called concurrently.
type Sender struct {
	connection *gatewayConnection
	// done is closed when err is set: nil if the gateway confirmed the end.
	done chan struct{}
	err  error

	// Send waits while totalCost has reached creditLimit. creditGranted signals a higher limit.
	totalCost     uint64
	creditLimit   atomic.Uint64
	creditGranted chan struct{}
}

// OpenSender waits until a stream without an input URL is active, and becomes its
// sender. The Sender closes when ctx ends.
func (c *Client) OpenSender(ctx context.Context, id string) (*Sender, error) {
	if _, err := c.WaitUntilActive(ctx, id); err != nil {
		return nil, err
	}
	ticket, err := c.CreateTicket(ctx, id, api.TicketRequest{Direction: api.DirectionSend})
	if err != nil {
		return nil, err
	}
	connection, err := c.connectWithTicket(ctx, ticket, native.CreditHeader)
	if err != nil {
		return nil, err
	}
	sender := &Sender{connection: connection, done: make(chan struct{}), creditGranted: make(chan struct{}, 1)}
	go func() {
		sender.err = sender.readCredits()
		close(sender.done)
		connection.close()
	}()
	return sender, nil
}

// readCredits returns at the gateway's last frame, which confirms the end or gives an error.
func (s *Sender) readCredits() error {
	for {
		frameType, payload, err := s.connection.readFrame()
		if err != nil || frameType != native.FrameCredit {
			return err
		}
		s.creditLimit.Store(binary.BigEndian.Uint64(payload))
		select {
		case s.creditGranted <- struct{}{}:
		default:
		}
	}
}

// Send writes messages of 1 to api.MaxMessageSize bytes each. It blocks while the
// sender is ahead of the stream's rate. One call with many messages is faster than many calls.
func (s *Sender) Send(messages ...[]byte) error {
	for index, message := range messages {
		if err := native.ValidateFrame(native.FrameMessage, len(message)); err != nil {
			return fmt.Errorf("messages[%d]: %w", index, err)
		}
	}
	var err error
	for index := 0; index < len(messages) && err == nil; index++ {
		err = s.writeMessage(messages[index])
	}
	return s.flush(err)
}

// Finish tells the receivers that the transmission is complete. It returns when
// the stream holds every message, and closes the Sender.
func (s *Sender) Finish() error {
	if err := s.flush(s.connection.writer.WriteFrame(native.FrameEnd, nil)); err != nil {
		return err
	}
	return s.Err()
}

// Done is closed when the connection has ended.
func (s *Sender) Done() <-chan struct{} { return s.done }

// Err waits for Done and returns why the connection ended, or nil if Finish ended it.
func (s *Sender) Err() error {
	<-s.done
	return s.err
}

// Close ends the connection. Unless Finish has succeeded, the gateway discards the messages
// that are ahead of the stream's rate, and the receivers get a discontinuity.
func (s *Sender) Close() { s.connection.close() }

// writeMessage waits for credit, and buffers the message.
func (s *Sender) writeMessage(message []byte) error {
	for s.connection.usesCredit && s.totalCost >= s.creditLimit.Load() {
		if err := s.connection.writer.Flush(); err != nil {
			return err
		}
		select {
		case <-s.creditGranted:
		case <-s.done:
			return net.ErrClosed
		}
	}
	s.totalCost += native.ComputeMessageCost(message)
	return s.connection.writer.WriteFrame(native.FrameMessage, message)
}

// flush sends the buffered frames. writeErr is the result of buffering them.
func (s *Sender) flush(writeErr error) error {
	if err := cmp.Or(writeErr, s.connection.writer.Flush()); err != nil {
		return cmp.Or(s.Err(), err) // the gateway's last frame explains a failed write
	}
	return nil
}
