package relayload

import (
	"errors"
	"testing"
)

func TestSearchBracketsTheThroughput(t *testing.T) {
	for _, limitBps := range []float64{0, 3e7, 1e9, 9e9, 100e9} {
		passed, failed := SearchThroughput(t.Context(), func(payloadBps float64) Trial {
			if payloadBps > limitBps {
				return Trial{PayloadBps: payloadBps, Err: errors.New("too fast")}
			}
			return Trial{PayloadBps: payloadBps}
		})
		if passed.PayloadBps > limitBps || passed.PayloadBps < limitBps/resolutionRatio || failed.PayloadBps <= limitBps || failed.Err == nil {
			t.Errorf("with a limit of %v bit/s, %v has passed and %v has failed", limitBps, passed.PayloadBps, failed.PayloadBps)
		}
	}
}

func TestTrialThatExceedsTheMemoryDoesNotStart(t *testing.T) {
	if err := RunTrial(t.Context(), 100e9, 1<<30, Options{}).Err; !errors.Is(err, ErrTrialTooLarge) {
		t.Errorf("the error is %v, expected %v", err, ErrTrialTooLarge)
	}
}
