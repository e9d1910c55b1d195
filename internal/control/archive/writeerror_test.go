package archive

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteErrorOutlastsASuccessfulWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Database
		expectError := func(stage string, expected bool) {
			if err := d.GetWriteError(); (err != nil) != expected {
				t.Errorf("%s: the error is %v", stage, err)
			}
		}
		expectError("new", false)
		_ = d.writes.observeWrite(func() error { return syscall.ENOSPC })
		_ = d.writes.observeWrite(func() error { return nil })
		expectError("full disk", true)
		time.Sleep(writeErrorHoldTime)
		expectError("no further failure", false)
		_ = d.writes.observeWrite(func() error {
			time.Sleep(writeErrorHoldTime)
			expectError("stalled disk", true)
			return nil
		})
		expectError("after the stall", false)
	})
}
