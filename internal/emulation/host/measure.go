package host

import (
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func (s *service) Measure(_ procedure.None, measurement *Measurement) error {
	var err error
	if measurement.Host, err = MeasureProcessors(); err != nil {
		return fmt.Errorf("read CPU statistics: %w", err)
	}
	if err := s.measureInterface(&measurement.Host); err != nil {
		return fmt.Errorf("read interface statistics: %w", err)
	}
	measurement.Host.SocketOverflowCount = s.outside.CountOverflows()
	s.outside.AccessSet(func(set *probe.Set) { measurement.Observations = set.TakeObservations() })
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

// getAllowedCores returns the process's affinity at the first measurement, which precedes any fault that changes it.
var getAllowedCores = sync.OnceValues(func() (cores unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(0, &cores)
	return cores, err
})

// MeasureProcessors reads the counters of the cores that the process may use.
func MeasureProcessors() (history.HostSample, error) {
	cores, affinityErr := getAllowedCores()
	fileSystem, err := procfs.NewDefaultFS()
	if err := errors.Join(affinityErr, err); err != nil {
		return history.HostSample{}, err
	}
	statistics, err := fileSystem.Stat()
	return sumCoreTimes(statistics.CPU, &cores, monotime.ReadHostClock().Seconds()), err
}

func sumCoreTimes(times map[int64]procfs.CPUStat, cores *unix.CPUSet, uptimeSeconds float64) (sample history.HostSample) {
	for index, core := range times {
		if cores.IsSet(int(index)) {
			sample.CoreCount++
			sample.IdleSeconds += core.Idle + core.Iowait
			sample.StealSeconds += core.Steal
		}
	}
	// The kernel measures idle time exactly, but samples busy time at its own tick,
	// which has a fixed phase against the nodes' ticks.
	sample.BusySeconds = float64(sample.CoreCount)*uptimeSeconds - sample.IdleSeconds
	return sample
}
