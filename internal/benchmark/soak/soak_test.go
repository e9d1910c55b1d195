package soak

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestWorkloadHasChurnAndEveryFault(t *testing.T) {
	network, _ := topology.Parse("small.topology.json", workload.SmallTopology)
	events, err := buildWorkload(network, Options{Seed: 1, Duration: 2 * time.Minute, LiveStreamCount: 12, RateScale: 1})
	if err != nil {
		t.Fatal(err)
	}
	if err := workload.CheckReferences("soak", events, network); err != nil {
		t.Error(err)
	}
	for _, op := range []workload.Op{workload.OpUpdate, workload.OpDelete, workload.OpKill, workload.OpPause, workload.OpCut} {
		if !slices.ContainsFunc(events, func(event workload.Event) bool { return event.Op == op }) {
			t.Errorf("the workload has no %s", op)
		}
	}
}

func TestSummaryShowsGrowth(t *testing.T) {
	sizes := make([]float64, 59)
	for index := range sizes {
		sizes[index] = float64(index)
	}
	if periods := summarizeSizes(sizes); len(periods) != periodCount || periods[0].MaxMiB != 9 || periods[periodCount-1].MaxMiB != 58 {
		t.Errorf("periods = %+v, expected %d with maxima from 9 to 58", periods, periodCount)
	}
}
