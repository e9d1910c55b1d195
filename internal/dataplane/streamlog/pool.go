package streamlog

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	bufferSize = (wire.MaxFramesSize + prefetch.LineSize - 1) / prefetch.LineSize * prefetch.LineSize
	// prefetchDistance is how many packets ahead a Pool prefetches a free buffer.
	prefetchDistance = 2
	// heapSlabSize is the slab size of a Pool without an Allocator.
	heapSlabSize = 16 * bufferSize
)

// Allocator supplies the memory of a Pool.
type Allocator interface {
	// AllocateSlab returns memory for 1 to 65,536 packets of 1,472 bytes.
	AllocateSlab() []byte
	// ReleaseSlab takes back a result of AllocateSlab.
	ReleaseSlab(memory []byte)
}

// bufferID names a packet buffer. It is not a pointer, so the garbage collector
// never scans a log. The zero value names no buffer.
type bufferID struct {
	// slabNumber counts from 1.
	slabNumber uint32
	index      uint16
}

type slab struct {
	// memory is nil once it has been released.
	memory    []byte
	usedCount int32
	// isDraining is set for a slab that is released when its last packet is evicted.
	isDraining bool
}

// Pool recycles the packet buffers of the logs of one engine. The zero value is
// ready for use and allocates on the Go heap.
type Pool struct {
	Allocator Allocator
	slabs     []slab
	free      []bufferID
	// unusedCount is the lowest length of free since the last Trim.
	unusedCount int
}

func (p *Pool) getSlab(id bufferID) *slab { return &p.slabs[id.slabNumber-1] }

func (p *Pool) getBuffer(id bufferID) []byte {
	return p.getSlab(id).memory[int(id.index)*bufferSize:][:bufferSize]
}

func (p *Pool) get() bufferID {
	if len(p.free) == 0 {
		p.addSlab()
	}
	last := len(p.free) - 1
	id := p.free[last]
	p.free, p.unusedCount = p.free[:last], min(p.unusedCount, last)
	p.getSlab(id).usedCount++
	if last >= prefetchDistance {
		prefetch.Slice(p.getBuffer(p.free[last-prefetchDistance]))
	}
	return id
}

func (p *Pool) put(id bufferID) {
	owner := p.getSlab(id)
	if owner.usedCount--; owner.isDraining {
		p.releaseIfEmpty(owner)
	} else {
		p.free = append(p.free, id)
	}
}

func (p *Pool) addSlab() {
	slabIndex := slices.IndexFunc(p.slabs, func(s slab) bool { return s.memory == nil })
	if slabIndex < 0 {
		slabIndex, p.slabs = len(p.slabs), append(p.slabs, slab{})
	}
	added := &p.slabs[slabIndex]
	if p.Allocator == nil {
		added.memory = make([]byte, heapSlabSize)
	} else {
		added.memory = p.Allocator.AllocateSlab()
	}
	// get returns the buffers in ascending order, which the processor prefetches.
	for index := len(added.memory)/bufferSize - 1; index >= 0; index-- {
		p.free = append(p.free, bufferID{slabNumber: uint32(slabIndex + 1), index: uint16(index)})
	}
}

func (p *Pool) releaseIfEmpty(draining *slab) {
	if draining.usedCount > 0 {
		return
	}
	if p.Allocator != nil {
		p.Allocator.ReleaseSlab(draining.memory)
	}
	*draining = slab{}
}

// Trim gives up as many slabs as no log has needed since the previous call. Their
// memory is released as their packets expire.
func (p *Pool) Trim() {
	for index := len(p.slabs) - 1; index >= 0; index-- {
		candidate := &p.slabs[index]
		if count := len(candidate.memory) / bufferSize; count > 0 && count <= p.unusedCount && !candidate.isDraining {
			candidate.isDraining, p.unusedCount = true, p.unusedCount-count
			p.releaseIfEmpty(candidate)
		}
	}
	p.free = slices.DeleteFunc(p.free, func(id bufferID) bool { return p.getSlab(id).isDraining || p.getSlab(id).memory == nil })
	p.unusedCount = len(p.free)
}
