package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// callTimeout bounds the wait for a node that something other than the launcher has paused.
const callTimeout = 3 * time.Second

// node is a manager, relay or gateway across its restarts.
type node struct {
	id        string
	role      pki.Role
	directory string
	onExit    func(status string)
	process   atomic.Pointer[process]

	// mutex guards the following fields and orders the changes of process.
	mutex     sync.Mutex
	settings  instrument.Settings
	dutyCycle dutyCycle
	// earlierRecords are from processes that have ended, and latestRecords is the last copy from the current one.
	earlierRecords, latestRecords history.ProbeRecords
}

func (n *node) getConfigFile() string { return filepath.Join(n.directory, config.NodeFileName) }

func (n *node) bootstrapManager() error {
	if output, err := newCommand("manager", "bootstrap", "--config", n.getConfigFile()).CombinedOutput(); err != nil {
		return fmt.Errorf("bootstrap %s: %w: %s", n.id, err, output)
	}
	return nil
}

// startProcess requires the mutex, and that no process of the node runs.
func (n *node) startProcess(disk workload.Disk) error {
	if err := prepareDisk(n.directory, disk); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(n.directory, LogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, privateFileMode)
	if err != nil {
		return err
	}
	defer log.Close()
	command, hasInstrument := newCommand(string(n.role), "--config", n.getConfigFile()), n.role != pki.RoleManager
	if command.Stdout, command.Stderr = log, log; hasInstrument {
		command.Args = append(command.Args, "--emulated")
	} else if n.settings.AllowProbes {
		command.Args = append(command.Args, "--allow-probes")
	}
	started, err := startProcess(command, scheduling{role: n.role, isBatch: n.settings.IsBatchScheduled}, hasInstrument, n.onExit)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.id, err)
	}
	n.process.Store(started)
	n.earlierRecords.Append(n.latestRecords)
	n.latestRecords = history.ProbeRecords{}
	n.sendSettings()
	return renameio.WriteFile(filepath.Join(n.directory, pidFileName), []byte(strconv.Itoa(command.Process.Pid)+"\n"), privateFileMode)
}

// applyFault returns the time at which the fault began.
func (n *node) applyFault(fault NodeFault, clock probe.Clock) (time.Duration, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if fault.Op != workload.OpResume {
		n.refreshRecords()
	}
	n.dutyCycle.stop()
	current, at := n.process.Load(), clock.Now()
	if fault.Op != workload.OpKill && fault.Op != workload.OpRestart {
		err := current.setPaused(fault.Op == workload.OpPause)
		if errors.Is(err, os.ErrProcessDone) {
			err = fmt.Errorf("%s is down; only restart brings it back", n.id)
		} else if fault.Op == workload.OpSlow || fault.Op == workload.OpStall {
			n.dutyCycle.start(current, fault)
		}
		n.setBlackhole(err == nil && fault.Op == workload.OpBlackhole)
		return at, err
	}
	current.stop(syscall.SIGKILL)
	n.setBlackhole(false)
	if fault.Op == workload.OpRestart {
		return at, n.startProcess(fault.Disk)
	}
	return at, nil
}

// setBlackhole requires the mutex.
func (n *node) setBlackhole(isBlackhole bool) {
	if n.settings.IsBlackhole != isBlackhole {
		n.settings.IsBlackhole = isBlackhole
		n.sendSettings()
	}
}

func (n *node) changeSettings(change func(*instrument.Settings)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.settings)
	n.sendSettings()
}

// sendSettings requires the mutex. It reports no error, because a paused node
// applies the settings when it resumes, and a dead one when it restarts.
func (n *node) sendSettings() {
	current := n.process.Load()
	if current.client == nil {
		return
	}
	n.settings.Version++
	settings := n.settings
	settings.Conditions, settings.Rates = maps.Clone(settings.Conditions), maps.Clone(settings.Rates)
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	if !current.canRespond() {
		cancel()
	}
	_ = instrument.Configure.Send(ctx, current.client, settings)
}

func (n *node) copyRecords() history.ProbeRecords {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.refreshRecords()
	var records history.ProbeRecords
	records.Append(n.earlierRecords)
	records.Append(n.latestRecords)
	return records
}

// refreshRecords requires the mutex.
func (n *node) refreshRecords() {
	if n.role != pki.RoleGateway {
		return
	}
	if records, ok := queryNode(n, instrument.CopyProbeRecords, procedure.None{}); ok {
		n.latestRecords = records
	}
}

// queryNode calls a method of the node's instrument, and reports whether the node answered.
func queryNode[Request, Response any](n *node, method procedure.Method[Request, Response], request Request) (response Response, ok bool) {
	current := n.process.Load()
	if !current.canRespond() {
		return response, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	response, err := method.Call(ctx, current.client, request)
	return response, err == nil
}
