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
	// finish is set for an end that the managers have reported. It is their InputStatus.LastFinish.
	finish *api.Finish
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
	pending := make(chan frame, 1)
	go func(source frameSource) {
		pending <- readFrameFrom(source)
		cancel()
	}(r.connection)
	finish, err := r.waitForEnd(ctx)
	if err != nil || len(pending) > 0 {
		return <-pending
	}
	r.pendingFrame = pending
	return frame{frameType: native.FrameEnd, finish: &finish}
}

// waitForEnd returns the managers' latest end when they know of one that the receiver has not had, or the error of ctx.
func (r *Receiver) waitForEnd(ctx context.Context) (api.Finish, error) {
	for phase := r.phase; ctxtime.Sleep(ctx, finishPollInterval) == nil; {
		status := r.getNativeInput(ctx)
		if r.finishes.isLatestReturned(status.LastFinish) {
			r.finishes.accept(status.LastFinish)
		}
		switch {
		case status.State == api.EndpointOnAir:
			phase = midTransmission
		case status.HasFinished && phase != afterTransmission:
			return status.LastFinish, nil
		case status.State != api.EndpointWaiting: // A later sender may have paused, and an end would cut its transmission in two.
		case r.finishes.isNew(status.LastFinish), phase == midTransmission: // A restart of the source gateway ends the sender's connection.
			return status.LastFinish, nil
		}
	}
	return api.Finish{}, ctx.Err()
}

// selectNativeInput takes the results of GetStream. It returns the zero value if err is set or stream has an input URL.
func selectNativeInput(stream api.Stream, err error) api.InputStatus {
	if err != nil || stream.InputStatus == nil || stream.Input != "" {
		return api.InputStatus{}
	}
	return *stream.InputStatus
}
