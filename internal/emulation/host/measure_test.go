package host

import (
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

func TestHostLoadCountsOnlyTheAllowedCores(t *testing.T) {
	var cores unix.CPUSet
	cores.Set(1)
	sample := sumCoreTimes(map[int64]procfs.CPUStat{0: {Idle: 100, Steal: 9}, 1: {Idle: 4, Iowait: 1, Steal: 2}}, &cores, 100)
	if expected := (history.HostSample{CoreCount: 1, BusySeconds: 95, IdleSeconds: 5, StealSeconds: 2}); sample != expected {
		t.Errorf("the sample is %+v, expected %+v", sample, expected)
	}
}
