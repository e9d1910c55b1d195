package prefault

import (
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
	tested := reserve{memory: memory}
	for _, step := range []struct{ freeChunkCount, expectedCount int }{{10, 4}, {9, 3}, {10, 3}, {20, 3}, {18, 1}, {0, 0}} {
		tested.replaceAllocatedMemory(step.freeChunkCount * chunkSize)
		count := 0
		for index := range chunkCount {
			count += int(memory[index*chunkSize])
		}
		if count != step.expectedCount {
			t.Errorf("with %d chunks free, %d are reserved, expected %d", step.freeChunkCount, count, step.expectedCount)
		}
	}
}
