package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// ownProcess is the key of this process among the managers' ids.
const ownProcess = ""

// measurePhase runs one phase with the readers. It then waits, unmeasured but for the elections, until the cluster has settled.
func (b *benchmark) measurePhase(ctx context.Context, next phase) (PhaseResult, error) {
	result := PhaseResult{Phase: next.name}
	before, err := b.admin.GetStatus(ctx)
	if err != nil {
		return result, err
	}
	readID := before.Leader // Only the leader's metrics have the streams.
	if next.warmUpTime > 0 {
		stopReaders := b.startReaders(ctx, readID)
		_ = ctxtime.Sleep(ctx, next.warmUpTime) // The phase checks ctx.
		stopReaders()
	}
	var profiles errgroup.Group
	profileEnd := make(chan struct{})
	if next.stopsManagers {
		readID = b.topology.Managers[slices.IndexFunc(b.topology.Managers, func(m api.TopologyManager) bool { return m.ID != readID })].ID
	} else if b.options.OutputDirectory != "" {
		profiles.Go(func() error { return b.saveOwnProfile(next.name, profileEnd) })
		for id := range b.managers {
			profiles.Go(func() error { return b.saveProfiles(ctx, next.name, id, id == before.Leader, profileEnd) })
		}
	}
	cpuBefore, cpuErr := b.readCPUSeconds()
	stopReaders, startedAt := b.startReaders(ctx, readID), time.Now()
	err = errors.Join(cpuErr, next.run(b, ctx, &result))
	result.Seconds = roundResult(time.Since(startedAt).Seconds())
	cpuAfter, cpuErr := b.readCPUSeconds()
	close(profileEnd)
	result.Reads = stopReaders()
	result.Cores = computeCores(cpuBefore, cpuAfter, before.Leader, result.Seconds)
	if err = errors.Join(err, cpuErr, profiles.Wait()); err != nil {
		return result, err
	}
	settleErr := b.waitUntilSettled(ctx)
	if settleErr == nil && next.stopsManagers {
		settleErr = b.checkStreams(ctx)
	}
	after, err := b.admin.GetStatus(ctx)
	if err == nil {
		result.ElectionCount = after.Term - before.Term
	}
	return result, errors.Join(settleErr, err)
}

// readCPUSeconds returns the CPU time of each manager and of ownProcess.
func (b *benchmark) readCPUSeconds() (map[string]float64, error) {
	seconds, pids := maps.Clone(b.endedCPUSeconds), map[string]int{ownProcess: os.Getpid()}
	for id, command := range b.managers {
		pids[id] = command.Process.Pid
	}
	for id, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		seconds[id] += stat.CPUTime()
	}
	return seconds, nil
}

func computeCores(before, after map[string]float64, leaderID string, elapsedSeconds float64) map[string]float64 {
	cores := map[string]float64{}
	for id, seconds := range after {
		role := "followers"
		switch id {
		case leaderID:
			role = "leader"
		case ownProcess:
			role = "nodes"
		}
		cores[role] = roundResult(cores[role] + (seconds-before[id])/max(elapsedSeconds, 0.01))
	}
	return cores
}

// saveOwnProfile saves the CPU profile of the simulated nodes and the clients until end is closed.
func (b *benchmark) saveOwnProfile(phaseName string, end <-chan struct{}) error {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	<-end
	pprof.StopCPUProfile()
	return os.WriteFile(filepath.Join(b.options.OutputDirectory, phaseName+".nodes.pprof"), profile.Bytes(), 0o600)
}

// saveProfiles saves one CPU profile after another until end is closed. pprof adds them up.
func (b *benchmark) saveProfiles(ctx context.Context, phaseName, managerID string, isLeader bool, end <-chan struct{}) error {
	name := managerID
	if isLeader {
		name = "leader"
	}
	for number := 0; !isClosed(end); number++ {
		var profile bytes.Buffer
		if err := b.copyDocument(ctx, &profile, managerID, "/debug/pprof/profile?seconds=4"); err != nil {
			return fmt.Errorf("profile of %s: %w", managerID, err)
		}
		path := filepath.Join(b.options.OutputDirectory, fmt.Sprintf("%s.%s.%02d.pprof", phaseName, name, number))
		if err := os.WriteFile(path, profile.Bytes(), 0o600); err != nil {
			return err
		}
	}
	var allocations bytes.Buffer
	if err := b.copyDocument(ctx, &allocations, managerID, "/debug/pprof/allocs"); err != nil {
		return fmt.Errorf("allocations of %s: %w", managerID, err)
	}
	return os.WriteFile(filepath.Join(b.options.OutputDirectory, fmt.Sprintf("%s.%s.allocs", phaseName, name)), allocations.Bytes(), 0o600)
}
