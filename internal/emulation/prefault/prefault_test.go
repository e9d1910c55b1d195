package prefault

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestEstimateCountsOnlyStreamsThatLiveAtOnce(t *testing.T) {
	network := api.Topology{Relays: make([]api.TopologyNode, 2), Sites: make([]api.TopologyNode, 3)}
	spec := api.StreamSpec{Receivers: []string{"b", "c"}, RateMbps: 8}
	events := []workload.Event{
		{Op: workload.OpCreate, ID: "1", Spec: spec},
		{Op: workload.OpCreate, ID: "2", Spec: spec},
		{Op: workload.OpDelete, ID: "1"},
		{Op: workload.OpCreate, ID: "3", Spec: spec},
		{Op: workload.OpDelete, ID: "2"},
	}
	if size, expected := EstimateClusterBytes(network, events), 5*NodeBytes+2*3*4_000_000; size != expected {
		t.Errorf("EstimateClusterBytes = %d, expected %d for two streams with three logs each", size, expected)
	}
}

func TestTouchMemoryMakesThePagesResident(t *testing.T) {
	const size = 4 * chunkSize
	if err := TouchMemory(size); err != nil {
		t.Fatal(err)
	}
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil || usage.Maxrss<<10 < size {
		t.Errorf("peak resident size is %d KiB (%v), expected at least %d bytes", usage.Maxrss, err, size)
	}
}
