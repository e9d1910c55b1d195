package report

import "github.com/palomar-broadcast/treecast/internal/emulation/history"

// Host holds one host's figures, in percent of its cores' time.
type Host struct {
	CoreCount int `json:"core_count"`
	// CPUPercent and StealPercent cover the whole run. The time that a hypervisor withheld counts in both.
	CPUPercent   float64 `json:"cpu_percent"`
	StealPercent float64 `json:"steal_percent"`
	// MaxStealPercent is that of the worst period.
	MaxStealPercent float64 `json:"max_steal_percent"`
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
			_, stealPercent := MeasureHost(b.Samples[index-1].Hosts[hostIndex], current)
			host.MaxStealPercent = max(host.MaxStealPercent, stealPercent)
		}
		hosts = append(hosts, host)
	}
	return hosts
}

// MeasureHost returns the shares of a host's time between two samples.
func MeasureHost(before, after history.HostSample) (cpuPercent, stealPercent float64) {
	busySeconds := after.BusySeconds - before.BusySeconds
	totalSeconds := busySeconds + after.IdleSeconds - before.IdleSeconds
	return computePercent(max(0, busySeconds), totalSeconds), computePercent(after.StealSeconds-before.StealSeconds, totalSeconds)
}
