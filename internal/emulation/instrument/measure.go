package instrument

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

func (s *service) Measure(_ procedure.None, measurement *Measurement) error {
	err := s.executeOnLoop(func() { measurement.Observations = s.probes.TakeObservations() })
	if err != nil {
		return err
	}
	measurement.Observations.Append(s.events.takeObservations())
	status, err := s.node.GetStatus(context.Background())
	if err != nil {
		return err
	}
	measurement.Sample = history.NodeSample{
		ID: s.id, StartedAt: s.startedAt, At: s.clock.Now(), SentBytes: map[string]uint64{},
		LinkDropCount: s.network.Counters().QueueDropCount, SocketOverflowCount: status.Socket.OverflowCount, MaxLateness: status.Loop.MaxLateness,
		DuplicateBytes: status.Engine.DuplicateBytes, PlannedFeedCount: status.PlannedFeedCount, FlowingFeedCount: status.FlowingFeedCount,
		SendTime: status.Socket.SendTime,
	}
	for _, linkStatus := range status.Links {
		measurement.Sample.SentBytes[nodeapi.FormatLinkKey(linkStatus.Peer, linkStatus.LinkID)] = linkStatus.SentBytes
		measurement.Sample.SentPayloadBytes += linkStatus.SentPayloadBytes
		measurement.Sample.SentFeedBytes += linkStatus.SentFeedBytes
		measurement.Sample.ResentBytes += linkStatus.ResentBytes
	}
	measurement.Sample.RunQueueTime, err = sumRunQueueTimes()
	return errors.Join(err, measureProcess(&measurement.Sample))
}

func measureProcess(sample *history.NodeSample) error {
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime); err != nil {
		return fmt.Errorf("read CPU time: %w", err)
	}
	process, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("read memory use: %w", err)
	}
	statistics, err := process.Stat()
	sample.CPUTime, sample.ResidentBytes = time.Duration(cpuTime.Nano()), statistics.ResidentMemory()
	return err
}

// sumRunQueueTimes returns for how long the process's threads have waited for a core. It leaves out
// the Go runtime's monitor, which is the second thread: that wakes most often, and delays no packet when it waits.
func sumRunQueueTimes() (time.Duration, error) {
	const monitorThreadIndex = 1 // The kernel lists threads in order of creation.
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return 0, fmt.Errorf("list threads: %w", err)
	}
	var sum time.Duration
	for index, thread := range threads {
		if index == monitorThreadIndex {
			continue
		}
		statistics, _ := thread.Schedstat() // A thread may have ended, and a kernel may have no such statistics.
		sum += time.Duration(statistics.WaitingNanoseconds)
	}
	return sum, nil
}
