package prefault

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTouchMemoryMakesThePagesResident(t *testing.T) {
	const size = 4 * chunkSize
	if err := TouchMemory(size); err != nil {
		t.Fatal(err)
	}
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil || usage.Maxrss<<10 < size {
		t.Errorf("peak resident size is %d KiB (%v), expected at least %d bytes", usage.Maxrss, err, size)
	}
}
