package nativeio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/native"
)

// writeTimeout frees the queue of a receiver that has stopped reading.
const writeTimeout = time.Minute

var errReceiverClosed = errors.New("the receiver closed the connection")

var discontinuityReasons = map[gateway.Event]api.DiscontinuityReason{
	gateway.EventLoss:          api.DiscontinuityLoss,
	gateway.EventSourceRestart: api.DiscontinuitySourceRestart,
	gateway.EventSenderAbort:   api.DiscontinuitySenderAbort,
	gateway.EventJoin:          api.DiscontinuityJoin,
	gateway.EventOverflow:      api.DiscontinuitySlowReceiver,
}

// connection is an HTTP connection after its upgrade.
type connection struct {
	socket net.Conn
	reader *native.Reader
	writer *native.Writer
}

// serveConnection completes the upgrade, calls serve, and tells the client its error.
func serveConnection(response http.ResponseWriter, serve func(*connection) error) error {
	response.Header().Set("Connection", "Upgrade")
	response.Header().Set("Upgrade", native.Protocol)
	response.WriteHeader(http.StatusSwitchingProtocols)
	socket, buffered, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return fmt.Errorf("upgrade connection: %w", err)
	}
	defer socket.Close()
	client := &connection{socket: socket, reader: native.NewReader(buffered)}
	client.writer = native.NewWriter(client)
	if err = serve(client); err != nil {
		_ = client.sendFrame(native.FrameError, []byte(err.Error())) // the client may be gone
	}
	return err
}

// Write implements io.Writer with a timeout.
func (c *connection) Write(data []byte) (int, error) {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.socket.Write(data)
}

func (c *connection) sendFrame(frameType native.FrameType, payload []byte) error {
	return cmp.Or(c.writer.WriteFrame(frameType, payload), c.writer.Flush())
}

func (c *connection) readMessages(sender *handoff.Sender) error {
	stop := context.AfterFunc(sender.Context(), func() { _ = c.socket.SetReadDeadline(time.Now()) })
	defer stop()
	for {
		frameType, message, err := c.reader.ReadFrame()
		switch {
		case err != nil:
			return cmp.Or(context.Cause(sender.Context()), err)
		case frameType == native.FrameEnd:
			if err := sender.Finish(); err != nil {
				return err
			}
			return c.sendFrame(native.FrameEnd, nil)
		case frameType != native.FrameMessage:
			return fmt.Errorf("a sender must not send frame type %d", frameType)
		}
		if err := sender.Push(monotime.Now(), message); err != nil {
			return err
		}
	}
}

func (c *connection) writeMessages(ctx context.Context, subscriber *handoff.Subscriber) error {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		_, _, _ = c.reader.ReadFrame() // a receiver sends nothing, so this ends with the connection
		cancel(errReceiverClosed)
	}()
	for {
		batch, err := subscriber.TakeBatch(ctx)
		for err == nil && batch.Len() > 0 {
			err = c.writeRecord(batch.Pop())
		}
		if err := cmp.Or(err, c.writer.Flush()); err != nil {
			return err
		}
	}
}

func (c *connection) writeRecord(event gateway.Event, message []byte) error {
	switch {
	case len(message) > 0:
		return c.writer.WriteFrame(native.FrameMessage, message)
	case event == gateway.EventEnd:
		return c.writer.WriteFrame(native.FrameEnd, nil)
	default:
		return c.writer.WriteFrame(native.FrameDiscontinuity, []byte(discontinuityReasons[event]))
	}
}
