package ctxtime

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsAtDurationOrContextDeadline(t *testing.T) {
	const timeout = time.Minute
	for duration, expectedErr := range map[time.Duration]error{time.Second: nil, time.Hour: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			err := Sleep(ctx, duration)
			if elapsed, expected := time.Since(start), min(duration, timeout); elapsed != expected || !errors.Is(err, expectedErr) {
				t.Errorf("Sleep(%v) returned %v after %v, expected %v after %v", duration, err, elapsed, expectedErr, expected)
			}
		})
	}
}
