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
	"github.com/palomar-broadcast/treecast/internal/knownbug"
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
			getNativeInput: func(context.Context) api.InputStatus { return api.InputStatus{HasFinished: hasFinished.Load()} },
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

func TestReceiverTakesOnlyANewEndFromTheManagers(t *testing.T) {
	waiting, finished := api.InputStatus{State: api.EndpointWaiting}, api.InputStatus{State: api.EndpointWaiting, HasFinished: true}
	encoderStream := api.Stream{StreamSpec: api.StreamSpec{Input: "udp://:5000"}}
	encoderStream.InputStatus = &waiting
	encoder := selectNativeInput(encoderStream, nil)
	for name, test := range map[string]struct {
		phase        transmissionPhase
		reason       api.DiscontinuityReason
		first, later api.InputStatus
		isEnd        bool
	}{
		"the source restarts":       {midTransmission, api.DiscontinuitySourceRestart, waiting, waiting, true},
		"no sender has started":     {beforeTransmission, api.DiscontinuitySourceRestart, waiting, waiting, false},
		"an encoder returns":        {midTransmission, api.DiscontinuitySourceRestart, encoder, encoder, false},
		"the sender pauses":         {midTransmission, api.DiscontinuityReconnect, api.InputStatus{}, api.InputStatus{State: api.EndpointLost}, false},
		"an earlier transmission":   {afterTransmission, api.DiscontinuityReconnect, api.InputStatus{}, finished, false},
		"a later transmission":      {afterTransmission, api.DiscontinuityJoin, api.InputStatus{State: api.EndpointOnAir}, finished, true},
		"a lost later transmission": {afterTransmission, api.DiscontinuityLoss, finished, finished, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			frames, status := make(frameChannel, 1), test.first
			receiver := Receiver{ctx: t.Context(), connection: frames, phase: test.phase, getNativeInput: func(context.Context) (current api.InputStatus) {
				current, status = status, test.later
				return current
			}}
			frames <- frame{frameType: native.FrameDiscontinuity, payload: []byte(test.reason)}
			time.AfterFunc(time.Minute, func() { frames <- frame{frameType: native.FrameMessage} })
			_, _ = receiver.Receive()
			if _, err := receiver.Receive(); errors.Is(err, io.EOF) != test.isEnd {
				t.Errorf("%s: the error is %v, and isEnd is %t", name, err, test.isEnd)
			}
			time.Sleep(time.Hour)
		})
	}
}

func TestReceiverEndsIfItMissesAWholeSecondTransmission(t *testing.T) {
	first, second := api.Finish{ID: 7, Count: 1}, api.Finish{ID: 8, Count: 2}
	for name, test := range map[string]struct {
		finishes finishTracker
		reported api.Finish
		isEnd    bool
	}{
		"an earlier release":                    {finishTracker{}, api.Finish{}, false},
		"only the end before OpenReceiver":      {finishTracker{known: first}, first, false},
		"an end after that one":                 {finishTracker{known: first}, second, true},
		"only the end that Receive returned":    {finishTracker{laterCount: 1}, first, false},
		"an end after the one that it returned": {finishTracker{laterCount: 1}, second, true},
		"an end after a restart of the source":  {finishTracker{known: first}, api.Finish{ID: 9, Count: 1}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			receiver := Receiver{phase: afterTransmission, finishes: test.finishes, getNativeInput: func(context.Context) api.InputStatus {
				return api.InputStatus{State: api.EndpointWaiting, HasFinished: true, LastFinish: test.reported}
			}}
			if _, err := receiver.waitForEnd(ctx); (err == nil) != test.isEnd {
				t.Errorf("%s: the error is %v, and isEnd is %t", name, err, test.isEnd)
			}
		})
	}
}

func TestChecksumShowsWhetherADiscontinuityHasCostMessages(t *testing.T) {
	var received, longer api.Checksum
	native.UpdateChecksum(&received, []byte("first"))
	native.UpdateChecksum(&longer, []byte("first and second"))
	known := api.Finish{ID: 7, Count: 3, Checksum: received}
	for name, test := range map[string]struct {
		reported   api.Finish
		isComplete bool
	}{
		"nothing is missing":               {api.Finish{ID: 8, Count: 4, Checksum: received}, true},
		"the count has started again":      {api.Finish{ID: 8, Count: 1, Checksum: received}, false},
		"a message is missing":             {api.Finish{ID: 8, Count: 4, Checksum: longer}, false},
		"a whole transmission is missing":  {api.Finish{ID: 9, Count: 5, Checksum: received}, false},
		"only an earlier end is reported":  {known, false},
		"the managers do not know the end": {api.Finish{}, false},
	} {
		for _, isEndLost := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				frames := make(frameChannel, 3)
				defer close(frames)
				receiver := Receiver{ctx: t.Context(), connection: frames, finishes: finishTracker{known: known}, getNativeInput: func(context.Context) api.InputStatus {
					return api.InputStatus{State: api.EndpointWaiting, LastFinish: test.reported}
				}}
				frames <- frame{frameType: native.FrameMessage, payload: []byte("first")}
				if frames <- (frame{frameType: native.FrameDiscontinuity, payload: []byte(api.DiscontinuityJoin)}); !isEndLost {
					frames <- frame{frameType: native.FrameEnd}
				}
				for _, err := receiver.Receive(); !errors.Is(err, io.EOF); {
					_, err = receiver.Receive()
				}
				if receiver.VerifyTransmission() != test.isComplete {
					t.Errorf("%s, isEndLost is %t: expected %t from VerifyTransmission", name, isEndLost, test.isComplete)
				}
			})
		}
	}
}

func TestRemainderOfATransmissionIsNeverVerified(t *testing.T) {
	var whole api.Checksum
	native.UpdateChecksum(&whole, []byte("start and remainder"))
	// The managers' end is that of the previous transmission, or precedes a repair of this one.
	for state, expectedEndCount := range map[api.EndpointState]int{api.EndpointLost: 1, api.EndpointWaiting: 2} {
		synctest.Test(t, func(t *testing.T) {
			frames, endCount := make(frameChannel, 2), 0
			receiver := Receiver{ctx: t.Context(), connection: frames, getNativeInput: func(context.Context) api.InputStatus {
				return api.InputStatus{State: state, LastFinish: api.Finish{ID: 7, Count: 1, Checksum: whole}}
			}}
			frames <- frame{frameType: native.FrameDiscontinuity, payload: []byte(api.DiscontinuityJoin)}
			endAt := time.Now().Add(time.Minute)
			time.AfterFunc(time.Minute, func() {
				frames <- frame{frameType: native.FrameMessage, payload: []byte("remainder")}
				frames <- frame{frameType: native.FrameEnd}
			})
			for time.Now().Before(endAt) || endCount < expectedEndCount {
				if _, err := receiver.Receive(); errors.Is(err, io.EOF) {
					if endCount++; endCount > expectedEndCount || (state == api.EndpointLost && time.Now().Before(endAt)) || receiver.VerifyTransmission() {
						t.Errorf("state %s: end %d is premature or verified", state, endCount)
					}
				}
			}
		})
	}
}

func TestReceiverEndsIfTheSourceAndTheLeaderHaveLostTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		// The receiver has missed the whole transmission. A new leader reports this status for a restarted source gateway.
		receiver := Receiver{getNativeInput: func(context.Context) api.InputStatus { return api.InputStatus{State: api.EndpointWaiting} }}
		_, symptom := receiver.waitForEnd(ctx)
		knownbug.ExpectFailure(t, "receive-hangs-after-a-lost-end", symptom)
	})
}
