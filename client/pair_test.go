package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

func TestPairPassesOnEachRecordOnce(t *testing.T) {
	// A word is a record as "epoch.sequence", or the reason of a discontinuity. Each leg fails after its last.
	for name, test := range map[string]struct{ first, second, expected string }{
		"a gateway dies":                {"1.1 1.2", "1.1 1.2 1.3", "1.1 1.2 1.3"},
		"each lacks another record":     {"1.1 loss 1.3 1.4 1.5", "1.1 1.2 1.3 loss 1.5", "1.1 1.2 1.3 1.4 1.5"},
		"both lack a record":            {"1.1 loss 1.4", "1.1 loss 1.3 1.4", "1.1 loss 1.3 1.4"},
		"the survivor joined in time":   {"join 1.2 1.3", "1.1 1.2", "1.1 1.2 1.3"},
		"the survivor joined too late":  {"join 1.4", "1.1 1.2", "1.1 1.2 join 1.4"},
		"both restart before a sender":  {"error 1.0 1.1", "error 1.0 1.1", "1.0 1.1"},
		"both restart and miss a start": {"error 1.1", "error 1.1", "reconnect 1.1"},
		"both join in the first packet": {"error join 1.0", "error join 1.0", "reconnect 1.0"},
		"a new epoch":                   {"1.8 1.9 2.0", "1.8 1.9 2.0 2.1", "1.8 1.9 2.0 2.1"},
		"a switch at both":              {"1.9 source-switch 2.0", "1.9 source-switch 2.0 2.1", "1.9 source-switch 2.0 2.1"},
	} {
		pair := &pairConnection{ctx: t.Context()}
		for index, words := range []string{test.first, test.second} {
			events := make(chan legEvent, legQueueLength)
			for _, word := range strings.Fields(words) {
				event := legEvent{frameType: native.FrameDiscontinuity, payload: []byte(word)}
				var epoch, sequence uint32
				if _, err := fmt.Sscanf(word, "%d.%d", &epoch, &sequence); err == nil {
					event.frameType, event.position = native.FrameMessage, streampos.New(epoch, uint64(sequence)).SelectRecord(1)
				}
				if word == "error" { // The leg has failed and reconnected while the other one was connected.
					pair.legs[index].accept(legEvent{err: errors.New("closed")})
					event = legEvent{}
				}
				events <- event
			}
			events <- legEvent{err: errors.New("closed")}
			pair.legs[index].events = events
		}
		var got []string
		for _, payload, err := pair.readFrame(); err == nil; _, payload, err = pair.readFrame() {
			got = append(got, string(payload))
		}
		if strings.Join(got, " ") != test.expected {
			t.Errorf("%s: got %v, expected %s", name, got, test.expected)
		}
	}
}

func TestPairThatRestartsDuringAPauseReportsNoDiscontinuity(t *testing.T) {
	pair := &pairConnection{ctx: t.Context(), last: streampos.New(1, 1).SelectRecord(1)}
	for index := range pair.legs {
		pair.legs[index].previous = pair.last
		pair.legs[index].accept(legEvent{err: errors.New("closed")})
		pair.legs[index].accept(legEvent{})
		pair.legs[index].accept(legEvent{frameType: native.FrameMessage, position: streampos.New(1, 2).SelectRecord(1)})
	}
	var symptom error
	frameType, payload, err := pair.readFrame()
	if frameType == native.FrameDiscontinuity {
		symptom = fmt.Errorf("a discontinuity (%s) precedes the next message", payload)
		frameType, _, err = pair.readFrame()
	}
	if knownbug.ExpectFailure(t, "pair-receiver-false-discontinuity", symptom); frameType != native.FrameMessage {
		t.Errorf("got frame type %d and error %v, expected the message", frameType, err)
	}
}

func TestPairReportsAGapThatNoRecordFollowsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, startedAt := &pairConnection{ctx: t.Context()}, time.Now()
		loss := legEvent{frameType: native.FrameDiscontinuity, payload: []byte("loss")}
		for index := range pair.legs {
			events := make(chan legEvent, 1)
			pair.legs[index] = leg{events: events, isConnected: true}
			time.AfterFunc(time.Duration(index)*time.Minute, func() { events <- loss })
		}
		if _, payload, err := pair.readFrame(); string(payload) != "loss" || time.Since(startedAt) < time.Minute {
			t.Fatalf("got %q and error %v after %v, expected a loss once both gateways have reported it", payload, err, time.Since(startedAt))
		}
		pair.legs[1].events <- legEvent{frameType: native.FrameMessage, payload: []byte("next"), position: streampos.New(1, 9).SelectRecord(1)}
		if _, payload, err := pair.readFrame(); string(payload) != "next" {
			t.Errorf("got %q and error %v, expected the next message", payload, err)
		}
	})
}

func TestPairReportsAGapThatOnlyOneRestartedGatewayHasAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		pair := &pairConnection{ctx: ctx}
		for index := range pair.legs {
			pair.legs[index].accept(legEvent{err: errors.New("closed")})
			pair.legs[index].accept(legEvent{})
		}
		// The other gateway had joined the stream before its leg reconnected.
		pair.legs[0].accept(legEvent{frameType: native.FrameDiscontinuity, payload: []byte("join")})
		if frameType, _, err := pair.readFrame(); frameType != native.FrameDiscontinuity {
			t.Errorf("got frame type %d and error %v, expected a discontinuity", frameType, err)
		}
	})
}

func TestPairStartsWithTheLegThatAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := &pairConnection{ctx: t.Context()}
		timely, late := make(chan legEvent, legQueueLength), make(chan legEvent, legQueueLength)
		pair.legs[0].events, pair.legs[1].events = timely, late
		timely <- legEvent{}
		if err := pair.waitForAnswers(); err != nil {
			t.Fatal(err)
		}
		first := legEvent{frameType: native.FrameMessage, payload: []byte("first"), position: streampos.New(1, 3).SelectRecord(1)}
		second := legEvent{frameType: native.FrameMessage, payload: []byte("second"), position: streampos.New(1, 9).SelectRecord(1)}
		timely <- first
		timely <- second
		late <- legEvent{}
		late <- second
		for _, expected := range []string{"first", "second"} {
			if _, payload, err := pair.readFrame(); string(payload) != expected {
				t.Fatalf("got %q and error %v, expected %q", payload, err, expected)
			}
		}
	})
}
