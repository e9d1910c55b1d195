package instrument

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

// maxLinkEventCount bounds the memory of a node whose launcher never measures it.
const maxLinkEventCount = 10_000

var linkStatesByEvent = map[forwarding.EventKind]history.LinkState{
	forwarding.LinkUp:        history.LinkUp,
	forwarding.LinkSuspected: history.LinkSuspected,
	forwarding.LinkDown:      history.LinkDown,
}

func (s *service) recordEvent(event forwarding.Event) {
	state, isLinkEvent := linkStatesByEvent[event.Kind]
	if isLinkEvent && event.Reason != string(link.ReasonPeerDown) && len(s.linkEvents) < maxLinkEventCount {
		peer := nodeapi.FormatLinkKey(event.Peer, event.LinkID)
		s.linkEvents = append(s.linkEvents, history.LinkEvent{At: s.clock.ConvertTime(event.Time), Node: s.id, Peer: peer, State: state, Reason: event.Reason})
	}
}

func (s *service) Measure(_ procedure.None, measurement *Measurement) error {
	err := s.executeOnLoop(func() {
		measurement.Observations = history.Observations{LinkEvents: s.linkEvents, Buckets: s.probes.TakeBuckets()}
		s.linkEvents = nil
	})
	if err != nil {
		return err
	}
	status, err := s.node.GetStatus(context.Background())
	if err != nil {
		return err
	}
	measurement.Sample = history.NodeSample{
		ID: s.id, StartedAt: s.startedAt, At: s.clock.Now(), SentBytes: map[string]uint64{},
		LinkDropCount: s.network.Counters().QueueDropCount, SocketOverflowCount: status.Socket.OverflowCount, MaxLateness: status.Loop.MaxLateness,
		DuplicateBytes: status.Engine.DuplicateBytes, PlannedFeedCount: status.PlannedFeedCount, FlowingFeedCount: status.FlowingFeedCount,
	}
	for _, linkStatus := range status.Links {
		measurement.Sample.SentBytes[nodeapi.FormatLinkKey(linkStatus.Peer, linkStatus.LinkID)] = linkStatus.SentBytes
		measurement.Sample.SentPayloadBytes += linkStatus.SentPayloadBytes
		measurement.Sample.SentFeedBytes += linkStatus.SentFeedBytes
		measurement.Sample.ResentBytes += linkStatus.ResentBytes
	}
	return measureProcess(&measurement.Sample)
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
