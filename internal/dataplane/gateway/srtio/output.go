package srtio

import (
	"context"
	"slices"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
)

const (
	// splitPayloadSize is seven MPEG-TS packets, which every SRT receiver accepts.
	splitPayloadSize   = 7 * 188
	writeRetryInterval = time.Millisecond
)

// output implements gateway.Output.
type output struct {
	handoff.Outbox
	service service
}

func (o *output) servePeer(ctx context.Context, _ string, connect func() (*connection, error)) error {
	subscriber, err := o.Subscribe()
	if err != nil {
		return err
	}
	defer subscriber.Release()
	connected, err := connect()
	if err != nil {
		return err
	}
	go connected.monitor(ctx, func(time.Duration) int { return minBufferLimit })
	go func() { connected.close(connected.writeMessages(subscriber)) }()
	return connected.readPackets(func(packet.Packet) error { return nil })
}

func (c *connection) writeMessages(subscriber *handoff.Subscriber) error {
	for {
		batch, err := subscriber.TakeBatch(c.ctx)
		if err != nil {
			return err
		}
		for batch.Len() > 0 {
			_, message := batch.Pop()
			c.writeMessage(message)
		}
	}
}

// writeMessage splits a message that does not fit one packet, because live SRT has no larger unit.
func (c *connection) writeMessage(message []byte) {
	payloadSize := srt.MAX_PAYLOAD_SIZE
	if len(message) > payloadSize {
		payloadSize = splitPayloadSize
	}
	for payload := range slices.Chunk(message, payloadSize) {
		// gosrt returns the same error for a full queue as for a closed connection.
		for c.ctx.Err() == nil {
			if _, err := c.socket.Write(payload); err == nil {
				break
			}
			time.Sleep(writeRetryInterval)
		}
	}
}

func (o *output) FillStatus(status *api.OutputStatus) {
	if o.Outbox.FillStatus(status); status.ConnectionCount == 0 {
		status.Error = o.service.getProblem()
	}
}

func (o *output) Close() {
	o.service.stop()
	o.Outbox.Close()
}
