// Package emulate runs "treecast emulate" for a benchmark. It uses only the public
// interface of that command, so it can measure any version of the program.
package emulate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const fileMode = 0o600

// ErrBrokenPromise reports a run that has ended normally, but with a violation or a false failover.
var ErrBrokenPromise = errors.New("run broke a promise")

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary   string
	Topology api.Topology
	Events   []workload.Event
	// ReportPath, if set, is where the whole report goes, with the extensions .json and .html.
	ReportPath string
	// OnStart, if set, gets the process id of the launcher.
	OnStart func(pid int)
	// OnProgress, if set, gets the workload's time whenever the launcher logs its progress, which is every 5 s.
	OnProgress func(offset time.Duration)
}

// Report is the part of the command's report that benchmarks use.
type Report struct {
	AdmittedCount        int     `json:"admitted_count"`
	RefusedCount         int     `json:"refused_count"`
	MaxGapMs             float64 `json:"max_gap_ms"`
	MaxGapWithoutFaultMs float64 `json:"max_gap_without_fault_ms"`
	MaxLatencyMs         float64 `json:"max_latency_ms"`
	ReliableLostCount    uint64  `json:"reliable_lost_count"`
	// RedundancyShares is nil if the program does not measure them.
	*report.RedundancyShares
	FalseFailoverCount int     `json:"false_failover_count"`
	LinkGbps           float64 `json:"link_gbps"`
	CPUCores           float64 `json:"cpu_cores"`
	// NodeTime is nil if the program does not measure it. The faults then have no quantiles either.
	NodeTime   *report.NodeTime     `json:"node_time,omitempty"`
	Faults     []report.FaultEffect `json:"faults"`
	Violations []checker.Violation  `json:"violations"`
	Timeline   []report.Period      `json:"timeline"`
	// StealPercent is the share of the cores' time that a hypervisor withheld while the program ran. Run measures it.
	StealPercent float64 `json:"steal_percent"`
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
	if options.ReportPath != "" {
		command.Args = append(command.Args, "--report", options.ReportPath+".html")
	}
	command.Stdout, command.Stderr = &output, os.Stderr
	if options.OnProgress != nil {
		command.Stderr = io.MultiWriter(os.Stderr, progressWriter(options.OnProgress))
	}
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	before, err := host.MeasureProcessors()
	if err != nil {
		return Report{}, err
	}
	if err := command.Start(); err != nil {
		return Report{}, err
	}
	if options.OnStart != nil {
		options.OnStart(command.Process.Pid)
	}
	var result Report
	err = errors.Join(command.Wait(), json.Unmarshal(output.Bytes(), &result))
	if len(result.Violations) > 0 || result.FalseFailoverCount > 0 {
		err = fmt.Errorf("%w: %d false failovers and %d violations", ErrBrokenPromise, result.FalseFailoverCount, len(result.Violations))
	}
	after, measureErr := host.MeasureProcessors()
	_, result.StealPercent = report.MeasureHost(before, after)
	var writeErr error
	if options.ReportPath != "" {
		writeErr = os.WriteFile(options.ReportPath+".json", output.Bytes(), fileMode)
	}
	return result, cmp.Or(measureErr, writeErr, err)
}

var progressLine = regexp.MustCompile(`delivering .* at=(\S+)\n`)

// progressWriter takes the launcher's log, and passes on the time of each progress line.
type progressWriter func(offset time.Duration)

func (w progressWriter) Write(lines []byte) (int, error) {
	for _, match := range progressLine.FindAllSubmatch(lines, -1) {
		if offset, err := time.ParseDuration(string(match[1])); err == nil {
			w(offset)
		}
	}
	return len(lines), nil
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
	var events bytes.Buffer
	network, err := json.Marshal(options.Topology)
	if err := errors.Join(err, workload.Write(&events, options.Events)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(topologyPath, network, fileMode), os.WriteFile(workloadPath, events.Bytes(), fileMode))
}
