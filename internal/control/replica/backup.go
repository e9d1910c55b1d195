package replica

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// backupName is the name in a backup's gzip header. The content is a snapshot, which has its own version.
const backupName = "treecast-backup"

// ErrInvalidBackup means that a file is not a backup, is damaged, or has an unknown version.
var ErrInvalidBackup = errors.New("invalid backup")

// Backup writes a state that includes every command acknowledged before the
// call. It fails with ErrNotLeader before it writes anything.
func (r *Replica) Backup(ctx context.Context, writer io.Writer) error {
	if err := r.ConfirmLeadership(ctx); err != nil {
		return err
	}
	captured, err := r.node.applier.captureState()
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

// ReadBackup restores machine from a backup, verifies the backup's checksum,
// and returns the position of the last command in it. It leaves what follows the state unread, if backup is an io.ByteReader.
func ReadBackup(backup io.Reader, machine StateMachine) (nodeapi.Position, error) {
	summary, err := readBackupSummary(backup, machine)
	return summary.Position, err
}

func readBackupSummary(backup io.Reader, machine StateMachine) (logSummary, error) {
	decompressor, err := gzip.NewReader(backup)
	if err != nil || decompressor.Name != backupName {
		return logSummary{}, fmt.Errorf("%w: it does not start with a Treecast backup header", ErrInvalidBackup)
	}
	decompressor.Multistream(false)
	restored := newApplier(machine)
	if err := restored.restoreSnapshot(decompressor); err != nil {
		return logSummary{}, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
	}
	// gzip verifies its checksum at the end of the stream, which machine need not have read.
	if _, err := io.Copy(io.Discard, decompressor); err != nil {
		return logSummary{}, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
	}
	return *restored.applied.Load(), nil
}
