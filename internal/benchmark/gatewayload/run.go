// Package gatewayload measures one gateway that plays streams out to UDP outputs.
//
// It runs "treecast up" and uses only that cluster's API and sockets, so it can measure any version of the
// program. Playout and history are on. Every byte is verified, and a run that loses a message fails.
package gatewayload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

const (
	// The rates rise in rampStepCount steps within rampTime, because a first touch of memory is slow on a virtual machine.
	rampTime      = 6 * time.Second
	rampStepCount = 30
	// warmUpTime then lets the logs and the playout buffers fill, and drainTime lets the last message play out.
	warmUpTime = 12 * time.Second
	drainTime  = 3 * time.Second
	// One source gateway takes maxSourceGbps at most, unless one stream has more.
	maxSourceGbps = 0.75
	// The source's log, the relay's log and the playout buffer together hold about bufferedSeconds of a stream.
	bufferedSeconds = 16
	// An encoder sends loadFactor times its stream's rate_mbps.
	loadFactor = 0.98
	// maxStreamCount keeps the input ports below the kernel's ephemeral range.
	maxStreamCount = 4000
)

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// Each of StreamCount streams has FanOut outputs, which together send OutputGbps.
	StreamCount, FanOut int
	OutputGbps          float64
	Duration            time.Duration
	// UsesOffload gives each input and output the option offload=1.
	UsesOffload bool
}

func (o *Options) validate() error {
	switch {
	case o.StreamCount < 1 || o.StreamCount > maxStreamCount:
		return fmt.Errorf("the stream count is %d, must be from 1 to %d", o.StreamCount, maxStreamCount)
	case o.FanOut < 1:
		return fmt.Errorf("the fan-out is %d, must be at least 1", o.FanOut)
	case !(o.OutputGbps > 0) || math.IsInf(o.OutputGbps, 0):
		return fmt.Errorf("the output rate is %v Gbit/s, must be positive and finite", o.OutputGbps)
	}
	return nil
}

func (o *Options) getInputGbps() float64 { return o.OutputGbps / float64(o.FanOut) }

// drawRates returns uneven rates with a sum of getInputGbps. The highest is about 12 times the lowest.
func (o *Options) drawRates() probe.Rates {
	random := rand.New(rand.NewPCG(o.Seed, 0))
	weights := make([]float64, o.StreamCount)
	totalWeight := 0.0
	for index := range weights {
		weights[index] = math.Pow(12, random.Float64())
		totalWeight += weights[index]
	}
	rates := probe.Rates{}
	for index, weight := range weights {
		rates[uint32(index)] = probe.Rate{StreamBps: o.getInputGbps() * 1e9 * weight / totalWeight / loadFactor, Factor: loadFactor}
	}
	return rates
}

// Run returns the result together with an error if a decoder lacks a message or got an invalid one.
func Run(ctx context.Context, options Options) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	directory, err := os.MkdirTemp("", "treecast-bench-")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(directory)
	sourceCount := min(int(math.Ceil(options.getInputGbps()/maxSourceGbps)), options.StreamCount)
	running, err := startCluster(ctx, options.Binary, directory, buildTopology(sourceCount, options.getInputGbps()*1000))
	defer running.stop()
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	rates := options.drawRates()
	peers := startEquipment(ctx, options, rates)
	defer peers.running.Wait()
	defer cancel()

	releaseMemory, err := prefault.ReserveMemory(int(options.getInputGbps() * 1e9 / 8 * bufferedSeconds))
	if err != nil {
		return Result{}, err
	}
	defer releaseMemory()
	for stream := range uint32(options.StreamCount) {
		inputURL, outputURLs, err := peers.openStream(stream, options.FanOut)
		if err != nil {
			return Result{}, err
		}
		spec := api.StreamSpec{
			Source: formatSourceID(int(stream) % sourceCount), Receivers: []string{receiverID}, RateMbps: rates[stream].StreamBps / 1e6,
			Input: inputURL, Outputs: map[string]api.URLList{receiverID: outputURLs}, AllowExposed: true,
		}
		if _, err := running.client.CreateStream(ctx, fmt.Sprint("stream-", stream), spec); err != nil {
			return Result{}, fmt.Errorf("create stream %d: %w", stream, err)
		}
	}
	for stream := range options.StreamCount {
		if err := running.waitUntilActive(ctx, fmt.Sprint("stream-", stream)); err != nil {
			return Result{}, err
		}
	}
	return measurePlayout(ctx, running, peers, rates, options.Duration)
}

func warmUp(ctx context.Context, peers *equipment, rates probe.Rates) error {
	for step := 1; step <= rampStepCount; step++ {
		scaled := probe.Rates{}
		for stream, rate := range rates {
			rate.Factor *= float64(step) / rampStepCount
			scaled[stream] = rate
		}
		peers.setRates(scaled)
		if err := ctxtime.Sleep(ctx, rampTime/rampStepCount); err != nil {
			return err
		}
	}
	return ctxtime.Sleep(ctx, warmUpTime)
}

func measurePlayout(ctx context.Context, running *cluster, peers *equipment, rates probe.Rates, duration time.Duration) (Result, error) {
	warmUpErr := warmUp(ctx, peers, rates)
	hostBefore, hostBeforeErr := host.MeasureProcessors()
	cpuBefore, cpuBeforeErr := running.readGatewayCPUSeconds()
	peers.takePortMaxima()
	startedAt := time.Now()
	peers.takeBuckets()

	sleepErr := ctxtime.Sleep(ctx, duration)
	buckets := peers.takeBuckets()
	elapsed := time.Since(startedAt)
	portMaxima := peers.takePortMaxima()
	cpuAfter, cpuAfterErr := running.readGatewayCPUSeconds()
	hostAfter, hostAfterErr := host.MeasureProcessors()
	peers.setRates(nil)
	drainErr := ctxtime.Sleep(ctx, drainTime)
	if err := errors.Join(warmUpErr, hostBeforeErr, cpuBeforeErr, sleepErr, cpuAfterErr, hostAfterErr, drainErr); err != nil {
		return Result{}, err
	}
	result := Result{
		StreamCount: len(rates), OutputCount: len(peers.outputStreams), CPUCores: (cpuAfter - cpuBefore) / elapsed.Seconds(),
		DecoderOverflowCount: peers.countDecoderOverflows(),
	}
	_, result.StealPercent = report.MeasureHost(hostBefore, hostAfter)
	result.addBuckets(buckets, elapsed)
	result.addPortMaxima(portMaxima)
	result.addRecords(peers.copyRecords(), peers.outputStreams)
	return result, result.checkDelivery()
}
