// Package prefault touches memory before a run needs it.
//
// A virtual machine gets each page from its host on the first touch, which costs ten
// to fifty times an ordinary page fault. A real relay pays that once after boot. A
// benchmark of a busy relay on a fresh machine would pay it in the seconds that are
// measured, and the stalls would look like failures.
package prefault

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// NodeBytes is the memory of a node's process without its stream logs.
	NodeBytes = 24 << 20
	// logSeconds is the memory of a stream log in seconds of payload.
	logSeconds = 4
	// maxBytesPerCore is more than the logs of the traffic that one core can forward.
	maxBytesPerCore = 768 << 20
	chunkSize       = 16 << 20
	// touchTimeout bounds the delay of a run on a host that supplies pages slowly.
	touchTimeout = 5 * time.Second
)

// EstimateLogBytes returns the memory of the stream logs of a node that receives payloadBps.
func EstimateLogBytes(payloadBps float64) int { return int(payloadBps / 8 * logSeconds) }

// TouchMemory writes to size bytes, and frees them again. It stops at half the
// free memory, at what the cores could use, and after touchTimeout.
func TouchMemory(size int) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return fmt.Errorf("read the free memory: %w", err)
	}
	size = min(size, int(system.Freeram)*int(system.Unit)/2, runtime.GOMAXPROCS(0)*maxBytesPerCore)
	memory, err := unix.Mmap(-1, 0, max(size, chunkSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %d bytes: %w", size, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages only take longer.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	deadline := time.Now().Add(touchTimeout)
	for chunk := range slices.Chunk(memory, chunkSize) {
		if time.Now().After(deadline) {
			break
		}
		group.Go(func() error {
			for page := range slices.Chunk(chunk, unix.Getpagesize()) {
				page[0] = 1
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), unix.Munmap(memory))
}
