package replica

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
)

// backupName is the name in a backup's gzip header. The content is a snapshot, which has its own version.
const backupName = "treecast-backup"

// Backup writes a state that includes every command acknowledged before the
// call. It fails with ErrNotLeader before it writes anything.
func (r *Replica) Backup(ctx context.Context, writer io.Writer) error {
	if err := r.ConfirmLeadership(ctx); err != nil {
		return err
	}
	captured, err := r.applier.captureSnapshot()
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(writer)
	compressor.Name = backupName
	if err := captured.encode(compressor); err != nil {
		return fmt.Errorf("write backup: %w", err)
	}
	return compressor.Close()
}
