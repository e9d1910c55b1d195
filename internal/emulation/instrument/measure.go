package instrument

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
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
	return errors.Join(s.measureLoads(&measurement.Sample), s.measureProcess(&measurement.Sample))
}

func (s *service) measureLoads(sample *history.NodeSample) error {
	sample.Loads = map[string]*arcload.Load{}
	sample.StreamNumbers = map[string]uint32{}
	return s.node.VisitBranches(context.Background(), func(branch forwarding.BranchStatus) {
		key := nodeapi.FormatLinkKey(branch.PeerID, branch.LinkID)
		if sample.Loads[key] == nil {
			sample.Loads[key] = &arcload.Load{}
		}
		isClaim := sample.Loads[key].AddBranch(branch)
		if isClaim {
			sample.StreamNumbers[branch.StreamID] = branch.Stream
		}
	})
}

func (s *service) measureProcess(sample *history.NodeSample) error {
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime); err != nil {
		return fmt.Errorf("read CPU time: %w", err)
	}
	process, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("read memory use: %w", err)
	}
	statistics, err := process.Stat()
	if err != nil {
		return fmt.Errorf("read memory use: %w", err)
	}
	sample.CPUTime, sample.ResidentBytes = time.Duration(cpuTime.Nano()), statistics.ResidentMemory()
	sample.RunQueueTime, err = s.threads.sumRunQueueTimes(statistics.NumThreads)
	return err
}
