package client

import (
	"cmp"
	"context"
	"fmt"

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
}

// OpenSender waits until a stream without an input URL is active, and becomes its
// sender. The Sender closes when ctx ends.
func (c *Client) OpenSender(ctx context.Context, id string) (*Sender, error) {
	if _, err := c.WaitUntilActive(ctx, id); err != nil {
		return nil, err
	}
	connection, err := c.connectGateway(ctx, id, api.TicketRequest{Direction: api.DirectionSend})
	if err != nil {
		return nil, err
	}
	sender := &Sender{connection: connection, done: make(chan struct{})}
	go func() {
		_, _, sender.err = connection.readFrame() // the gateway sends one frame, its last
		close(sender.done)
		connection.close()
	}()
	return sender, nil
}

// Send writes messages of 1 to api.MaxMessageSize bytes each. It blocks while the
// sender is ahead of the stream's rate. One call with many messages is faster than many calls.
func (s *Sender) Send(messages ...[]byte) error {
	for index, message := range messages {
		if err := native.ValidateFrame(native.FrameMessage, len(message)); err != nil {
			return fmt.Errorf("messages[%d]: %w", index, err)
		}
	}
	return s.sendFrames(native.FrameMessage, messages...)
}

// Finish tells the receivers that the transmission is complete. It returns when
// the stream holds every message, and closes the Sender.
func (s *Sender) Finish() error {
	if err := s.sendFrames(native.FrameEnd, []byte{}); err != nil {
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

// Close ends the connection. Unless Finish has succeeded, the receivers get a discontinuity.
func (s *Sender) Close() { s.connection.close() }

func (s *Sender) sendFrames(frameType native.FrameType, payloads ...[]byte) error {
	var err error
	for _, payload := range payloads {
		err = cmp.Or(err, s.connection.writer.WriteFrame(frameType, payload))
	}
	if err = cmp.Or(err, s.connection.writer.Flush()); err != nil {
		return cmp.Or(s.Err(), err) // the gateway's last frame explains a failed write
	}
	return nil
}
