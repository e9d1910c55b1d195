package framing

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

type wireBitCounter int64

func (c *wireBitCounter) Publish(_ monotime.Time, payload []byte) {
	*c += wireBitCounter(8 * (len(payload) + wire.PacketOverhead))
}

func TestSlowStreamStaysWithinItsReservation(t *testing.T) {
	const durationSeconds = 30
	for _, size := range []int64{48, 80, 188} {
		for rateBps := int64(1_000); rateBps < 400_000; rateBps += 7_000 {
			var bitCount wireBitCounter
			packer, dueAt := NewPacker(&bitCount, 1500, rateBps), monotime.Never
			for elapsed := time.Duration(0); elapsed < durationSeconds*time.Second; elapsed += time.Duration(8 * size * int64(time.Second) / rateBps) {
				now := monotime.Time(1).Add(elapsed)
				if dueAt <= now {
					packer.Flush(dueAt)
				}
				packer.Append(now, 0, make([]byte, size))
				dueAt = packer.Flush(now)
			}
			if wireBps := int64(bitCount) / durationSeconds; wireBps > plan.ComputeReservedBps(rateBps) {
				t.Errorf("%d bit/s in messages of %d bytes use %d bit/s, but %d are reserved", rateBps, size, wireBps, plan.ComputeReservedBps(rateBps))
			}
		}
	}
}
