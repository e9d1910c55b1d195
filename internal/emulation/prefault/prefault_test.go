package prefault

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReserveMemoryMakesThePagesResident(t *testing.T) {
	const size = 4 * chunkSize
	release, err := ReserveMemory(size)
	if err != nil {
		t.Fatal(err)
	}
	release()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil || usage.Maxrss<<10 < size {
		t.Errorf("peak resident size is %d KiB (%v), expected at least %d bytes", usage.Maxrss, err, size)
	}
}

func TestReserveShrinksByWhatTheHostAllocates(t *testing.T) {
	const chunkCount = 4
	memory, err := unix.Mmap(-1, 0, chunkCount*chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	for index := range chunkCount {
		memory[index*chunkSize] = 1 // A freed page reads as zero.
	}
	tested := reserve{memory: memory, minUsedBytes: math.MaxInt}
	for _, step := range []struct{ usedChunkCount, expectedCount int }{{10, 4}, {11, 3}, {10, 3}, {0, 3}, {2, 1}, {20, 0}} {
		tested.replaceAllocatedMemory(step.usedChunkCount * chunkSize)
		count := 0
		for index := range chunkCount {
			count += int(memory[index*chunkSize])
		}
		if count != step.expectedCount {
			t.Errorf("with %d chunks used, %d are reserved, expected %d", step.usedChunkCount, count, step.expectedCount)
		}
	}
}
