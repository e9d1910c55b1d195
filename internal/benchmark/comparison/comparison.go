// Package comparison measures the payload that one core moves over one encrypted
// hop, for Treecast, srt-live-transmit and librist. A hop is one send and one receive.
package comparison

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

const (
	peerRateBps = 200e6
	// warmUpTime lets all streams start and the source's logs fill, as the peers get time to fill their buffers.
	warmUpTime = 15 * time.Second
)

// Options describes one comparison.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// MeanRateMbps is the mean rate of Treecast's streams.
	MeanRateMbps float64
	Duration     time.Duration
}

// Efficiency is the throughput and the CPU use of one transport.
type Efficiency struct {
	Gbps        float64 `json:"gbps"`
	CPUCores    float64 `json:"cpu_cores"`
	GbpsPerCore float64 `json:"gbps_per_core"`
}

func newEfficiency(gbps, cpuCores float64) Efficiency {
	return Efficiency{Gbps: gbps, CPUCores: cpuCores, GbpsPerCore: gbps / cpuCores}
}

// Result compares the transports.
type Result struct {
	Treecast    Efficiency `json:"treecast"`
	SRT         Efficiency `json:"srt"`
	RIST        Efficiency `json:"rist"`
	RatioToSRT  float64    `json:"ratio_to_srt"`
	RatioToRIST float64    `json:"ratio_to_rist"`
}

// averagePeriods returns the mean of the periods that start from start until before end.
func averagePeriods(timeline []report.Period, start, end time.Duration) Efficiency {
	var gbps, cpuCores, count float64
	for _, period := range timeline {
		if at := math.Round(period.AtSeconds); at >= start.Seconds() && at < end.Seconds() {
			gbps += period.LinkGbps
			cpuCores += period.CPUCores
			count++
		}
	}
	return newEfficiency(gbps/count, cpuCores/count)
}

// Run measures the three transports in turn.
func Run(ctx context.Context, options Options) (Result, error) {
	measured, err := emulate.Run(ctx, emulate.NewTwoSiteOptions(options.Binary, options.Seed, options.MeanRateMbps, warmUpTime+options.Duration))
	if err != nil {
		return Result{}, err
	}
	result := Result{Treecast: averagePeriods(measured.Timeline, warmUpTime, warmUpTime+options.Duration)}
	if result.SRT, err = measurePeer(ctx, buildSRTChain, peerRateBps, options.Duration); err != nil {
		return Result{}, fmt.Errorf("measure srt-live-transmit: %w", err)
	}
	if result.RIST, err = measurePeer(ctx, buildRISTChain, peerRateBps, options.Duration); err != nil {
		return Result{}, fmt.Errorf("measure librist: %w", err)
	}
	result.RatioToSRT = result.Treecast.GbpsPerCore / result.SRT.GbpsPerCore
	result.RatioToRIST = result.Treecast.GbpsPerCore / result.RIST.GbpsPerCore
	return result, nil
}
