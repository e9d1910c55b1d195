package streamlog

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

type buffer [wire.MaxFramesSize]byte

// Pool recycles the packet buffers of the logs of one engine. The zero value is ready for use.
type Pool struct {
	free []*buffer
	// unusedCount is the lowest length of free since the last Trim.
	unusedCount int
}

func (p *Pool) get() *buffer {
	last := len(p.free) - 1
	if last < 0 {
		return new(buffer)
	}
	result := p.free[last]
	p.free[last] = nil
	p.free, p.unusedCount = p.free[:last], min(p.unusedCount, last)
	return result
}

func (p *Pool) put(released *buffer) { p.free = append(p.free, released) }

// Trim releases the buffers that no log has needed since the previous call.
func (p *Pool) Trim() {
	p.free = slices.Delete(p.free, 0, p.unusedCount)
	p.unusedCount = len(p.free)
}
