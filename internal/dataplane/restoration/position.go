package restoration

import "github.com/palomar-broadcast/treecast/internal/dataplane/wire"

// IsAhead reports whether a log that ends at next has packets for a node at position.
func IsAhead(next, position wire.PacketID) bool {
	if next.Epoch == position.Epoch {
		return next.Sequence > position.Sequence
	}
	return !position.Epoch.Supersedes(next.Epoch)
}
