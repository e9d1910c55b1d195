// Package ctxtime provides a sleep that a context can cancel.
package ctxtime

import (
	"context"
	"time"
)

// Sleep blocks for duration. If ctx ends first, it returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
