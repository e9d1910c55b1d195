package relayload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

// sample describes one node during the measured interval.
type sample struct {
	CPUCores, IterationsPerSecond  float64
	SentPayloadBps, BusiestLinkBps float64
	ShardCount                     int
	BusiestLoopLoad, BusyLoopCount float64
	OverloadShare                  float64
	PeakMemoryBytes                uint64
	AllocationCount                uint64
	ResentCount, SuspicionCount    uint64
	Latencies                      *hdrhistogram.Snapshot
}

// reading holds the counters of a worker's process at one time.
type reading struct {
	takenAt time.Time
	status  node.Status
	usage   unix.Rusage
	process procfs.ProcStatus
	memory  runtime.MemStats
}

func takeReading(ctx context.Context, running *node.Node) (*reading, error) {
	status, err := running.GetStatus(ctx)
	taken := &reading{takenAt: time.Now(), status: status}
	runtime.ReadMemStats(&taken.memory)
	var processErr error
	self, selfErr := procfs.Self()
	taken.process, processErr = self.NewStatus()
	return taken, errors.Join(err, selfErr, processErr, unix.Getrusage(unix.RUSAGE_SELF, &taken.usage))
}

func (r *reading) getCPUTime() time.Duration {
	return time.Duration(r.usage.Utime.Nano() + r.usage.Stime.Nano())
}

func (r *reading) checkLinks() error {
	for _, link := range r.status.Links {
		if !link.Up || link.DownCount > 0 {
			return fmt.Errorf("link to %s was down without a fault", link.Peer)
		}
	}
	return nil
}

func compareReadings(first, last *reading) sample {
	seconds := last.takenAt.Sub(first.takenAt).Seconds()
	result := sample{
		CPUCores:            (last.getCPUTime() - first.getCPUTime()).Seconds() / seconds,
		IterationsPerSecond: float64(last.status.Loop.IterationCount-first.status.Loop.IterationCount) / seconds,
		PeakMemoryBytes:     last.process.VmHWM,
		AllocationCount:     last.memory.Mallocs - first.memory.Mallocs,
		OverloadShare:       (last.status.Engine.OverloadTime - first.status.Engine.OverloadTime).Seconds() / seconds,
		ShardCount:          len(last.status.Shards),
	}
	for index, before := range first.status.Shards {
		load := (last.status.Shards[index].BusyTime - before.BusyTime).Seconds() / seconds
		result.BusiestLoopLoad = max(result.BusiestLoopLoad, load)
		result.BusyLoopCount += load
	}
	for index := range min(len(first.status.Links), len(last.status.Links)) {
		before, after := first.status.Links[index], last.status.Links[index]
		result.SentPayloadBps += float64(after.SentPayloadBytes-before.SentPayloadBytes) * 8 / seconds
		result.BusiestLinkBps = max(result.BusiestLinkBps, float64(after.SentBytes-before.SentBytes)*8/seconds)
		result.ResentCount += after.ResentCount - before.ResentCount
		result.SuspicionCount += after.SuspicionCount - before.SuspicionCount
	}
	return result
}
