// Package streamlog holds the recent packets of a stream in a bounded ring, and
// the cursors through which each child reads them. It does no I/O and reads no clock.
package streamlog

import (
	"iter"
	"math/bits"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	minSlotCount = 16
	// bytesPerSlot turns Limits.MaxBytes into a limit on packets and holes.
	bytesPerSlot = 384
)

// Limits bounds a log. The oldest packets are evicted first.
type Limits struct {
	MaxAge   time.Duration
	MaxBytes int
}

// Range is the sequences from From up to but excluding To.
type Range struct{ From, To uint64 }

// IsEmpty reports whether the range has no sequence.
func (r Range) IsEmpty() bool { return r.From >= r.To }

// overtakingRatio bounds the delay that a short repair adds to a long one, at a quarter.
const overtakingRatio = 4

// CanOvertake reports whether the repair of r, which may be for another receiver, should precede that of earlier.
func (r Range) CanOvertake(earlier Range) bool {
	return !earlier.IsEmpty() && overtakingRatio*(r.To-r.From) <= earlier.To-earlier.From
}

// slot is a packet or a hole.
type slot struct {
	buffer bufferID
	size   int32
	// isValidated is set once RemoveInvalid has accepted the packet.
	isValidated bool
	// seenAt is when the log learnt that the packet exists.
	seenAt monotime.Time
	// filledAt is when the packet filled a hole. It is zero for a packet that arrived in order.
	filledAt monotime.Time
}

func (s *slot) isHole() bool { return s.buffer.slabNumber == 0 }

// Log is a window of consecutive sequences, each a packet or a hole.
type Log struct {
	pool   *Pool
	limits Limits
	// slots is a ring of the window from base to next. Its length is a power of two.
	slots      []slot
	base, next uint64
	// floor is the lowest sequence that was never evicted. The window can grow down to it.
	floor     uint64
	byteCount int
	// nextLimits replaces limits at the first EvictExpired after nextLimitsAt.
	nextLimits   Limits
	nextLimitsAt monotime.Time
}

// New returns an empty log that starts at sequence zero.
func New(pool *Pool) *Log { return &Log{pool: pool} }

// SetLimits changes the limits. Lower ones apply only once the packets that the
// previous limits were sized for have expired.
func (l *Log) SetLimits(now monotime.Time, limits Limits) {
	if limits != l.nextLimits {
		l.limits = Limits{MaxAge: max(l.limits.MaxAge, limits.MaxAge), MaxBytes: max(l.limits.MaxBytes, limits.MaxBytes)}
		l.nextLimits, l.nextLimitsAt = limits, now.Add(l.limits.MaxAge)
	}
}

// Reset empties the log and restarts it at sequence start.
func (l *Log) Reset(start uint64) {
	l.DiscardBefore(l.next)
	l.slots, l.base, l.next, l.floor = nil, start, start, 0
}

// Base returns the first sequence of the window.
func (l *Log) Base() uint64 { return l.base }

// Next returns the sequence after the window.
func (l *Log) Next() uint64 { return l.next }

// Floor returns the lowest sequence that the log can still hold.
func (l *Log) Floor() uint64 { return max(l.floor, l.getLowestInSpan(l.next)) }

// ByteCount returns the total size of the stored packets.
func (l *Log) ByteCount() int { return l.byteCount }

func (l *Log) getLowestInSpan(next uint64) uint64 {
	return next - min(next, uint64(l.limits.MaxBytes/bytesPerSlot+minSlotCount))
}

func (l *Log) getSlot(sequence uint64) *slot { return &l.slots[sequence&uint64(len(l.slots)-1)] }

// Get returns the packet with a sequence, or nil. It is valid until the log changes.
func (l *Log) Get(sequence uint64) []byte {
	if sequence < l.base || sequence >= l.next {
		return nil
	}
	if entry := l.getSlot(sequence); !entry.isHole() {
		return l.pool.getBuffer(entry.buffer)[:entry.size]
	}
	return nil
}

// Prefetch prepares for an Insert of sequence.
func (l *Log) Prefetch(sequence uint64) {
	if len(l.slots) > 0 {
		prefetch.Value(l.getSlot(sequence))
	}
}

// SeenAt returns when the log learnt of a sequence in its window.
func (l *Log) SeenAt(sequence uint64) monotime.Time { return l.getSlot(sequence).seenAt }

