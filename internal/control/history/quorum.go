package history

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/archive"
)

// EncodeQuorumTime returns the archive's entry which proves that the managers had a leader at now.
func EncodeQuorumTime(now time.Time) []archive.Entry {
	return []archive.Entry{{Key: quorumKey, Revision: uint64(now.UnixNano()), EndAt: now.UnixNano()}}
}

// ReadQuorumTime returns the latest argument of EncodeQuorumTime that store has, or the zero Time.
func ReadQuorumTime(ctx context.Context, store Store) time.Time {
	if results, err := store.Scan(ctx, []archive.Range{{Prefix: quorumKey}}); err == nil && len(results[0]) > 0 {
		return time.Unix(0, results[0][0].EndAt)
	}
	return time.Time{}
}
