// Package prefetch asks the processor to load memory that will soon be needed, so
// that the cache misses of a batch overlap. No call reads, writes or faults.
package prefetch

import "unsafe"

// LineSize is the size of a cache line.
const LineSize = 64

// Bytes prefetches size bytes from pointer, which may be nil.
func Bytes[T any](pointer *T, size uintptr) { prefetchRange(unsafe.Pointer(pointer), size) }

// Value prefetches what pointer points to.
func Value[T any](pointer *T) { Bytes(pointer, unsafe.Sizeof(*pointer)) }

// Referent prefetches size bytes from the pointer that an interface value holds.
func Referent(value any, size uintptr) {
	const dataWordIndex = 1
	prefetchRange((*[2]unsafe.Pointer)(unsafe.Pointer(&value))[dataWordIndex], size)
}

// Slice prefetches the elements of data.
func Slice(data []byte) { Bytes(unsafe.SliceData(data), uintptr(len(data))) }
