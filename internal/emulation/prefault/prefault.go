// Package prefault touches memory before a run needs it.
//
// A virtual machine gets each page from its host on the first touch, which costs ten
// to fifty times an ordinary page fault, and it returns free pages within seconds. A
// real relay has idle cores for those faults. Hundreds of nodes that share a machine
// do not, and their stalls would look like failures. See journal/startup-stalls.md.
package prefault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// NodeBytes is the memory of a node's process without its stream logs.
	NodeBytes = 24 << 20
	// logSeconds is the memory of a source's stream log in seconds of payload.
	logSeconds = 13
	// maxBytesPerCore is more than the logs of the traffic that one core can forward.
	maxBytesPerCore = 512 << 20
	chunkSize       = 16 << 20
	// touchTimeout bounds the delay of a run on a host that supplies pages slowly.
	touchTimeout = 5 * time.Second
	pollInterval = 10 * time.Millisecond
)

// EstimateLogBytes returns the memory of the stream logs of a node that receives payloadBps.
func EstimateLogBytes(payloadBps float64) int { return int(payloadBps / 8 * logSeconds) }

// ReserveMemory touches size bytes, and then frees them as fast as any process of the
// host allocates memory, so that the kernel reuses touched pages. release frees the rest.
// The reserve is limited to half the free memory and to what the cores could use.
func ReserveMemory(size int) (release func(), err error) {
	size = max(min(size, readFreeBytes()/2, runtime.GOMAXPROCS(0)*maxBytesPerCore), chunkSize)
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	touched := touchPages(memory)
	ctx, cancel := context.WithCancel(context.Background())
	var polling sync.WaitGroup
	polling.Go(func() {
		current := reserve{memory: touched, minUsedBytes: math.MaxInt}
		for len(current.memory) > 0 && ctxtime.Sleep(ctx, pollInterval) == nil {
			usedBytes, err := readAnonymousBytes()
			if err != nil {
				return // The reserve only saves time.
			}
			current.replaceAllocatedMemory(usedBytes)
		}
	})
	return func() {
		cancel()
		polling.Wait()
		_ = unix.Munmap(memory) // It fails only for an invalid range.
	}, nil
}

// touchPages returns the start of memory that it has touched within touchTimeout.
func touchPages(memory []byte) []byte {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages only take longer.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	deadline, touchedSize := time.Now().Add(touchTimeout), 0
	for chunk := range slices.Chunk(memory, chunkSize) {
		if time.Now().After(deadline) {
			break
		}
		touchedSize += len(chunk)
		group.Go(func() error {
			for page := range slices.Chunk(chunk, unix.Getpagesize()) {
				page[0] = 1
			}
			return unix.Madvise(chunk, unix.MADV_FREE) // so that the reserve cannot exhaust a container's memory
		})
	}
	_ = group.Wait() // Every supported kernel has MADV_FREE.
	return memory[:touchedSize]
}

// reserve is the touched memory that has not been freed.
type reserve struct {
	memory       []byte
	minUsedBytes int
}

// replaceAllocatedMemory frees as many whole chunks as usedBytes, which includes the reserve, lies above its lowest value.
func (r *reserve) replaceAllocatedMemory(usedBytes int) {
	r.minUsedBytes = min(r.minUsedBytes, usedBytes)
	if size := min((usedBytes-r.minUsedBytes)/chunkSize*chunkSize, len(r.memory)); size > 0 {
		_ = unix.Madvise(r.memory[:size], unix.MADV_DONTNEED) // It fails only for an invalid range.
		r.memory = r.memory[size:]
	}
}

// readAnonymousBytes returns the memory of all processes. The free memory is no measure of
// that, because it also drops while the kernel reports free pages to the hypervisor.
func readAnonymousBytes() (int, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	counters, err := fileSystem.Meminfo()
	if err != nil || counters.AnonPagesBytes == nil {
		return 0, cmp.Or(err, errors.New("/proc/meminfo has no AnonPages"))
	}
	return int(*counters.AnonPagesBytes), nil
}

func readFreeBytes() int {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	return int(system.Freeram) * int(system.Unit)
}
