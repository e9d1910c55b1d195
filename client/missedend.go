package client

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/native"
)

// finishPollInterval exceeds the age of an input's status at the managers, so an answer is newer than the discontinuity that it follows.
const finishPollInterval = 3 * time.Second

type frame struct {
	frameType native.FrameType
	payload   []byte
	err       error
}

func readFrameFrom(source frameSource) (next frame) {
	next.frameType, next.payload, next.err = source.readFrame()
	return next
}

// waitForFrame returns the next frame. The end of a transmission is one record of the stream, and no
// later one replaces it. So while only silence follows a discontinuity, the managers are asked for that end.
func (r *Receiver) waitForFrame() frame {
	if pending := r.pendingFrame; pending != nil {
		r.pendingFrame = nil
		if next := <-pending; next.frameType != native.FrameEnd { // The managers have already reported that end.
			return next
		}
	}
	if !r.mayHaveMissedEnd {
		return readFrameFrom(r.connection)
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	pending, finished := make(chan frame, 1), make(chan struct{})
	go func(source frameSource) { pending <- readFrameFrom(source) }(r.connection)
	go func(isMidTransmission bool) {
		for ctxtime.Sleep(ctx, finishPollInterval) == nil {
			if r.hasSenderFinished(ctx, isMidTransmission) {
				close(finished)
				return
			}
		}
	}(r.isMidTransmission)
	select {
	case next := <-pending:
		return next
	case <-finished:
		r.pendingFrame = pending
		return frame{frameType: native.FrameEnd}
	}
}

// hasSenderFinished is false if no manager answers.
func (c *Client) hasSenderFinished(ctx context.Context, id string, isMidTransmission bool) bool {
	stream, err := c.GetStream(ctx, id)
	return err == nil && isTransmissionOver(stream, isMidTransmission)
}

// isTransmissionOver allows for a restart of the source gateway, which ends a native sender's connection and forgets whether it had finished.
func isTransmissionOver(stream api.Stream, isMidTransmission bool) bool {
	status := stream.InputStatus
	return status != nil && (status.HasFinished || (isMidTransmission && stream.Input == "" && stream.BackupInput == "" && status.State == api.EndpointWaiting))
}
