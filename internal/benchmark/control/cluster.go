package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/benchmark/simulated"
	"github.com/palomar-broadcast/treecast/internal/config"
)

const managerCount = 3

// benchmark is one run. Only the goroutine of Run changes it.
type benchmark struct {
	options   Options
	topology  api.Topology
	directory string
	config    api.ClusterConfig
	network   simulated.Network
	// admin uses any manager. Each of replicaClients starts at another one.
	admin          *client.Client
	replicaClients []*client.Client
	httpClient     *http.Client
	token          string

	managers map[string]*exec.Cmd
	// endedCPUSeconds holds the CPU time of each manager's earlier processes.
	endedCPUSeconds map[string]float64
	// stopFuncs has a function for each running node, which returns its error.
	stopFuncs map[string]func() error
	// drawnCount counts the results of drawCreates. streamIDs has those that the first phase has admitted.
	drawnCount int
	streamIDs  []string
	// uncertainIDs has the id of each stream whose create or deletion failed. Any goroutine may add to it.
	uncertainIDs sync.Map
}

func newBenchmark(options Options) (b *benchmark, err error) {
	b = &benchmark{
		options: options, managers: map[string]*exec.Cmd{}, endedCPUSeconds: map[string]float64{}, stopFuncs: map[string]func() error{},
	}
	if b.topology, err = buildTopology(options); err != nil {
		return nil, err
	}
	b.directory, err = os.MkdirTemp("", "treecast-control-")
	return b, err
}

func (b *benchmark) bootstrapCluster(ctx context.Context) (err error) {
	if b.topology, err = simulated.AssignAddresses(ctx, b.topology, managerCount); err != nil {
		return err
	}
	if b.config, err = config.WriteBundles(b.directory, b.topology); err != nil {
		return err
	}
	for _, member := range b.topology.Managers {
		bootstrap := exec.CommandContext(ctx, b.options.Binary, "manager", "bootstrap", "--config", config.GetNodeFile(b.directory, member.ID))
		if output, err := bootstrap.CombinedOutput(); err != nil {
			return fmt.Errorf("bootstrap %s: %w: %s", member.ID, err, output)
		}
	}
	return nil
}

// startCluster returns once every node has reported.
func (b *benchmark) startCluster(ctx context.Context) error {
	if err := b.startManagers(); err != nil {
		return err
	}
	if err := b.createClients(); err != nil {
		return err
	}
	var nodeIDs []string
	for _, node := range slices.Concat(b.topology.Relays, b.topology.Sites) {
		nodeIDs = append(nodeIDs, node.ID)
	}
	if err := b.startNodes(ctx, nodeIDs); err != nil {
		return err
	}
	return b.waitUntilSettled(ctx)
}

func (b *benchmark) startManagers() (err error) {
	for _, member := range b.topology.Managers {
		err = errors.Join(err, b.startManager(member.ID))
	}
	return err
}

func (b *benchmark) killManagers() (err error) {
	for id := range b.managers {
		err = errors.Join(err, b.killManager(id))
	}
	return err
}

func (b *benchmark) startManager(id string) error {
	logPath := filepath.Join(cmp.Or(b.options.OutputDirectory, b.directory), id+".log")
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(b.options.Binary, "manager", "--config", config.GetNodeFile(b.directory, id))
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(b.options.ManagerCoreCount, runtime.NumCPU())))
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, log
	if err := command.Start(); err != nil {
		return err
	}
	b.managers[id] = command
	return nil
}

// killManager returns an error if the manager had stopped by itself.
func (b *benchmark) killManager(id string) error {
	command := b.managers[id]
	delete(b.managers, id)
	err := errors.Join(command.Process.Kill(), command.Wait())
	b.endedCPUSeconds[id] += (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
	if command.ProcessState.Exited() {
		return fmt.Errorf("%s stopped by itself: %w", id, err)
	}
	return nil
}

// startNodes adds all nodes before it runs one, so that none reports a link to another as down.
func (b *benchmark) startNodes(ctx context.Context, ids []string) error {
	managerURLs, runFuncs := slices.Collect(maps.Values(b.config.API)), map[string]func(context.Context) error{}
	for _, id := range ids {
		settings, err := config.LoadNode(config.GetNodeFile(b.directory, id))
		if err != nil {
			return err
		}
		if runFuncs[id], err = b.network.AddNode(settings, managerURLs, simulated.Options{IsWitness: true, IsOnAir: true}); err != nil {
			return err
		}
	}
	for id, run := range runFuncs {
		ctx, cancel := context.WithCancel(ctx)
		result := make(chan error, 1)
		go func() { result <- run(ctx) }()
		b.stopFuncs[id] = func() error {
			cancel()
			return <-result
		}
	}
	return nil
}

func (b *benchmark) stopNodes(ids []string) error {
	var stopping sync.WaitGroup
	errs := make([]error, len(ids))
	for index, id := range ids {
		stop := b.stopFuncs[id]
		delete(b.stopFuncs, id)
		stopping.Go(func() { errs[index] = stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

func (b *benchmark) stopCluster() error {
	return errors.Join(b.killManagers(), b.stopNodes(slices.Collect(maps.Keys(b.stopFuncs))), os.RemoveAll(b.directory))
}

// waitUntilSettled returns once every manager and link is up and no stream is changing.
func (b *benchmark) waitUntilSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.options.Timeout)
	defer cancel()
	var latest api.Status
	for ticks := time.Tick(500 * time.Millisecond); ctx.Err() == nil; <-ticks {
		status, err := b.admin.GetStatus(ctx)
		if err != nil {
			continue
		}
		latest = status
		isManagerMissing := slices.ContainsFunc(status.ManagerStates, func(member api.ManagerStatus) bool { return member.State != api.ManagerUp })
		changingCount := status.InstallingStreamCount + status.RecoveringStreamCount + len(status.DrainingStreams)
		if !isManagerMissing && status.Links.Up == len(b.topology.Links) && changingCount == 0 {
			return nil
		}
	}
	return fmt.Errorf("after %v, %d of %d links are up, and %d streams are installing, %d recovering and %d draining: %w", b.options.Timeout,
		latest.Links.Up, len(b.topology.Links), latest.InstallingStreamCount, latest.RecoveringStreamCount, len(latest.DrainingStreams), ctx.Err())
}
