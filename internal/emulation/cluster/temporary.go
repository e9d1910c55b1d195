package cluster

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	memoryDirectory = "/dev/shm"
	// minFreeBytes is thirty times what Palomar's 400 creates write. A container often has only 64 MiB.
	minFreeBytes = 1 << 30
)

// CreateTemporaryDirectory returns a new directory for a cluster of nodeCount nodes. That of a
// large cluster is in memory, unless TMPDIR is set: on a virtual machine the managers' disk
// syncs stall the nodes that share their cores. See journal/host-scheduling.md.
func CreateTemporaryDirectory(nodeCount int) (string, error) {
	parent := os.Getenv("TMPDIR")
	if parent == "" && nodeCount >= minBatchNodeCount && hasWritableSpace(memoryDirectory) {
		parent = memoryDirectory
	}
	return os.MkdirTemp(parent, "treecast-")
}

func hasWritableSpace(directory string) bool {
	var usage unix.Statfs_t
	return unix.Access(directory, unix.W_OK) == nil && unix.Statfs(directory, &usage) == nil && usage.Bavail*uint64(usage.Bsize) >= minFreeBytes
}
