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

// transmissionPhase tells which end the managers' status of an input can refer to.
type transmissionPhase uint8

const (
	beforeTransmission transmissionPhase = iota
	midTransmission
	// afterTransmission follows an end that the receiver has returned, or that preceded it.
	afterTransmission
)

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
	go func(phase transmissionPhase, earlierFinishID int64) {
		if r.waitForEnd(ctx, phase, earlierFinishID) == nil {
			close(finished)
		}
	}(r.phase, r.earlierFinishID)
	select {
	case next := <-pending:
		return next
	case <-finished:
		r.pendingFrame = pending
		return frame{frameType: native.FrameEnd}
	}
}

// waitForEnd returns when the managers know of an end that a receiver in phase has not had, or with the error of ctx.
func (r *Receiver) waitForEnd(ctx context.Context, phase transmissionPhase, earlierFinishID int64) error {
	for ctxtime.Sleep(ctx, finishPollInterval) == nil {
		switch status := r.getNativeInput(ctx); {
		case status.HasFinished && phase != afterTransmission:
			return nil
		case earlierFinishID != 0 && status.FinishID != 0 && status.FinishID != earlierFinishID:
			return nil
		case status.State == api.EndpointWaiting && phase == midTransmission:
			return nil // A restart of the source gateway ends the sender's connection, and forgets whether it had finished.
		case status.State == api.EndpointOnAir:
			phase = midTransmission
		}
	}
	return ctx.Err()
}

// selectNativeInput takes the results of GetStream. It returns the zero value if err is set or stream has an input URL.
func selectNativeInput(stream api.Stream, err error) api.InputStatus {
	if err != nil || stream.InputStatus == nil || stream.Input != "" {
		return api.InputStatus{}
	}
	return *stream.InputStatus
}
