package host

import (
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func (s *service) Measure(_ procedure.None, measurement *Measurement) error {
	var err error
	if measurement.Host, err = measureProcessors(); err != nil {
		return fmt.Errorf("read CPU statistics: %w", err)
	}
	measurement.Host.SocketOverflowCount = s.outside.CountOverflows()
	s.outside.AccessSet(func(set *probe.Set) { measurement.Observations.Buckets = set.TakeBuckets() })
	for _, result := range mapNodes(s, measureNode) {
		if result != nil {
			measurement.Nodes = append(measurement.Nodes, result.Sample)
			measurement.Observations.Append(result.Observations)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	measurement.Observations.Exits, s.exits = s.exits, nil
	return nil
}

// measureNode returns nil for a manager and for a node that is down or paused.
func measureNode(n *node) *instrument.Measurement {
	if result, ok := queryNode(n, instrument.Measure, procedure.None{}); ok {
		return &result
	}
	return nil
}

func measureProcessors() (history.HostSample, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return history.HostSample{}, err
	}
	statistics, err := fileSystem.Stat()
	total := statistics.CPUTotal
	// The kernel measures idle time exactly, but samples busy time at its own tick,
	// which has a fixed phase against the nodes' ticks.
	idleSeconds := total.Idle + total.Iowait
	return history.HostSample{
		CoreCount:   len(statistics.CPU),
		BusySeconds: float64(len(statistics.CPU))*monotime.ReadHostClock().Seconds() - idleSeconds,
		IdleSeconds: idleSeconds,
	}, err
}
