package priority

import (
	"runtime"
	"sync"
	"testing"
)

func TestOnlyTheReservedThreadKeepsItsNiceValue(t *testing.T) {
	const maxNiceValue, threadCount = 19, 32
	initialValue := GetNiceValue()
	reserved, err := ReserveThread()
	if err != nil {
		t.Fatal(err)
	}
	// Each goroutine holds its thread until all have one, so most threads are new.
	var started, finished sync.WaitGroup
	started.Add(threadCount)
	reserved.Run(func() {
		if value := GetNiceValue(); value != initialValue {
			t.Errorf("the reserved thread has nice value %d, expected %d", value, initialValue)
		}
		for range threadCount {
			finished.Go(func() {
				runtime.LockOSThread()
				if value, expected := GetNiceValue(), min(initialValue+NiceIncrement, maxNiceValue); value != expected {
					t.Errorf("another thread has nice value %d, expected %d", value, expected)
				}
				started.Done()
				started.Wait()
			})
		}
	})
	finished.Wait()
}
