package nativeio

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// writeTimeout frees the queue of a receiver that has stopped reading.
	writeTimeout = time.Minute
	// closeTimeout is how long a client has to read why its connection ends.
	closeTimeout = 500 * time.Millisecond
)

var errClientClosed = errors.New("the client closed the connection")

var discontinuityReasons = map[driver.Event]api.DiscontinuityReason{
	driver.EventLoss:          api.DiscontinuityLoss,
	driver.EventSourceRestart: api.DiscontinuitySourceRestart,
	driver.EventSourceSwitch:  api.DiscontinuitySourceSwitch,
	driver.EventSenderAbort:   api.DiscontinuitySenderAbort,
	driver.EventInputLoss:     api.DiscontinuityInputLoss,
	driver.EventJoin:          api.DiscontinuityJoin,
	driver.EventOverflow:      api.DiscontinuitySlowReceiver,
}

// connection is an HTTP connection after its upgrade. It ends with ctx.
type connection struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket net.Conn
	reader *native.Reader
	// writerMutex serializes sendFrame, which two goroutines of a sender's connection call.
	writerMutex sync.Mutex
	writer      *native.Writer
	// sendsPositions is set for a receiver that has asked for native.FramePosition.
	sendsPositions bool
	positionBuffer [streampos.Size]byte
}

// serveConnection completes the upgrade, calls serve, and tells the client its error.
func serveConnection(response http.ResponseWriter, request *http.Request, serve func(*connection) error) error {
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
	client.ctx, client.cancel = context.WithCancelCause(request.Context())
	stop := context.AfterFunc(client.ctx, client.interrupt)
	defer stop()
	if err = serve(client); err != nil {
		if err = cmp.Or(context.Cause(client.ctx), err); errors.Is(err, context.Canceled) {
			err = errClientClosed // net/http cancels the request when a read fails
		}
		_ = client.sendFrame(native.FrameError, []byte(err.Error())) // the client may be gone
	}
	return err
}

// interrupt ends a blocked read at once, and a blocked write after closeTimeout.
func (c *connection) interrupt() {
	_ = c.socket.SetReadDeadline(time.Now())
	time.AfterFunc(closeTimeout, func() { _ = c.socket.Close() })
}

// Write implements io.Writer with a timeout.
func (c *connection) Write(data []byte) (int, error) {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.socket.Write(data)
}

func (c *connection) sendFrame(frameType native.FrameType, payload []byte) error {
	c.writerMutex.Lock()
	defer c.writerMutex.Unlock()
	return cmp.Or(c.writer.WriteFrame(frameType, payload), c.writer.Flush())
}

// detectClose ends the connection when a client that has nothing more to send closes it.
func (c *connection) detectClose() {
	_, _, _ = c.reader.ReadFrame()
	c.cancel(errClientClosed)
}

func (c *connection) writeCredits(sender *handoff.Sender) {
	for {
		limit, err := sender.WaitForCredit()
		if err != nil || c.sendFrame(native.FrameCredit, binary.BigEndian.AppendUint64(nil, limit)) != nil {
			return // readMessages gets the same error
		}
	}
}

func (c *connection) readMessages(sender *handoff.Sender) error {
	// The connection and the right to send end together.
	context.AfterFunc(c.ctx, sender.Release)
	context.AfterFunc(sender.Context(), func() { c.cancel(context.Cause(sender.Context())) })
	for {
		frameType, message, err := c.reader.ReadFrame()
		switch {
		case err != nil:
			return err
		case frameType == native.FrameEnd:
			go c.detectClose()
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

func (c *connection) writeMessages(subscriber *handoff.Subscriber) error {
	go c.detectClose()
	for c.ctx.Err() == nil {
		batch, err := subscriber.TakeBatch(c.ctx)
		for err == nil && batch.Len() > 0 {
			err = c.writeRecord(batch.Pop())
		}
		if err := cmp.Or(err, c.writer.Flush()); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}

func (c *connection) writeRecord(record handoff.Record, message []byte) error {
	if c.sendsPositions && record.Position.IsRecord() {
		if err := c.writer.WriteFrame(native.FramePosition, record.Position.Append(c.positionBuffer[:0])); err != nil {
			return err
		}
	}
	switch {
	case len(message) > 0:
		return c.writer.WriteFrame(native.FrameMessage, message)
	case record.Event == driver.EventEnd:
		return c.writer.WriteFrame(native.FrameEnd, nil)
	default:
		return c.writer.WriteFrame(native.FrameDiscontinuity, []byte(discontinuityReasons[record.Event]))
	}
}