// Insert copies packet into the log, with holes for the sequences that it skips.
// It reports false for a duplicate and for a sequence before the window.
func (l *Log) Insert(now monotime.Time, sequence uint64, packet []byte) bool {
	switch {
	case sequence >= l.next:
		l.ExtendTo(now, sequence+1)
	case sequence < l.base || !l.getSlot(sequence).isHole():
		return false
	default:
		l.getSlot(sequence).filledAt = now
	}
	entry := l.getSlot(sequence)
	entry.buffer = l.pool.get()
	entry.size = int32(copy(l.pool.getBuffer(entry.buffer), packet))
	l.byteCount += int(entry.size)
	for l.byteCount > l.limits.MaxBytes {
		l.DiscardBefore(l.base + 1)
	}
	return true
}

// ExtendTo adds holes to the end of the window until Next is at least next.
func (l *Log) ExtendTo(now monotime.Time, next uint64) {
	if next <= l.next {
		return
	}
	l.DiscardBefore(l.getLowestInSpan(next))
	l.reserveSlots(next - l.base)
	for ; l.next < next; l.next++ {
		*l.getSlot(l.next) = slot{seenAt: now}
	}
}

// ExtendFrom adds holes to the start of the window, down to from or to Floor, and returns them.
func (l *Log) ExtendFrom(now monotime.Time, from uint64) Range {
	added := Range{max(from, l.Floor()), l.base}
	if added.IsEmpty() {
		return Range{}
	}
	if l.base < l.next {
		now = l.SeenAt(l.base) // keeps the window ordered by age
	}
	l.reserveSlots(l.next - added.From)
	for ; l.base > added.From; l.base-- {
		*l.getSlot(l.base - 1) = slot{seenAt: now}
	}
	return added
}

func (l *Log) reserveSlots(count uint64) {
	if count <= uint64(len(l.slots)) {
		return
	}
	grown := make([]slot, max(minSlotCount, 1<<bits.Len64(count-1)))
	for sequence := l.base; sequence < l.next; sequence++ {
		grown[sequence&uint64(len(grown)-1)] = *l.getSlot(sequence)
	}
	l.slots = grown
}

// DiscardBefore evicts every sequence below base permanently.
func (l *Log) DiscardBefore(base uint64) {
	if base <= l.base {
		return
	}
	for sequence := l.base; sequence < min(base, l.next); sequence++ {
		if entry := l.getSlot(sequence); !entry.isHole() {
			l.freePacket(entry)
		}
	}
	l.base, l.floor, l.next = base, base, max(l.next, base)
}

func (l *Log) freePacket(entry *slot) {
	l.pool.put(entry.buffer)
	l.byteCount -= int(entry.size)
	entry.buffer = bufferID{}
}

// RemoveInvalid turns the packets within bounds that isValid rejects into holes, and
// returns the range that spans them. It passes each packet to isValid at most once.
func (l *Log) RemoveInvalid(bounds Range, isValid func(sequence uint64, packet []byte) bool) Range {
	removed := Range{From: l.next}
	for sequence := max(bounds.From, l.base); sequence < min(bounds.To, l.next); sequence++ {
		entry := l.getSlot(sequence)
		if entry.isHole() || entry.isValidated {
			continue
		}
		if entry.isValidated = isValid(sequence, l.Get(sequence)); !entry.isValidated {
			l.freePacket(entry)
			removed = Range{From: min(removed.From, sequence), To: sequence + 1}
		}
	}
	return removed
}

// EvictExpired evicts the packets and holes that are older than Limits.MaxAge.
func (l *Log) EvictExpired(now monotime.Time) {
	if now >= l.nextLimitsAt {
		l.limits = l.nextLimits
	}
	base := l.base
	for base < l.next && now.Sub(l.SeenAt(base)) > l.limits.MaxAge {
		base++
	}
	l.DiscardBefore(base)
}

// Release frees the sequences below end that the log learnt of before seenBefore.
// Unlike evicted ones, ExtendFrom can add them again.
func (l *Log) Release(end uint64, seenBefore monotime.Time) {
	base := l.base
	for base < min(end, l.next) && l.SeenAt(base) < seenBefore {
		base++
	}
	l.ReleaseBefore(base)
}

// ReleaseBefore is DiscardBefore, except that ExtendFrom can add those sequences again.
func (l *Log) ReleaseBefore(base uint64) {
	floor := l.floor
	l.DiscardBefore(base)
	l.floor = floor
}

// Holes yields the runs of holes that lie within the window and within bounds.
func (l *Log) Holes(bounds Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		end := min(bounds.To, l.next)
		for from := max(bounds.From, l.base); from < end; from++ {
			to := from
			for to < end && l.getSlot(to).isHole() {
				to++
			}
			if to > from && !yield(Range{from, to}) {
				return
			}
			from = to
		}
	}
}
