// Package relayload measures the CPU time, memory and latency of one relay.
//
// The relay and the gateways around it are separate processes that run the
// production event loop on loopback sockets, with fixed tables and no manager.
// Every byte is verified, and a run that loses a message fails.
package relayload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// warmUpTime lets the links come up, the stream logs fill, and the backlog of their page faults drain.
	warmUpTime = 10 * time.Second
	// The gateways' periods are no multiples of the relay's, so packets reach it in every phase of its loop.
	sourcePeriod = 531 * time.Microsecond
	sinkPeriod   = 1031 * time.Microsecond
	mebibyte     = 1 << 20
)

// Options describes one run.
type Options struct {
	// WorkerCommand starts a process that calls RunWorker.
	WorkerCommand []string
	// Stderr, which defaults to os.Stderr, gets the workers' errors concurrently.
	Stderr io.Writer
	// Period is the relay's loop period.
	Period time.Duration
	// ShardCount is the relay's node.Options.ShardCount.
	ShardCount int
	Duration   time.Duration
}

// Result describes the relay during the measured interval. Rates count stream payload.
type Result struct {
	StreamCount int     `json:"stream_count"`
	InputGbps   float64 `json:"input_gbps"`
	OutputGbps  float64 `json:"output_gbps"`
	CPUCores    float64 `json:"cpu_cores"`
	ShardCount  int     `json:"shard_count"`
	// BusiestLoopLoad is the highest share of the time that one of the relay's event loops was busy.
	BusiestLoopLoad float64 `json:"busiest_loop_load"`
	// GatewayCPUCores is that of all sources and sinks, which share the host with the relay.
	GatewayCPUCores    float64 `json:"gateway_cpu_cores"`
	BusiestGatewayLoad float64 `json:"busiest_gateway_load"`
	// These are the highest shares of the time in which a shard of the relay, or a gateway, had the lag of an overload.
	OverloadShare        float64 `json:"overload_share"`
	GatewayOverloadShare float64 `json:"gateway_overload_share"`
	// BusiestLinkLoad is the highest wire rate of an outgoing link over its capacity.
	BusiestLinkLoad     float64 `json:"busiest_link_load"`
	IterationsPerSecond float64 `json:"iterations_per_second"`
	PeakMemoryMiB       float64 `json:"peak_memory_mib"`
	AllocationCount     uint64  `json:"allocation_count"`
	ResentCount         uint64  `json:"resent_count"`
	SuspicionCount      uint64  `json:"suspicion_count"`
	// The latency of compliant streams runs from the start of the source's iteration
	// to the arrival at the sink's socket, so it is an upper bound on what the relay adds.
	LatencyP50Ms float64 `json:"latency_p50_ms"`
	LatencyP99Ms float64 `json:"latency_p99_ms"`
	LatencyMaxMs float64 `json:"latency_max_ms"`
}

// worker is the connection to one node's process.
type worker struct {
	input   *json.Encoder
	output  *json.Decoder
	address string
}

// Run plays a scenario.
func Run(ctx context.Context, scenario Scenario, options Options) (Result, error) {
	releaseMemory, err := prefault.ReserveMemory(scenario.estimateMemoryBytes())
	if err != nil {
		return Result{}, err
	}
	defer releaseMemory()
	ctx, cancel := context.WithCancel(ctx)
	var commands []*exec.Cmd
	defer func() {
		cancel()
		for _, command := range commands {
			_ = command.Wait()
		}
	}()
	assignments, workers := scenario.buildAssignments(), map[string]*worker{}
	for id, assigned := range assignments {
		command := exec.CommandContext(ctx, options.WorkerCommand[0], options.WorkerCommand[1:]...)
		command.Args = append(command.Args, id) // identifies the process to a profiler
		command.Stderr = cmp.Or[io.Writer](options.Stderr, os.Stderr)
		commands = append(commands, command)
		started, err := startWorker(command, identity{ID: id, Period: selectPeriod(id, assigned, options), ShardCount: options.ShardCount})
		if err != nil {
			return Result{}, fmt.Errorf("start %s: %w", id, err)
		}
		workers[id] = started
	}
	samples, err := collectSamples(workers, assignments, options.Duration)
	if err != nil {
		return Result{}, err
	}
	return summarizeSamples(scenario, samples), nil
}

func selectPeriod(id string, assigned *assignment, options Options) time.Duration {
	switch {
	case id == relayID:
		return options.Period
	case len(assigned.Rates) > 0:
		return sourcePeriod
	}
	return sinkPeriod
}

func startWorker(command *exec.Cmd, self identity) (*worker, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	started := &worker{input: json.NewEncoder(input), output: json.NewDecoder(output)}
	return started, errors.Join(started.input.Encode(self), started.output.Decode(&started.address))
}

func collectSamples(workers map[string]*worker, assignments map[string]*assignment, duration time.Duration) (map[string]sample, error) {
	clockOrigin := monotime.ReadHostClock()
	for id, assigned := range assignments {
		assigned.ClockOrigin, assigned.Duration = clockOrigin, duration
		for index, link := range assigned.Links {
			assigned.Links[index].Address = workers[link.Peer].address
		}
		if err := workers[id].input.Encode(assigned); err != nil {
			return nil, fmt.Errorf("configure %s: %w", id, err)
		}
	}
	samples := map[string]sample{}
	for id, current := range workers {
		var measured sample
		if err := current.output.Decode(&measured); err != nil {
			return nil, fmt.Errorf("%s failed: %w", id, err)
		}
		samples[id] = measured
	}
	return samples, nil
}

func summarizeSamples(scenario Scenario, samples map[string]sample) Result {
	relay := samples[relayID]
	result := Result{
		StreamCount: len(scenario.streams), OutputGbps: relay.SentPayloadBps / 1e9, CPUCores: relay.CPUCores,
		BusiestLinkLoad: relay.BusiestLinkBps / float64(scenario.sinkCapacityBps), IterationsPerSecond: relay.IterationsPerSecond,
		PeakMemoryMiB: float64(relay.PeakMemoryBytes) / mebibyte, AllocationCount: relay.AllocationCount,
		ShardCount: relay.ShardCount, BusiestLoopLoad: relay.BusiestLoopLoad, OverloadShare: relay.OverloadShare,
	}
	latencies := newLatencyHistogram()
	for id, measured := range samples {
		if id != relayID {
			result.GatewayCPUCores += measured.CPUCores
			result.BusiestGatewayLoad = max(result.BusiestGatewayLoad, measured.BusiestLoopLoad)
			result.GatewayOverloadShare = max(result.GatewayOverloadShare, measured.OverloadShare)
			result.InputGbps += measured.SentPayloadBps / 1e9
		}
		result.ResentCount += measured.ResentCount
		result.SuspicionCount += measured.SuspicionCount
		latencies.Merge(hdrhistogram.Import(measured.Latencies))
	}
	result.LatencyP50Ms = float64(latencies.ValueAtPercentile(50)) / 1000
	result.LatencyP99Ms = float64(latencies.ValueAtPercentile(99)) / 1000
	result.LatencyMaxMs = float64(latencies.Max()) / 1000
	return result
}
