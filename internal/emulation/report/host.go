package report

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// Host holds one host's figures. A percentage is of its cores' time.
type Host struct {
	CoreCount int `json:"core_count"`
	// CPUPercent and StealPercent cover the whole run. The time that a hypervisor withheld counts in both.
	CPUPercent   float64 `json:"cpu_percent"`
	StealPercent float64 `json:"steal_percent"`
	// MaxStealPercent is that of the worst period.
	MaxStealPercent float64 `json:"max_steal_percent"`
	// MaxSentMbps and MaxSentPacketRate are the highest rates of a period towards the other hosts.
	MaxSentMbps       float64 `json:"max_sent_mbps"`
	MaxSentPacketRate float64 `json:"max_sent_packets_per_s"`
}

// listHosts returns the hosts in order of their index.
func (b builder) listHosts() []Host {
	hosts := []Host{}
	if len(b.Samples) == 0 {
		return hosts
	}
	for hostIndex, first := range b.Samples[0].Hosts {
		host := Host{CoreCount: first.CoreCount}
		for index := 1; index < len(b.Samples) && b.Samples[index].At <= b.Run.End; index++ {
			current := b.Samples[index].Hosts[hostIndex]
			host.CPUPercent, host.StealPercent = MeasureHost(first, current)
			host.addPeriod(b.Samples[index-1].Hosts[hostIndex], current, b.Samples[index].At-b.Samples[index-1].At)
		}
		hosts = append(hosts, host)
	}
	return hosts
}

func (h *Host) addPeriod(before, after history.HostSample, duration time.Duration) {
	_, stealPercent := MeasureHost(before, after)
	h.MaxStealPercent = max(h.MaxStealPercent, stealPercent)
	if after.SentBytes <= before.SentBytes {
		return // An interface that disappears takes its counters with it.
	}
	sentMbps := float64(after.SentBytes-before.SentBytes) / bytesPerGigabit * mbpsPerGbps / duration.Seconds()
	h.MaxSentMbps = max(h.MaxSentMbps, roundToDecimals(sentMbps, 1))
	packetRate := (float64(after.SentPacketCount) - float64(before.SentPacketCount)) / duration.Seconds()
	h.MaxSentPacketRate = max(h.MaxSentPacketRate, math.Round(packetRate))
}

// MeasureHost returns the shares of a host's time between two samples.
func MeasureHost(before, after history.HostSample) (cpuPercent, stealPercent float64) {
	busySeconds := after.BusySeconds - before.BusySeconds
	totalSeconds := busySeconds + after.IdleSeconds - before.IdleSeconds
	return computePercent(max(0, busySeconds), totalSeconds), computePercent(after.StealSeconds-before.StealSeconds, totalSeconds)
}
