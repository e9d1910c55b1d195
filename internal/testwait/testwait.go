// Package testwait lets a test wait on a condition.
package testwait

import (
	"testing"
	"time"
)

// PollUntil calls isMet every interval until it returns true. After timeout it fails t
// with a message in which condition completes "while waiting until".
func PollUntil(t testing.TB, timeout, interval time.Duration, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v while waiting until %s", timeout, condition)
		}
	}
}
