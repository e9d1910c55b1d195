// Package emulate runs "treecast emulate" for a benchmark. It uses only the public
// interface of that command, so it can measure any version of the program.
package emulate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// ErrBrokenPromise reports a run that has ended normally, but with a violation or a false failover.
var ErrBrokenPromise = errors.New("run broke a promise")

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary   string
	Topology api.Topology
	Events   []workload.Event
	// OnStart, if set, gets the process id of the launcher.
	OnStart func(pid int)
}

// Report is the part of the command's report that benchmarks use.
type Report struct {
	AdmittedCount        int               `json:"admitted_count"`
	RefusedCount         int               `json:"refused_count"`
	MaxGapMs             float64           `json:"max_gap_ms"`
	MaxGapWithoutFaultMs float64           `json:"max_gap_without_fault_ms"`
	MaxLatencyMs         float64           `json:"max_latency_ms"`
	FalseFailoverCount   int               `json:"false_failover_count"`
	LinkGbps             float64           `json:"link_gbps"`
	CPUCores             float64           `json:"cpu_cores"`
	Faults               []json.RawMessage `json:"faults"`
	Violations           []json.RawMessage `json:"violations"`
	Timeline             []struct {
		DeliveredGbps float64 `json:"delivered_gbps"`
	} `json:"timeline"`
}

// Run plays a workload. It returns the report together with an error if the run
// had a violation or a false failover, because such a run does not count.
func Run(ctx context.Context, options Options) (Report, error) {
	directory, err := os.MkdirTemp("", "treecast-bench-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(directory)
	topologyPath, workloadPath := filepath.Join(directory, "topology.json"), filepath.Join(directory, "workload.jsonl")
	if err := writeInputs(options, topologyPath, workloadPath); err != nil {
		return Report{}, err
	}

	var output bytes.Buffer
	command := exec.CommandContext(ctx, options.Binary, "emulate", "--topology", topologyPath, "--workload", workloadPath, "--json")
	command.Stdout, command.Stderr = &output, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	if err := command.Start(); err != nil {
		return Report{}, err
	}
	if options.OnStart != nil {
		options.OnStart(command.Process.Pid)
	}
	var report Report
	err = errors.Join(command.Wait(), json.Unmarshal(output.Bytes(), &report))
	if len(report.Violations) > 0 || report.FalseFailoverCount > 0 {
		err = fmt.Errorf("%w: %d false failovers and %d violations", ErrBrokenPromise, report.FalseFailoverCount, len(report.Violations))
	}
	return report, err
}

// FindNodeProcesses returns the children of a launcher whose command line contains text.
func FindNodeProcesses(launcherPID int, text string) (found []procfs.ProcStat) {
	// A process may exit at any time, so what cannot be read is left out.
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if statistics, _ := process.Stat(); statistics.PPID == launcherPID {
			if arguments, _ := process.CmdLine(); strings.Contains(strings.Join(arguments, " "), text) {
				found = append(found, statistics)
			}
		}
	}
	return found
}

func writeInputs(options Options, topologyPath, workloadPath string) error {
	const fileMode = 0o600
	var events bytes.Buffer
	network, err := json.Marshal(options.Topology)
	if err := errors.Join(err, workload.Write(&events, options.Events)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(topologyPath, network, fileMode), os.WriteFile(workloadPath, events.Bytes(), fileMode))
}
