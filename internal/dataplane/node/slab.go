package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	slabSize     = hugePageSize
	// Address space is mapped in regions, because a mapping waits for any slab that
	// is being populated. A gateway's first region has small pages: on a virtual machine a huge
	// page is usually cold, and a slow fault stalls the whole process (journal/startup-stalls.md).
	firstRegionSize = 64 * slabSize
	regionSize      = 256 * slabSize
	// From its second slab, a node keeps one spare for each slabsPerSpare in use, up to maxSpareCount.
	slabsPerSpare = 8
	maxSpareCount = 12
	// firstSpareCount slabs hold the logs of a relay with an inflow of 370 Mbit/s.
	firstSpareCount = maxSpareCount
)

// slabAllocator implements streamlog.Allocator with memory outside the Go heap.
//
// The logs of a busy relay can grow by 75,000 pages a second, as after a failover.
// Their page faults would saturate the event loop, so other threads take them in
// advance. Each madvise call here only saves time or memory, so its error is ignored.
type slabAllocator struct {
	regions [][]byte
	spares  chan []byte
	// spareCount includes the slabs that are still being populated.
	usedCount, spareCount int

	// releases run one at a time, under releaseMutex, so that they occupy one processor.
	releases     sync.WaitGroup
	releaseMutex sync.Mutex
	// unused holds slabs without pages.
	unused      [][]byte
	unusedMutex sync.Mutex
}

func newSlabAllocator() *slabAllocator {
	return &slabAllocator{spares: make(chan []byte, maxSpareCount)}
}

// populateFirstSpares takes a relay's first page faults before it has a link, when slow ones do no harm. A relay
// that needs more is busy, and saves more with huge pages than their faults cost. See journal/cold-memory.md.
func (a *slabAllocator) populateFirstSpares() {
	a.mapRegion(regionSize, unix.MADV_HUGEPAGE)
	for ; a.spareCount < firstSpareCount; a.spareCount++ {
		a.populateSpare(a.takeUnusedSlab())
	}
}

func (a *slabAllocator) AllocateSlab() []byte {
	var slab []byte
	select {
	case slab = <-a.spares:
		a.spareCount--
	default:
		slab = a.takeUnusedSlab()
	}
	for a.usedCount++; a.spareCount*slabsPerSpare+1 < a.usedCount && a.spareCount < maxSpareCount; a.spareCount++ {
		go a.populateSpare(a.takeUnusedSlab())
	}
	return slab
}

func (a *slabAllocator) ReleaseSlab(slab []byte) {
	a.usedCount--
	a.releases.Go(func() {
		a.releaseMutex.Lock()
		defer a.releaseMutex.Unlock()
		_ = unix.Madvise(slab, unix.MADV_DONTNEED)
		a.unusedMutex.Lock()
		defer a.unusedMutex.Unlock()
		a.unused = append(a.unused, slab)
	})
}

func (a *slabAllocator) populateSpare(slab []byte) {
	_ = unix.Madvise(slab, unix.MADV_POPULATE_WRITE)
	a.spares <- slab
}

func (a *slabAllocator) takeUnusedSlab() []byte {
	a.unusedMutex.Lock()
	defer a.unusedMutex.Unlock()
	if len(a.regions) == 0 {
		a.mapRegion(firstRegionSize, unix.MADV_NOHUGEPAGE)
	} else if len(a.unused) == 0 {
		a.mapRegion(regionSize, unix.MADV_HUGEPAGE)
	}
	last := len(a.unused) - 1
	slab := a.unused[last]
	a.unused = a.unused[:last]
	return slab
}

// mapRegion panics when the process is out of memory, as an allocation on the Go heap does.
func (a *slabAllocator) mapRegion(size, advice int) {
	region, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for stream logs: %w", size, err))
	}
	_ = unix.Madvise(region, advice)
	a.regions, a.unused = append(a.regions, region), slices.AppendSeq(a.unused, slices.Chunk(region, slabSize))
}

// close unmaps every slab. No log may be read afterwards.
func (a *slabAllocator) close() error {
	a.releases.Wait()
	for range a.spareCount {
		<-a.spares
	}
	var err error
	for _, region := range a.regions {
		err = errors.Join(err, unix.Munmap(region))
	}
	return err
}
