package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/native"
)

type frameChannel chan frame

func (c frameChannel) readFrame() (native.FrameType, []byte, error) {
	next := <-c
	return next.frameType, next.payload, next.err
}
func (c frameChannel) hasFrame() bool { return len(c) > 0 }
func (frameChannel) disconnect()      {}

func TestFailedReconnectionIsNotTheEndOfATransmission(t *testing.T) {
	frames := make(frameChannel, 1)
	frames <- frame{err: io.ErrUnexpectedEOF}
	receiver := Receiver{ctx: t.Context(), connection: frames, connect: func() (frameSource, error) { return nil, fmt.Errorf("handshake: %w", io.EOF) }}
	if _, err := receiver.Receive(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the error is %v, expected one that is not io.EOF", err)
	}
}

func TestEndWithinADiscontinuityIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasFinished atomic.Bool
		frames := make(frameChannel, 2)
		receiver := Receiver{
			ctx: t.Context(), connection: frames, connect: func() (frameSource, error) { return frames, nil },
			hasSenderFinished: func(context.Context, bool) bool { return hasFinished.Load() },
		}
		frames <- frame{err: io.ErrUnexpectedEOF}
		if _, err := receiver.Receive(); !errors.As(err, new(*DiscontinuityError)) {
			t.Fatalf("the error is %v, expected a discontinuity", err)
		}
		time.AfterFunc(time.Minute, func() { hasFinished.Store(true) })
		if _, err := receiver.Receive(); !errors.Is(err, io.EOF) || !hasFinished.Load() {
			t.Fatalf("the error is %v and hasFinished is %t, expected io.EOF after the sender has finished", err, hasFinished.Load())
		}
		time.AfterFunc(time.Minute, func() {
			frames <- frame{frameType: native.FrameEnd}
			frames <- frame{frameType: native.FrameMessage, payload: []byte("next")}
		})
		if message, err := receiver.Receive(); string(message) != "next" {
			t.Errorf("got message %q and error %v, expected the next transmission", message, err)
		}
	})
}

func TestRestartedSourceEndsOnlyANativeTransmissionThatHasStarted(t *testing.T) {
	for name, test := range map[string]struct {
		input                       string
		state                       api.EndpointState
		isMidTransmission, expected bool
	}{
		"restarted":          {"", api.EndpointWaiting, true, true},
		"before the sender":  {"", api.EndpointWaiting, false, false},
		"the sender pauses":  {"", api.EndpointLost, true, false},
		"an encoder returns": {"udp://:5000", api.EndpointWaiting, true, false},
	} {
		stream := api.Stream{StreamSpec: api.StreamSpec{Input: test.input}}
		stream.InputStatus = &api.InputStatus{State: test.state}
		if actual := isTransmissionOver(stream, test.isMidTransmission); actual != test.expected {
			t.Errorf("%s: isTransmissionOver is %t, expected %t", name, actual, test.expected)
		}
	}
}
